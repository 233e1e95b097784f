package faultinject

import (
	"context"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// faultyTransport drops the messages to a blocked peer. It delays calls and stream frames until the
// partition ends or the caller gives up, as TCP does.
type faultyTransport struct {
	rpc.Transport
	injector *Injector

	mu          sync.Mutex
	delayQueues map[string]chan delayedMessage
}

func countBlockedFrame(counters *Counters) { counters.BlockedFrameCount++ }

func (t *faultyTransport) waitToSend(ctx context.Context, address string) error {
	return t.injector.waitWhile(ctx, func(s *Settings) bool { return slices.Contains(s.BlockedDestinations, address) },
		countBlockedFrame)
}

func (t *faultyTransport) waitToReceive(ctx context.Context, address string) error {
	return t.injector.waitWhile(ctx, func(s *Settings) bool { return slices.Contains(s.BlockedSources, address) },
		countBlockedFrame)
}

func (t *faultyTransport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	breakpoint := t.injector.settings.Load().Breakpoint
	isMatch := breakpoint.matchRequest(request)
	if isMatch && !breakpoint.IsAfter {
		if err := t.injector.waitAtBreakpoint(ctx, breakpoint, address); err != nil {
			return nil, err
		}
	}
	if err := t.waitToSend(ctx, address); err != nil {
		return nil, err
	}
	t.delayFrame(ctx, address)
	response, err := t.Transport.Call(ctx, address, request)
	t.injector.countPeerBytes(address, len(request)+len(response))
	t.delayFrame(ctx, address)
	if err == nil && isMatch && breakpoint.IsAfter {
		err = t.injector.waitAtBreakpoint(ctx, breakpoint, address)
	}
	if err != nil {
		return nil, err
	}
	return response, t.waitToReceive(ctx, address)
}

func (t *faultyTransport) Send(address string, message []byte) {
	t.injector.countPeerBytes(address, len(message))
	t.sendUnlessBlocked(address, func() { t.Transport.Send(address, message) })
}

func (t *faultyTransport) Reply(address string, path rpc.ReturnPath, message []byte) {
	t.injector.countPeerBytes(address, len(message))
	t.sendUnlessBlocked(address, func() { t.Transport.(rpc.DuplexTransport).Reply(address, path, message) })
}

func (t *faultyTransport) sendUnlessBlocked(address string, send func()) {
	if slices.Contains(t.injector.settings.Load().BlockedDestinations, address) {
		t.injector.updateCounters(countBlockedFrame)
		return
	}
	t.sendDelayed(address, send)
}

func (t *faultyTransport) OpenStream(ctx context.Context, address string) (rpc.FrameStream, error) {
	if err := t.waitToSend(ctx, address); err != nil {
		return nil, err
	}
	stream, err := t.Transport.OpenStream(ctx, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	return &faultyStream{FrameStream: stream, transport: t, address: address, ctx: ctx, cancel: cancel}, nil
}

type faultyStream struct {
	rpc.FrameStream
	transport *faultyTransport
	address   string
	ctx       context.Context
	cancel    context.CancelFunc
}

func (s *faultyStream) SendFrame(kind byte, payload []byte) error {
	injector := s.transport.injector
	if breakpoint := injector.settings.Load().Breakpoint; breakpoint.matchRequest(payload) {
		if err := injector.waitAtBreakpoint(s.ctx, breakpoint, s.address); err != nil {
			return err
		}
	}
	if err := s.transport.waitToSend(s.ctx, s.address); err != nil {
		return err
	}
	injector.countPeerBytes(s.address, len(payload))
	return s.FrameStream.SendFrame(kind, payload)
}

func (s *faultyStream) ReceiveFrame(buffer []byte) (byte, []byte, error) {
	kind, payload, err := s.FrameStream.ReceiveFrame(buffer)
	s.transport.injector.countPeerBytes(s.address, len(payload))
	if waitErr := s.transport.waitToReceive(s.ctx, s.address); waitErr != nil {
		return 0, nil, waitErr
	}
	return kind, payload, err
}

func (s *faultyStream) Close() error {
	s.cancel()
	return s.FrameStream.Close()
}
