package database

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRecycledLogIsPaddedBeyondItsOldSize(t *testing.T) {
	fs := paddingFS{vfs.NewMem()}
	writeBytes := func(file vfs.File, count int) (fileSize int64) {
		_, err := file.Write(make([]byte, count))
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		return info.Size()
	}
	file, err := fs.Create("1.log", walCategory)
	require.NoError(t, err)
	require.EqualValues(t, 200, writeBytes(file, 100))
	require.NoError(t, file.Close())

	file, err = fs.ReuseForWrite("1.log", "2.log", walCategory)
	require.NoError(t, err)
	require.EqualValues(t, 200, writeBytes(file, 150))
	require.EqualValues(t, 600, writeBytes(file, 150))
	require.NoError(t, file.Close())
}
