package transport

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

const testSecret = "0123456789abcdef0123456789abcdef"

// The kinds of stream frame that echoHandler distinguishes.
const (
	testEcho byte = iota
	testDiscard
	testEchoAndReturn
)

// echoHandler returns what it receives. The request "block" is answered only at shutdown.
type echoHandler struct{ messages chan []byte }

func (echoHandler) ServeCall(ctx context.Context, request []byte) []byte {
	if string(request) == "block" {
		<-ctx.Done()
	}
	return request
}

func (h echoHandler) ServeMessage(message []byte) { h.messages <- message }

func (echoHandler) ServeStream(_ context.Context, stream rpc.FrameStream) {
	var buffer []byte
	for {
		kind, payload, err := stream.ReceiveFrame(buffer)
		if err != nil || kind != testDiscard && stream.SendFrame(kind, payload) != nil || kind == testEchoAndReturn {
			return
		}
		buffer = payload
	}
}

func newTransport(tb testing.TB, config Config) *Transport {
	tb.Helper()
	config.Logger = slog.New(slog.DiscardHandler)
	transport, err := New(config)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, transport.Close()) })
	return transport
}

type testServer struct {
	*Transport
	echoHandler
	address string
	serving errgroup.Group
}

func serveListener(tb testing.TB, listener net.Listener) *testServer {
	tb.Helper()
	server := &testServer{echoHandler: echoHandler{make(chan []byte, 1024)}, address: listener.Addr().String()}
	tb.Cleanup(func() { require.NoError(tb, server.serving.Wait()) })
	server.Transport = newTransport(tb, Config{Secrets: Secrets{Current: testSecret}})
	server.serving.Go(func() error { return server.Serve(listener, server.echoHandler) })
	return server
}

func startPair(tb testing.TB) (*Transport, *testServer) {
	tb.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(tb, err)
	return newTransport(tb, Config{Secrets: Secrets{Current: testSecret}}), serveListener(tb, listener)
}

func requireEcho(tb testing.TB, stream rpc.FrameStream, kind byte, payload []byte) {
	tb.Helper()
	require.NoError(tb, stream.SendFrame(kind, payload))
	receivedKind, received, err := stream.ReceiveFrame(nil)
	require.NoError(tb, err)
	require.True(tb, kind == receivedKind && bytes.Equal(payload, received))
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	client, server := startPair(t)
	sizes := []int{0, 1, 100, 16 << 10, 1 << 20, rpc.MaxFrameSize}
	for size := range 200 {
		sizes = append(sizes, size)
	}
	var group errgroup.Group
	responses := make([][]byte, len(sizes))
	for index, size := range sizes {
		group.Go(func() (err error) {
			responses[index], err = client.Call(t.Context(), server.address, bytes.Repeat([]byte{byte(index)}, size))
			return err
		})
	}
	require.NoError(t, group.Wait())
	for index, size := range sizes {
		require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, size), responses[index]), "call %d", index)
	}
}

func TestMessagesArriveInOrder(t *testing.T) {
	client, server := startPair(t)
	for index := range byte(200) {
		client.Send(server.address, []byte{index})
	}
	for index := range byte(200) {
		require.Equal(t, []byte{index}, <-server.messages)
	}
}

func TestContextEndsCallAndStream(t *testing.T) {
	client, server := startPair(t)
	ctx, cancel := context.WithCancel(t.Context())
	stream, err := client.OpenStream(ctx, server.address)
	require.NoError(t, err)
	requireEcho(t, stream, testEcho, make([]byte, 1<<20))
	time.AfterFunc(20*time.Millisecond, cancel)
	_, err = client.Call(ctx, server.address, []byte("block"))
	require.ErrorIs(t, err, context.Canceled)
	_, _, err = stream.ReceiveFrame(nil)
	require.Error(t, err)
}

func TestShortSecretIsRefused(t *testing.T) {
	_, err := New(Config{Secrets: Secrets{Current: testSecret[1:]}})
	require.ErrorIs(t, err, core.ErrInvalid)
}

func TestClientRefusesServerWithAnotherSecret(t *testing.T) {
	_, server := startPair(t)
	_, err := newTransport(t, Config{Secrets: Secrets{Current: strings.ToUpper(testSecret)}}).Call(t.Context(),
		server.address, nil)
	require.ErrorIs(t, err, rpc.ErrNotSent)
	require.ErrorContains(t, err, "different cluster secret")
}
