//go:build linux

package server

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

// Admission charges a queued HTTP/1.1 upload nothing for the bytes in its socket.
func TestSocketsOfQueuedUploadsFitIntoTheMemoryForWaitingRequests(t *testing.T) {
	const maxWaitingCount, maxWaitingBytes = (16384 - 2048) * 15 / 16, 224 << 20 // with the default flags
	listener, err := listenForClients("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	uploader, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer uploader.Close()
	queued, err := listener.(batchingListener).AcceptTCP()
	require.NoError(t, err)
	defer queued.Close()

	var upload sync.WaitGroup
	upload.Go(func() { _, _ = uploader.Write(make([]byte, 1<<20)) }) // It may block until the socket is closed.
	t.Cleanup(upload.Wait)
	socket, err := queued.SyscallConn()
	require.NoError(t, err)
	var unreadBytes int
	countUnreadBytes := func(fd uintptr) { unreadBytes, err = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }
	for start := time.Now(); maxWaitingCount*unreadBytes <= maxWaitingBytes && time.Since(start) < 10*time.Second; {
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, socket.Control(countUnreadBytes))
		require.NoError(t, err)
	}
	var violation error
	if totalBytes := maxWaitingCount * unreadBytes; totalBytes > maxWaitingBytes {
		violation = fmt.Errorf("the sockets of %d queued uploads would hold %d MiB", maxWaitingCount, totalBytes>>20)
	}
	knownbug.Expect(t, violation)
}
