//go:build !race

package transport

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// Under the race detector, sync.Pool discards buffers at random.
func TestLargeFramesReuseBuffers(t *testing.T) {
	const frameCount, frameSize = 16, 1 << 20
	client, server := startPair(t)
	stream, err := client.OpenStream(t.Context(), server.address)
	require.NoError(t, err)
	payload := make([]byte, frameSize)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range frameCount {
		require.NoError(t, stream.SendFrame(testDiscard, payload))
	}
	requireEcho(t, stream, testEchoAndReturn, nil)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(frameCount*frameSize))
}
