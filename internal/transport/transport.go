// Package transport implements rpc.Transport over gRPC with mutual TLS.
package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	grpcpeer "google.golang.org/grpc/peer"

	"github.com/wutong-build/dedupvol/internal/rpc"
)

const (
	windowSize = 8 << 20
	bufferSize = 128 << 10
)

// Config configures a Transport.
type Config struct {
	// Secret is shared by all nodes of a cluster. It has at least MinSecretLength characters.
	Secret string
	Logger *slog.Logger
	// Dial opens a connection to address. The default is TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Transport implements rpc.Transport and its server. It is safe for concurrent use.
type Transport struct {
	config      Config
	credentials credentials.TransportCredentials
	ctx         context.Context
	cancel      context.CancelFunc

	mu    sync.Mutex
	peers map[string]*peer
}

type peer struct {
	calls, bulk *grpc.ClientConn
	messages    chan []byte
}

var bidirectional = &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}

// New returns a transport without connections.
func New(config Config) (*Transport, error) {
	tlsConfig, err := newTLSConfig(config.Secret)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Transport{config: config, credentials: credentials.NewTLS(tlsConfig), ctx: ctx, cancel: cancel, peers: map[string]*peer{}}, nil
}

// Close ends all connections and calls of Serve.
func (t *Transport) Close() error {
	t.cancel()
	return nil
}

func (t *Transport) newClient(address string) (*grpc.ClientConn, error) {
	client, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(t.credentials), grpc.WithContextDialer(t.config.Dial), grpc.WithNoProxy(),
		grpc.WithIdleTimeout(time.Minute), grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(4*windowSize),
		grpc.WithReadBufferSize(bufferSize), grpc.WithWriteBufferSize(bufferSize),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 3 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 2, MaxDelay: 200 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(frameCodec{}), grpc.MaxCallRecvMsgSize(rpc.MaxFrameSize+1)))
	if err == nil {
		context.AfterFunc(t.ctx, func() { _ = client.Close() })
	}
	return client, err
}

func (t *Transport) getPeer(address string) (*peer, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers[address] == nil {
		calls, callsErr := t.newClient(address)
		bulk, bulkErr := t.newClient(address)
		if err := errors.Join(callsErr, bulkErr); err != nil {
			return nil, fmt.Errorf("%w: %w", rpc.ErrNotSent, err)
		}
		t.peers[address] = &peer{calls: calls, bulk: bulk, messages: make(chan []byte, 4096)}
		go t.forwardMessages(t.peers[address])
	}
	return t.peers[address], nil
}

// Call implements rpc.Transport.
func (t *Transport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	p, err := t.getPeer(address)
	if err != nil {
		return nil, err
	}
	var response frame
	var reached grpcpeer.Peer
	err = p.calls.Invoke(ctx, "/peer/Call", &frame{payload: request}, &response, grpc.Peer(&reached))
	switch {
	case err != nil && ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil && reached.Addr == nil:
		return nil, fmt.Errorf("%w: %w", rpc.ErrNotSent, err)
	}
	return response.payload, err
}

// Send implements rpc.Transport.
func (t *Transport) Send(address string, message []byte) {
	if p, err := t.getPeer(address); err == nil {
		select {
		case p.messages <- message:
		default:
		}
	}
}

func (t *Transport) forwardMessages(p *peer) {
	var current *stream
	for idle := time.NewTimer(time.Minute); ; idle.Reset(time.Minute) {
		select {
		case message := <-p.messages:
			if current == nil {
				current, _ = openStream(t.ctx, p.calls, "/peer/Messages")
			}
			if current == nil || current.SendMsg(&frame{payload: message}) == nil {
				continue
			}
		case <-idle.C:
		case <-t.ctx.Done():
			return
		}
		if current != nil {
			current.cancel()
			current = nil
		}
	}
}

// OpenStream implements rpc.Transport.
func (t *Transport) OpenStream(ctx context.Context, address string) (rpc.FrameStream, error) {
	p, err := t.getPeer(address)
	if err != nil {
		return nil, err
	}
	return openStream(ctx, p.bulk, "/peer/Stream")
}

func openStream(ctx context.Context, client *grpc.ClientConn, method string) (*stream, error) {
	ctx, cancel := context.WithCancel(ctx)
	opened, err := client.NewStream(ctx, bidirectional, method)
	if err != nil {
		cancel()
		return nil, fmt.Errorf("%w: %w", rpc.ErrNotSent, err)
	}
	return &stream{opened, cancel}, nil
}

// Serve passes the traffic of listener to handler. It returns nil after Close.
func (t *Transport) Serve(listener net.Listener, handler rpc.Handler) error {
	server := grpc.NewServer(grpc.Creds(t.credentials), grpc.ForceServerCodecV2(frameCodec{}),
		grpc.MaxRecvMsgSize(rpc.MaxFrameSize+1), grpc.NumStreamWorkers(128),
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(4*windowSize),
		grpc.ReadBufferSize(bufferSize), grpc.WriteBufferSize(bufferSize),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}))
	serveCall := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var request frame
		if err := decode(&request); err != nil {
			return nil, err
		}
		return &frame{payload: handler.ServeCall(ctx, request.payload)}, nil
	}
	serveMessages := func(_ any, messages grpc.ServerStream) error {
		for {
			var message frame
			if err := messages.RecvMsg(&message); err != nil {
				return err
			}
			handler.ServeMessage(message.payload)
		}
	}
	serveStream := func(_ any, frames grpc.ServerStream) error {
		ctx, cancel := context.WithCancel(frames.Context())
		go func() {
			defer cancel()
			handler.ServeStream(ctx, &stream{frames, cancel})
		}()
		<-ctx.Done()
		return nil
	}
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "peer",
		Methods:     []grpc.MethodDesc{{MethodName: "Call", Handler: serveCall}},
		Streams: []grpc.StreamDesc{
			{StreamName: "Messages", Handler: serveMessages, ServerStreams: true, ClientStreams: true},
			{StreamName: "Stream", Handler: serveStream, ServerStreams: true, ClientStreams: true},
		},
	}, nil)
	context.AfterFunc(t.ctx, server.Stop)
	if err := server.Serve(listener); t.ctx.Err() == nil {
		return err
	}
	return nil
}

type messageStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

type stream struct {
	messageStream
	cancel context.CancelFunc
}

func (s *stream) SendFrame(kind byte, payload []byte) error {
	return s.SendMsg(&frame{kind: kind, payload: payload, isBorrowed: true})
}

func (s *stream) ReceiveFrame(buffer []byte) (byte, []byte, error) {
	received := frame{payload: buffer}
	err := s.RecvMsg(&received)
	return received.kind, received.payload, err
}

func (s *stream) Close() error {
	s.cancel()
	return nil
}

// frame is encoded as its payload followed by its kind.
type frame struct {
	kind    byte
	payload []byte
	// isBorrowed forces a copy, because gRPC reads a message after SendMsg has returned.
	isBorrowed bool
}

type frameCodec struct{}

func (frameCodec) Name() string { return "frame" }

func (frameCodec) Marshal(value any) (mem.BufferSlice, error) {
	f := value.(*frame)
	if f.isBorrowed {
		return mem.BufferSlice{mem.Copy(f.payload, mem.DefaultBufferPool()), mem.SliceBuffer{f.kind}}, nil
	}
	return mem.BufferSlice{mem.SliceBuffer(f.payload), mem.SliceBuffer{f.kind}}, nil
}

func (frameCodec) Unmarshal(data mem.BufferSlice, value any) error {
	f, size := value.(*frame), data.Len()-1
	if size < 0 {
		return errors.New("frame has no kind")
	}
	if cap(f.payload) < size {
		f.payload = make([]byte, size)
	}
	f.payload = f.payload[:size]
	data.CopyTo(f.payload)
	last := data[len(data)-1].ReadOnlyData()
	f.kind = last[len(last)-1]
	return nil
}
