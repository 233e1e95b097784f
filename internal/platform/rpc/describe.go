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
