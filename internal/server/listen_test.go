//go:build linux

package server

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
