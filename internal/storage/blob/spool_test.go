package blob

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestAnonymousSpoolIsNoUploadAndLeavesHeadroom(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		spool, err := f.CreateAnonymousSpool()
		require.NoError(t, err)
		defer spool.Close()
		_, data := f.generateBlob(testBlockSize)
		entry, err := spool.AppendBlock(data)
		require.NoError(t, err)
		require.Zero(t, f.GetUsage().UploadCount)
		require.Zero(t, f.GetUsage().ContentBytes)

		f.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 20, UsedBytes: 80 << 20, AvailBytes: 20 << 20})
		_, err = spool.AppendBlock(data)
		require.ErrorIs(t, err, core.ErrNoSpace)
		actual, err := spool.ReadBlock(entry, make([]byte, testBlockSize))
		require.NoError(t, err)
		require.Equal(t, data, actual)

		_, err = spool.file.WriteAt([]byte{^data[0]}, 0)
		require.NoError(t, err)
		_, err = spool.ReadBlock(entry, make([]byte, testBlockSize))
		require.ErrorIs(t, err, core.ErrCorrupt)
	})
}
