package blob

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAppendDoesNotExtendATruncatedSegment(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lost := f.addBlob(smallSize)
		path, _ := f.locateBlob(lost)
		emptied, err := f.memory.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, emptied.Close())
		added := f.addBlob(smallSize)
		addedPath, _ := f.locateBlob(added)
		require.NotEqual(t, path, addedPath)
		f.requireReadable(added)
		require.True(t, IsLost(f.CheckPresence(lost)))
	})
}
