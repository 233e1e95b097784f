package rpc

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// Two nodes have a connection in each direction. A reply that takes the connection of the message that it answers also
// carries TCP's acknowledgement of that message, and makes a keepalive needless. See journal/return-path.md.

// ReturnPath identifies the connection on which a message has arrived. Only its DuplexTransport knows its dynamic type,
// which is comparable.
type ReturnPath any

// DuplexTransport is a Transport that gives a DuplexHandler the ReturnPath of each message.
type DuplexTransport interface {
	// Reply is Send on path, unless that connection has ended.
	Reply(address string, path ReturnPath, message []byte)
}

// DuplexHandler is a Handler that can use return paths.
type DuplexHandler interface {
	// ServeMessageWithPath replaces ServeMessage for a message that has arrived on path.
	ServeMessageWithPath(message []byte, path ReturnPath)
}

// ServeMessageWithPath implements DuplexHandler. path may be nil.
func (e *Endpoint) ServeMessageWithPath(message []byte, path ReturnPath) {
	var header requestHeader
	handler, body, err := acceptRequest[messageHandler](e, message, &header)
	if err != nil {
		return
	}
	if known, _ := e.returnPaths.Load(header.From); path != nil && known != path {
		e.returnPaths.Store(header.From, path)
	}
	handler(header.getSender(), body)
}

// Reply is Send for the answer to a message from node. It may overtake earlier calls of Send, and be overtaken by later ones.
func (o OneWay[Message]) Reply(endpoint *Endpoint, node core.NodeID, message *Message) {
	path, hasPath := endpoint.returnPaths.Load(node)
	duplex, isDuplex := endpoint.transport.(DuplexTransport)
	// A client of version 4 closes a connection on which it receives a message.
	if !hasPath || !isDuplex || !endpoint.versions.IsActive(max(o.minVersion, core.Version5)) {
		o.Send(endpoint, node, message)
	} else if address, err := endpoint.resolveAddress(node); err == nil {
		o.sentCount.Inc()
		duplex.Reply(address, path, endpoint.encodeRequest(node, o.name, codec.AsMessage(message)))
	}
}
