package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// runBufferingCluster is runCluster with the default limits, at which no test fills a write-back table.
func runBufferingCluster(t *testing.T, test func(c *testCluster)) {
	t.Helper()
	runCluster(t, 3, 3, func(c *testCluster) {
		c.maxLogBytes = defaultMaxLogBytes
		c.restartNodes()
		c.moveLeader("", 1)
		test(c)
	})
}

func (c *testCluster) readStoredCounter(node core.NodeID, key shard.Key) (value counter) {
	row := fsm.Row{Table: counterTable, Key: key}
	_, err := database.Get(c.stores[node].config.DB, row.AppendKey(nil, shard.Namespace), &value)
	require.NoError(c, err)
	return value
}

func TestBufferedRowsSurviveAPowerCut(t *testing.T) {
	runBufferingCluster(t, func(c *testCluster) {
		c.incrementCounter("a", 5)
		time.Sleep(time.Minute)
		repeated := c.newHeader("a")
		repeated.Expires = core.NewTimestamp(time.Now().Add(time.Hour))
		c.requireIncrement(repeated, 6, nil)
		for node := range c.disks {
			require.EqualValues(c, 5, c.readStoredCounter(node, "a"))
			c.crashNode(node)
		}
		for node := range c.disks {
			c.startNode(node)
		}
		c.requireIncrement(repeated, 6, nil)
		c.requireCounter("a", 6)
	})
}

func TestIdleReplicaHasNoBufferedRowsAndWritesNothing(t *testing.T) {
	runBufferingCluster(t, func(c *testCluster) {
		c.incrementCounter("a", 5)
		time.Sleep(2 * time.Minute)
		for node, store := range c.stores {
			require.Zero(c, store.bufferedBytes.Load())
			require.EqualValues(c, 5, c.readStoredCounter(node, "a"))
			before := store.CountWork()
			time.Sleep(time.Minute)
			require.Equal(c, before, store.CountWork())
		}
	})
}

func TestSplitWritesBufferedRows(t *testing.T) {
	runBufferingCluster(t, func(c *testCluster) {
		c.incrementCounter("a", 1)
		c.incrementCounter("z", 2)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.incrementCounter("z", 1)
		c.requireCounter("z", 3)
		c.restartNodes()
		c.requireCounter("a", 1)
		c.requireCounter("z", 3)
	})
}

func TestRefusedSnapshotKeepsBufferedRows(t *testing.T) {
	runBufferingCluster(t, func(c *testCluster) {
		c.incrementCounter("a", 5)
		store := c.stores[1]
		require.Zero(c, c.readStoredCounter(1, "a"))
		files, err := createSnapshotFiles(&store.config)
		require.NoError(c, err)
		defer files.discardFiles()
		stale := store.listReplicas()[0].view.Load().state
		require.ErrorIs(c, store.installSnapshot(c.Context(), &stale, files), core.ErrPrecondition)
		c.moveLeader("", 1)
		c.requireCounter("a", 5)
	})
}

// The split waits for the range lock, which the snapshot holds while it stops the replica.
func TestCanceledSplitKeepsEarlierEntries(t *testing.T) {
	runBufferingCluster(t, func(c *testCluster) {
		store := c.stores[3]
		require.NoError(c, store.lockRanges(c.Context()))
		c.isolateNode(3)
		c.incrementCounter("z", 5)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.network.Heal()
		time.Sleep(time.Second)
		stopped := store.listReplicas()[0]
		stopped.stop()
		require.EqualValues(c, 5, c.readStoredCounter(3, "z"))
		_, err := store.startReplica(stopped.state, stopped.recovery)
		require.NoError(c, err)
		store.unlockRanges()
		c.waitUntil("node 3 has split", func() bool { return len(store.ListStatuses()) == 2 })
		c.moveLeader("z", 3)
		c.requireCounter("z", 5)
	})
}

func TestBufferedBytesAreBoundedOverAllReplicas(t *testing.T) {
	runBufferingCluster(t, func(c *testCluster) {
		const shardCount = 8
		c.maxBufferedBytes = 16 << 10
		c.restartNodes()
		for index := 1; index < shardCount; index++ {
			require.NoError(c, c.findLeader(formatKey(index)).Split(c.Context(), formatKey(index)))
		}
		var peakBytes int64
		for index := range 40 * shardCount {
			c.incrementCounter(formatKey(index%shardCount), 1)
			peakBytes = max(peakBytes, c.stores[1].bufferedBytes.Load())
		}
		const entryBytes = 1 << 10 // Each replica may be in the middle of an entry.
		require.Greater(c, peakBytes, c.maxBufferedBytes/2)
		require.Less(c, peakBytes, c.maxBufferedBytes+shardCount*entryBytes)
	})
}
