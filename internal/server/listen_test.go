//go:build linux

package server

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

func TestSocketOfStalledClientHasBoundedQueue(t *testing.T) {
	listener, peerListener, err := openListeners(&Config{ListenAddress: "127.0.0.1:0", PeerAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	defer listener.Close()
	defer peerListener.Close()
	stalled, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer stalled.Close()
	require.NoError(t, stalled.(*net.TCPConn).SetReadBuffer(64<<10))
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	writtenBytes, err := accepted.Write(make([]byte, 8<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, writtenBytes, 1<<20)
}

func TestLongQueuesAreBoundedAndEndWithTheirResponses(t *testing.T) {
	longQueues := semaphore.NewWeighted(1)
	openQueue := func() (queue *sendQueue, getLimit func() int) {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		require.NoError(t, err)
		socket := os.NewFile(uintptr(fd), "socket")
		t.Cleanup(func() { require.NoError(t, socket.Close()) })
		queue = &sendQueue{conn: socket, longQueues: longQueues}
		queue.setLimit(maxUnsentBytes)
		return queue, func() int {
			limit, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
			require.NoError(t, err)
			return limit
		}
	}
	first, getFirstLimit := openQueue()
	second, getSecondLimit := openQueue()
	first.recordWrite(minLongResponseBytes - 1)
	require.Equal(t, maxUnsentBytes, getFirstLimit())
	first.recordWrite(1)
	second.recordWrite(minLongResponseBytes)
	require.Equal(t, []int{longQueueBytes, maxUnsentBytes}, []int{getFirstLimit(), getSecondLimit()})
	first.finishResponse()
	second.recordWrite(1)
	require.Equal(t, []int{maxUnsentBytes, longQueueBytes}, []int{getFirstLimit(), getSecondLimit()})
}
