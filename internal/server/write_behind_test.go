//go:build linux

package server

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/api"
)

func TestWriteBehindBoundsItsQueueAndKeepsTheOrder(t *testing.T) {
	const frameSize = 16 << 10
	for slotCount, maxAcceptedSize := range []int64{0, 2 * writeBehindBufferSize} {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			slots := semaphore.NewWeighted(int64(slotCount))
			writer, expected := newWriteBehind(local, slots), make([]byte, 2<<20)
			_, _ = rand.Read(expected)
			var acceptedSize atomic.Int64
			go func() {
				for frame := range slices.Chunk(expected, frameSize) {
					count, _ := writer.Write(frame) // A failure shortens the output.
					acceptedSize.Add(int64(count))
				}
			}()
			synctest.Wait()
			require.LessOrEqual(t, acceptedSize.Load(), maxAcceptedSize)
			require.GreaterOrEqual(t, acceptedSize.Load(), maxAcceptedSize/4)

			actual := make([]byte, len(expected))
			_, err := io.ReadFull(remote, actual)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual))
			synctest.Wait()
			require.True(t, slots.TryAcquire(int64(slotCount)))
		})
	}
}

func TestWriteBehindClosesAStalledConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		writer := newWriteBehind(local, semaphore.NewWeighted(1))
		_, err := writer.Write([]byte("first"))
		require.NoError(t, err)
		time.Sleep(api.BodyStallTimeout + time.Second)
		_, err = writer.Write([]byte("second"))
		require.Error(t, err)
		_, err = remote.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}
