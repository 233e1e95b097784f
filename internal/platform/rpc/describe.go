package rpc

import "github.com/wutong-build/dedupvol/internal/core/codec"

// DecodeRequest returns the request in frame, or nil if frame is not a call of m. It lets a wrapper
// of a Transport recognize a call without knowledge of the peer format.
func (m Method[Request, Response]) DecodeRequest(frame []byte) *Request {
	var header requestHeader
	body, err := header.UnmarshalMsg(frame)
	if err != nil || header.Method != m.name {
		return nil
	}
	request := new(Request)
	if codec.Decode(body, codec.AsMessage(request)) != nil {
		return nil
	}
	return request
}

// DecodeRequest is Method.DecodeRequest for the first frame of a stream.
func (m StreamMethod[Request]) DecodeRequest(frame []byte) *Request {
	return Method[Request, codec.Empty](m).DecodeRequest(frame)
}

// DecodeMessage returns the message in a frame of a stream, or nil if frame holds no Message.
func DecodeMessage[Message any](frame []byte) *Message {
	body, err := new(responseHeader).UnmarshalMsg(frame)
	message := new(Message)
	if err != nil || codec.Decode(body, codec.AsMessage(message)) != nil {
		return nil
	}
	return message
}
