package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// pathHandler is an echoHandler that reports the return path of each message.
type pathHandler struct {
	echoHandler
	paths chan rpc.ReturnPath
}

func (h pathHandler) ServeMessageWithPath(_ []byte, path rpc.ReturnPath) { h.paths <- path }

func TestReplyUsesTheClientsConnectionUntilThatEnds(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving errgroup.Group
	t.Cleanup(func() { require.NoError(t, serving.Wait()) })
	caller, client := startPair(t)
	_, err = caller.Call(t.Context(), client.address, nil) // The client's Serve has begun.
	require.NoError(t, err)
	server := newTransport(t, Config{Secrets: Secrets{Current: testSecret}})
	handler := pathHandler{paths: make(chan rpc.ReturnPath, 1)}
	serving.Go(func() error { return server.Serve(listener, handler) })

	client.Send(listener.Addr().String(), []byte("append"))
	path := <-handler.paths
	server.Reply(client.address, path, []byte("first"))
	require.Equal(t, "first", string(<-client.messages))
	require.Empty(t, server.links)

	client.getLink(listener.Addr().String()).cancel(errIdle)
	<-path.(*linkEnd).ctx.Done()
	server.Reply(client.address, path, []byte("second"))
	require.Equal(t, "second", string(<-client.messages))
}
