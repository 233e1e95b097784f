package nodetest

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// CorruptBlobs flips one bit in each file of the blob store of the node at index that has the last bytes of data, which
// must be incompressible. It returns the number of those files.
func (c *Cluster) CorruptBlobs(index int, data []byte) int {
	return c.corruptFiles(c.Disks[index], "/data/blobs", data[len(data)-32:])
}

// CorruptAllBlobs is CorruptBlobs for every node.
func (c *Cluster) CorruptAllBlobs(data []byte) (count int) {
	for index := range c.Disks {
		count += c.CorruptBlobs(index, data)
	}
	return count
}

func (c *Cluster) corruptFiles(disk vfs.FS, path string, pattern []byte) (count int) {
	info, err := disk.Stat(path)
	require.NoError(c.t, err)
	if info.IsDir() {
		names, err := disk.List(path)
		require.NoError(c.t, err)
		for _, name := range names {
			count += c.corruptFiles(disk, disk.PathJoin(path, name), pattern)
		}
		return count
	}
	if info.Size() == 0 {
		return 0
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	defer file.Close()
	stored := make([]byte, info.Size())
	_, err = file.ReadAt(stored, 0)
	require.NoError(c.t, err)
	offset := bytes.Index(stored, pattern)
	if offset < 0 {
		return 0
	}
	_, err = file.WriteAt([]byte{pattern[0] ^ 1}, int64(offset))
	require.NoError(c.t, errors.Join(err, file.Sync()))
	return 1
}
