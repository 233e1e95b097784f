package content

import (
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

func TestSequentialReadStaysOnOneBusyDiskUntilItsHostPauses(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		c.members, c.readDelay = generateMembers(3), 200*time.Millisecond
		c.disks = disk.Config{Directories: []string{"/disk"}, GetCluster: func() core.ClusterID { return 1 }}
		for index, member := range c.members {
			c.startNode(member)
			c.nodes[index].memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
		}
		c.preferSecondNode()
		data := c.generateData(2 * largeSize)
		content := c.saveData(data)
		time.Sleep(time.Minute) // for the moves
		used, idle := c.nodes[0], c.nodes[1]
		used.readCount.Store(0)
		idle.readCount.Store(0)

		reader, err := c.nodes[2].Open(t.Context(), content, 0, content.Size, nil)
		require.NoError(t, err)
		defer reader.Close()
		_, err = io.CopyN(io.Discard, reader, largeSize)
		require.NoError(t, err)
		if used.readCount.Load() == 0 {
			used, idle = idle, used
		}
		require.Zero(t, idle.readCount.Load())
		hostFaults["pause"](c, used)
		rest, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, data[largeSize:], rest)
	})
}
