package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// pipeNetwork connects a client to a server in memory, so that timeouts take only simulated time.
type pipeNetwork struct {
	listener                         *pipeListener
	dialCount, openCount, writeCount atomic.Int64
	// silentBelow makes the connections with a lower dial index discard what is written to them.
	silentBelow atomic.Int64
}

type pipeListener struct {
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { l.cancel(); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "server"} }

type pipeConn struct {
	net.Conn
	network   *pipeNetwork
	dialIndex int64
	closeOnce sync.Once
}

func (c *pipeConn) Write(data []byte) (int, error) {
	c.network.writeCount.Add(1)
	if c.dialIndex < c.network.silentBelow.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *pipeConn) Close() error {
	c.closeOnce.Do(func() { c.network.openCount.Add(-1) })
	return c.Conn.Close()
}

func (n *pipeNetwork) dialServer(context.Context, string) (net.Conn, error) {
	client, server := net.Pipe()
	index := n.dialCount.Add(1) - 1
	n.openCount.Add(2)
	n.listener.connections <- &pipeConn{Conn: server, network: n, dialIndex: index}
	return &pipeConn{Conn: client, network: n, dialIndex: index}, nil
}

func (n *pipeNetwork) startServer(t *testing.T) *testServer {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	n.listener = &pipeListener{make(chan net.Conn), ctx, cancel}
	return serveListener(t, n.listener)
}

func runOnPipes(t *testing.T, test func(t *testing.T, network *pipeNetwork, client *Transport, server *testServer)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		network := &pipeNetwork{}
		test(t, network, newTransport(t, Config{Secrets: Secrets{Current: testSecret}, Dial: network.dialServer}),
			network.startServer(t))
	})
}

func requireCallAndStream(t *testing.T, client *Transport) {
	t.Helper()
	_, err := client.Call(t.Context(), "server", nil)
	require.NoError(t, err)
	stream, err := client.OpenStream(t.Context(), "server")
	require.NoError(t, err)
	requireEcho(t, stream, testEchoAndReturn, []byte("data"))
	_, _, err = stream.ReceiveFrame(nil)
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, stream.Close())
	synctest.Wait()
}

func TestConnectionsAreReusedUntilIdle(t *testing.T) {
	runOnPipes(t, func(t *testing.T, network *pipeNetwork, client *Transport, _ *testServer) {
		for range 10 {
			requireCallAndStream(t, client)
			client.Send("server", nil)
			time.Sleep(idleTimeout / 2)
		}
		require.EqualValues(t, 2, network.dialCount.Load())
		time.Sleep(idleTimeout)
		require.EqualValues(t, 2, network.openCount.Load(), "only the two ends of the link remain")
		time.Sleep(linkIdleTimeout)
		require.Zero(t, network.openCount.Load())
	})
}

func TestDormantLinkIsSilentAndNeedsNoHandshake(t *testing.T) {
	runOnPipes(t, func(t *testing.T, network *pipeNetwork, client *Transport, server *testServer) {
		request := []byte(strings.Repeat("request", 100_000))
		for range 5 {
			client.Send("server", []byte("message"))
			require.Equal(t, "message", string(<-server.messages))
			response, err := client.Call(t.Context(), "server", request)
			require.NoError(t, err)
			require.Equal(t, request, response)
			socket := &client.getLink("server").conn.socket
			require.True(t, socket.hasGrown.Load())

			time.Sleep(2 * keepaliveInterval)
			writeCount := network.writeCount.Load()
			time.Sleep(linkIdleTimeout / 2)
			require.Equal(t, writeCount, network.writeCount.Load())
			require.False(t, socket.hasGrown.Load())
		}
		require.EqualValues(t, 1, network.dialCount.Load())
	})
}

func TestOnlyFrequentMessagesCausePings(t *testing.T) {
	runOnPipes(t, func(t *testing.T, network *pipeNetwork, client *Transport, _ *testServer) {
		sendMessages := func(count int, interval time.Duration) {
			for range count {
				client.Send("server", nil)
				time.Sleep(interval)
			}
		}
		sendMessages(1, 3*keepaliveInterval)
		writeCount := network.writeCount.Load()
		sendMessages(10, 3*keepaliveInterval)
		require.Equal(t, writeCount+10, network.writeCount.Load())

		for range 5 {
			sendMessages(messageIntervalsToPing-1, keepaliveInterval)
			time.Sleep(2 * keepaliveInterval)
		}
		require.Equal(t, writeCount+10+5*(messageIntervalsToPing-1), network.writeCount.Load())

		sendMessages(40, keepaliveInterval/2)
		require.EqualValues(t, 1, network.dialCount.Load())
		network.silentBelow.Store(1)
		sendMessages(2*(messageIntervalsToPing+answerIntervalLimit)+4, keepaliveInterval/2)
		require.EqualValues(t, 2, network.dialCount.Load())
	})
}

func TestCallReplacesStaleLink(t *testing.T) {
	runOnPipes(t, func(t *testing.T, network *pipeNetwork, client *Transport, _ *testServer) {
		requireCallAndStream(t, client)
		time.Sleep(2 * staleLinkAge)
		network.silentBelow.Store(network.dialCount.Load())
		start := time.Now()
		_, err := client.Call(t.Context(), "server", nil)
		require.NoError(t, err)
		require.Equal(t, pingDelay+pingTimeout, time.Since(start))

		time.Sleep(2 * staleLinkAge)
		network.silentBelow.Store(network.dialCount.Load() + 1)
		_, err = client.Call(t.Context(), "server", nil)
		require.ErrorContains(t, err, errStale.Error())
		require.NotErrorIs(t, err, rpc.ErrNotSent)
	})
}

func TestSlowCallKeepsDormantLink(t *testing.T) {
	runOnPipes(t, func(t *testing.T, network *pipeNetwork, client *Transport, _ *testServer) {
		requireCallAndStream(t, client)
		time.Sleep(2 * staleLinkAge)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := client.Call(ctx, "server", []byte("block"))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.EqualValues(t, 2, network.dialCount.Load())
	})
}

func TestCallFailsOnlyWhenPeerIsSilent(t *testing.T) {
	runOnPipes(t, func(t *testing.T, network *pipeNetwork, client *Transport, _ *testServer) {
		requireCallAndStream(t, client)
		partitionTime := time.Now().Add(10 * idleTimeout)
		time.AfterFunc(time.Until(partitionTime), func() { network.silentBelow.Store(network.dialCount.Load()) })
		_, err := client.Call(t.Context(), "server", []byte("block"))
		require.ErrorContains(t, err, errPeerSilent.Error())
		require.NotErrorIs(t, err, rpc.ErrNotSent)
		require.WithinRange(t, time.Now(), partitionTime, partitionTime.Add(6*time.Second))
		requireCallAndStream(t, client)
	})
}

func TestFirstUseAfterPeerRestartSucceeds(t *testing.T) {
	runOnPipes(t, func(t *testing.T, network *pipeNetwork, client *Transport, server *testServer) {
		requireCallAndStream(t, client)
		require.NoError(t, server.Close())
		network.startServer(t)
		synctest.Wait()
		requireCallAndStream(t, client)
	})
}

func TestAbandonedStreamLeaksNoFrameIntoTheNext(t *testing.T) {
	client, server := startPair(t)
	for index := range byte(200) {
		stream, err := client.OpenStream(t.Context(), server.address)
		require.NoError(t, err)
		requireEcho(t, stream, testEcho, []byte{index})
		require.NoError(t, stream.SendFrame(index%3, []byte("unread")))
		var receiver sync.WaitGroup
		if index%4 == 0 {
			receiver.Go(func() { _, _, _ = stream.ReceiveFrame(nil) })
		}
		require.NoError(t, stream.Close())
		receiver.Wait()
		require.Error(t, stream.SendFrame(testEcho, nil))
	}
}

func TestSenderFailsAndReadsReplyAfterHandlerReturns(t *testing.T) {
	client, server := startPair(t)
	stream, err := client.OpenStream(t.Context(), server.address)
	require.NoError(t, err)
	require.NoError(t, stream.SendFrame(testEchoAndReturn, []byte("reply")))
	for sentCount := 0; stream.SendFrame(testDiscard, make([]byte, 1<<20)) == nil; sentCount++ {
		require.Less(t, sentCount, 100)
	}
	_, reply, err := stream.ReceiveFrame(nil)
	require.NoError(t, err)
	require.Equal(t, "reply", string(reply))
}

func TestServerRefusesClientWithAnotherSecret(t *testing.T) {
	_, server := startPair(t)
	genuine := server.getKeyring()[0]
	other, err := derivePeerKey(strings.ToUpper(testSecret))
	require.NoError(t, err)
	// The certificate is public: it must be useless without the private key.
	copied := tls.Certificate{Certificate: genuine.certificate.Certificate, PrivateKey: other.certificate.PrivateKey}
	for _, certificate := range []tls.Certificate{other.certificate, copied} {
		client := newTransport(t, Config{Secrets: Secrets{Current: testSecret}})
		client.getKeyring()[0].certificate = certificate // The client still accepts the server.
		_, err = client.Call(t.Context(), server.address, nil)
		require.Error(t, err)
	}
}

func TestRefusedRequestIsNotSent(t *testing.T) {
	client, server := startPair(t)
	_, err := client.Call(t.Context(), server.address, make([]byte, rpc.MaxFrameSize+1))
	require.ErrorIs(t, err, rpc.ErrNotSent)
	require.NoError(t, client.Close())
	_, err = client.Call(t.Context(), server.address, nil)
	require.ErrorIs(t, err, rpc.ErrNotSent)
}
