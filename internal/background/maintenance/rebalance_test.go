package maintenance_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const drainedDirectory, fullDirectory = "/drained", "/full"

// fullDiskFS reports no free space under fullDirectory, and so large a data directory that no node has excess bytes.
type fullDiskFS struct{ vfs.FS }

func (fullDiskFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	switch {
	case strings.HasPrefix(path, fullDirectory):
		return vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 1 << 30}, nil
	case strings.HasPrefix(path, drainedDirectory):
		return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func TestDiskDrainMovesBlobsToOtherHostsWhenOtherDisksAreFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 3
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.FS, config.Blob.SmallLimit = fullDiskFS{config.FS}, fileSize-1
			config.Blob.Disks.Directories = []string{drainedDirectory, fullDirectory}
		})
		for fileIndex := range fileCount {
			putFile(t, cluster.Nodes[0], fileIndex)
		}
		waitForBlobCount(t, cluster, 2*fileCount)
		time.Sleep(30 * time.Second)
		blobs := cluster.Nodes[0].Blobs
		statuses := blobs.ListDisks()
		drained := statuses[slices.IndexFunc(statuses, func(status disk.Status) bool {
			return status.Directory == drainedDirectory
		})]
		require.EqualValues(t, fileCount, drained.BlobCount)

		require.NoError(t, blobs.SetDiskDraining(drained.ID, true))
		cluster.WaitUntil(func() error { return blobs.RemoveDisk(drained.ID) })
		waitForBlobCount(t, cluster, 2*fileCount)
		require.Zero(t, blobs.GetUsage().BlobCount)
	})
}
