package content

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func runWithBusyDisks(t *testing.T, nodeCount int, test func(*testing.T, *testCluster)) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		c.Membership = rpctest.NewMembership(nodeCount)
		c.readDelay.Store(int64(200 * time.Millisecond))
		c.disks = disk.Config{Directories: []string{"/disk"}, GetCluster: func() core.ClusterID { return 1 }}
		for index, member := range c.Members {
			c.startNode(member)
			c.nodes[index].memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
		}
		c.preferSecondNode()
		test(t, c)
	})
}

func TestProbeOfSmallContentDoesNotWaitForDisk(t *testing.T) {
	runWithBusyDisks(t, 3, func(t *testing.T, c *testCluster) {
		small, large := c.saveData(c.generateData(smallSize)), c.saveData(c.generateData(largeSize))
		time.Sleep(time.Minute) // for the moves
		c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		var probes sync.WaitGroup
		for _, content := range []core.Content{small, large, small} { // The first makes the others queue up.
			probes.Go(func() {
				start := time.Now()
				assert.Equal(t, []core.Presence{core.Present, core.Present}, c.nodes[2].Probe(t.Context(), content, 2))
				assert.Equal(t, content.Size == largeSize, time.Since(start) > probe.BatchTimeout)
			})
			time.Sleep(time.Microsecond)
		}
		probes.Wait()
	})
}

func TestSequentialReadStaysOnOneBusyDiskUntilItsHostPauses(t *testing.T) {
	runWithBusyDisks(t, 3, func(t *testing.T, c *testCluster) {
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

func TestRebuildDoesNotHedgeOnBusyDisks(t *testing.T) {
	runWithBusyDisks(t, 10, func(t *testing.T, c *testCluster) {
		c.readDelay.Store(0)
		content := c.encodeContent(c.saveData(c.generateData(largeSize)), testScheme)
		c.deleteFragment(content, 0)
		time.Sleep(time.Minute)
		for _, node := range c.nodes {
			node.readCount.Store(0)
		}
		c.readDelay.Store(int64(hedge.StallDelay / 2))
		_, _, err := c.nodes[0].Rebuild(t.Context(), content, map[int]core.NodeID{0: 9}, 0)
		require.NoError(t, err)
		require.Len(t, c.listReadNodes(), testScheme.DataCount+1,
			"the sources, and the target that verifies its fragment")
	})
}
