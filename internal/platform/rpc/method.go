package rpc

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

// Method is a typed request and response. Its handler may run more than once for one call.
type Method[Request, Response any] struct{ declaration }

// NewMethod declares a method. The name is part of the peer format.
func NewMethod[Request, Response any, _ codec.Pointer[Request], _ codec.Pointer[Response]](
	name string,
) Method[Request, Response] {
	return Method[Request, Response]{newDeclaration(name)}
}

// GetName returns the name that NewMethod was given.
func (m Method[Request, Response]) GetName() string { return m.name }

// PooledResponse is a response whose memory is reused once it has been encoded. That of a local call is not.
type PooledResponse interface{ ReleaseBuffers() }

// Handle serves the method on endpoint. A call from the local node shares its request and response
// with handler, so neither side may modify them afterwards.
func (m Method[Request, Response]) Handle(
	endpoint *Endpoint, handler func(context.Context, *Request) (*Response, error),
) {
	endpoint.handlers.Store(m, handler)
	endpoint.registerHandler(m.name, callHandler(func(ctx context.Context, body []byte) (codec.Message, error) {
		request := new(Request)
		if err := codec.Decode(body, codec.AsMessage(request)); err != nil {
			return nil, err
		}
		response, err := handler(ctx, request)
		return codec.AsMessage(response), err
	}))
}

// Call invokes the method on node once. A call to the local node runs on the calling goroutine.
func (m Method[Request, Response]) Call(
	ctx context.Context, endpoint *Endpoint, node core.NodeID, request *Request,
) (*Response, error) {
	if err := m.checkVersion(endpoint); err != nil {
		return nil, err
	}
	if node == endpoint.self {
		registered, _ := endpoint.handlers.Load(m)
		if handler, ok := registered.(func(context.Context, *Request) (*Response, error)); ok {
			defer tracing.GetTrace(ctx).StartSpan(tracing.Key{Method: m.name, Node: node}).End()
			return handler(ctx, request)
		}
	}
	address, err := endpoint.resolveAddress(node)
	if err != nil {
		return nil, err
	}
	return m.callRemote(ctx, endpoint, node, address, request)
}

// CallAddress invokes the method on whichever node listens at address. It works before either
// side has joined a cluster.
func (m Method[Request, Response]) CallAddress(
	ctx context.Context, endpoint *Endpoint, address string, request *Request,
) (*Response, error) {
	if err := m.checkVersion(endpoint); err != nil {
		return nil, err
	}
	if endpoint.incarnations.IsSuperseded() {
		return nil, errSenderSuperseded
	}
	if err := endpoint.checkLosses(0); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	return m.callRemote(ctx, endpoint, 0, address, request)
}

func (m Method[Request, Response]) callRemote(
	ctx context.Context, endpoint *Endpoint, node core.NodeID, address string, request *Request,
) (*Response, error) {
	m.sentCount.Inc()
	span := tracing.GetTrace(ctx).StartSpan(tracing.Key{Method: m.name, Node: node})
	frame, err := endpoint.transport.Call(ctx, address, endpoint.encodeRequest(node, m.name, codec.AsMessage(request)))
	span.EndCall(err)
	if err != nil {
		return nil, err
	}
	response := new(Response)
	if err := endpoint.decodeResponse(frame, codec.AsMessage(response)); err != nil {
		endpoint.notifyIfSuperseded(address, err)
		return nil, err
	}
	return response, nil
}

// OneWay is a typed message that has no response and may be lost.
type OneWay[Message any] struct{ declaration }

// NewOneWay declares a one-way message. The name is part of the peer format.
func NewOneWay[Message any, _ codec.Pointer[Message]](name string) OneWay[Message] {
	return OneWay[Message]{newDeclaration(name)}
}

// Handle serves the message on endpoint. The handler must not block.
func (o OneWay[Message]) Handle(endpoint *Endpoint, handler func(from Process, message *Message)) {
	endpoint.registerHandler(o.name, messageHandler(func(from Process, body []byte) {
		if message := new(Message); codec.Decode(body, codec.AsMessage(message)) == nil {
			handler(from, message)
		}
	}))
}

// Send queues message for node without blocking.
func (o OneWay[Message]) Send(endpoint *Endpoint, node core.NodeID, message *Message) {
	if address, err := endpoint.resolveAddress(node); err == nil && endpoint.versions.IsActive(o.minVersion) {
		o.sentCount.Inc()
		endpoint.transport.Send(address, endpoint.encodeRequest(node, o.name, codec.AsMessage(message)))
	}
}
