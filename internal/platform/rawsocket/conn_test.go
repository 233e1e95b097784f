//go:build unix

package rawsocket

import (
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (client, server *Conn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return Wrap(dialed), Wrap(accepted)
}

func requireOpError(t *testing.T, err error, operation string, cause error) {
	t.Helper()
	require.IsType(t, &net.OpError{}, err)
	require.Equal(t, operation, err.(*net.OpError).Op) //nolint:errorlint // as net/http inspects it
	require.ErrorIs(t, err, cause)
}

func TestPartialWritesArriveCompletely(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, client.SetWriteBuffer(4096))
	sent := make([]byte, 1<<20)
	_, _ = rand.Read(sent)
	go func() {
		for chunk := range slices.Chunk(sent, 100_000) {
			if count, err := client.Write(chunk); count != len(chunk) || err != nil {
				t.Errorf("wrote %d of %d bytes: %v", count, len(chunk), err)
			}
		}
		_ = client.Close()
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, slices.Equal(sent, received))
}

func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	client, server := connectPair(t)
	buffer := make([]byte, 64<<10)
	require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := client.Read(buffer)
	requireOpError(t, err, "read", os.ErrDeadlineExceeded)

	require.NoError(t, client.SetWriteDeadline(time.Now().Add(20*time.Millisecond)))
	for err = nil; err == nil; {
		_, err = client.Write(buffer)
	}
	requireOpError(t, err, "write", os.ErrDeadlineExceeded)

	require.NoError(t, client.SetDeadline(time.Time{}))
	require.NoError(t, server.SetLinger(0))
	require.NoError(t, server.Close())
	_, err = client.Read(buffer)
	requireOpError(t, err, "read", syscall.ECONNRESET)
	_, err = client.Write(buffer)
	requireOpError(t, err, "write", syscall.EPIPE)
	_, err = server.Read(buffer)
	requireOpError(t, err, "read", net.ErrClosed)
}
