package blob

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverlappingReadsFollowAMovedBlob(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		key := f.addBlob(largeSize)
		first, err := f.OpenReader(key)
		require.NoError(t, err)
		defer first.Close()
		require.NoError(t, f.Confirm([]Key{key}))
		waitForDisks()
		second, err := f.OpenReader(key)
		require.NoError(t, err)
		second.Close()
		require.True(t, second.IsOnDisk(), "the second read keeps the file in the data directory allocated")

		require.NoError(t, f.Delete([]Key{key}))
		waitForDisks()
		f.requireReadable(key) // through first
	})
}
