package blob

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestReadOfNewSmallBlobOpensNoFile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := f.addBlob(smallSize)
		var openCount atomic.Int32
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen {
				openCount.Add(1)
			}
			return nil
		})
		reader, err := f.OpenReader(key)
		require.NoError(t, err)
		defer reader.Close()
		require.Zero(t, openCount.Load())

		f.addSegments(2) // The reader keeps the file of the closed segment.
		_, err = reader.ReadBlock(0, make([]byte, testBlockSize))
		require.NoError(t, err)
	})
}
