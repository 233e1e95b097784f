package transport

import (
	"bytes"
	"net"
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSenderLeavesPartialWriteToWriter(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	client, server := newTransport(t, Config{Secrets: Secrets{Current: testSecret}}), serveListener(t, listener)
	// The server stops reading at the message that its handler's channel cannot take.
	blockingCount := cap(server.messages) + 1
	for range blockingCount {
		client.Send(server.address, nil)
	}
	l := client.getLink(server.address)
	require.Eventually(t, func() bool {
		return len(server.messages) == cap(server.messages) && !l.queue.hasWriter()
	}, time.Minute, time.Millisecond)

	makeMessage := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, maxDirectSize) }
	sentCount := 0
	for ; !l.queue.hasWriter(); sentCount++ {
		l.queue.mu.Lock()
		l.queue.idleSince = time.Time{}
		l.queue.mu.Unlock()
		client.Send(server.address, makeMessage(sentCount))
	}
	for range blockingCount {
		require.Empty(t, <-server.messages)
	}
	for index := range sentCount {
		select {
		case message := <-server.messages:
			require.True(t, bytes.Equal(makeMessage(index), message), "message %d of %d", index, sentCount)
		case <-time.After(time.Minute):
			require.FailNow(t, "the rest of a partial write was not sent", "message %d of %d", index, sentCount)
		}
	}
}

func TestActiveLinkHasOnlyItsReaders(t *testing.T) {
	runOnPipes(t, func(t *testing.T, _ *pipeNetwork, client *Transport, _ *testServer) {
		const linkCount = 50
		before := runtime.NumGoroutine()
		for index := range linkCount {
			_, err := client.Call(t.Context(), strconv.Itoa(index), nil)
			require.NoError(t, err)
			synctest.Wait()
		}
		require.Less(t, runtime.NumGoroutine()-before, 3*linkCount)
	})
}
