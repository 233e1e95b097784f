package multiraft

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func (c *testCluster) compareReplicas(key shard.Key) *Comparison {
	c.Helper()
	comparison, err := CompareReplicas(c.Context(), c.router, c.findLeader(key).GetStatus().Descriptor)
	require.NoError(c, err)
	return comparison
}

// storeCounter writes a row to the disk of node, without the log.
func (c *testCluster) storeCounter(node core.NodeID, key shard.Key, value counter) {
	row := fsm.Row{Table: counterTable, Key: key}
	require.NoError(
		c,
		c.stores[node].config.DB.Set(row.AppendKey(nil, shard.Namespace), codec.Encode(&value), pebble.NoSync),
	)
}

func requireAgreement(t require.TestingT, comparison *Comparison, omitted ...core.NodeID) {
	differing, _ := comparison.FindDifferingNodes()
	require.Empty(t, differing)
	require.Equal(t, omitted, comparison.ListOmittedVoters())
}

func TestComparisonNamesTheMinority(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		requireDiffering := func(expectsMajority bool, expected ...core.NodeID) {
			differing, hasMajority := c.compareReplicas("").FindDifferingNodes()
			require.ElementsMatch(c, expected, differing)
			require.Equal(c, expectsMajority, hasMajority)
		}
		c.moveLeader("", 1)
		requireDiffering(true)
		c.storeCounter(1, "a", 1)
		requireDiffering(true, 1)
		c.storeCounter(2, "a", 2)
		requireDiffering(false, 1, 2, 3)
		c.storeCounter(2, "a", 1)
		requireDiffering(true, 3)
		c.crashNode(2)
		requireDiffering(false, 1, 3)
	})
}

func TestComparisonCoversTheReplicatedState(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		r := c.stores[2].listReplicas()[0]
		r.postFunction(func() { r.state.Counters.Bytes++ })
		differing, _ := c.compareReplicas("").FindDifferingNodes()
		require.Equal(c, []core.NodeID{2}, differing)
	})
}

func TestComparisonOfAnIdleShardIsPrompt(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		time.Sleep(time.Minute)
		start := time.Now()
		requireAgreement(c, c.compareReplicas(""))
		require.Less(c, time.Since(start), time.Second)
	})
}

func TestComparisonOmitsLaggingAndRestartedReplicas(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("", 1)
		c.isolateNode(3) // It still answers the client's router.
		c.incrementCounter("a", 300)
		requireAgreement(c, c.compareReplicas(""), 3)

		c.crashNode(3)
		requireAgreement(c, c.compareReplicas(""), 3)

		c.startNode(3)
		c.setLinkBlocked(3, 1, false)
		c.setLinkBlocked(3, 2, false)
		time.Sleep(10 * time.Second)
		requireAgreement(c, c.compareReplicas(""))
	})
}

func TestScanIsPacedAndIgnoresLaterCommands(t *testing.T) {
	const rowCount = 50_000
	runCluster(t, 3, 3, func(c *testCluster) {
		for node := range c.stores {
			for index := range rowCount {
				c.storeCounter(node, shard.Key(fmt.Sprintf("key%05d", index)), 1)
			}
		}
		leader := c.findLeader("")
		var writes sync.WaitGroup
		writes.Go(func() {
			time.Sleep(20 * time.Millisecond) // The leader has begun its scan.
			c.incrementCounter("key49999", 20)
			require.NoError(c, leader.Split(c.Context(), "key25000"))
		})
		start := time.Now()
		comparison := c.compareReplicas("")
		require.GreaterOrEqual(c, time.Since(start), rowCount/1024*checksumPageDelay)
		writes.Wait()
		requireAgreement(c, comparison)
		require.EqualValues(c, rowCount, comparison.Checksums[0].RowCount)
		requireAgreement(c, c.compareReplicas(""))
		requireAgreement(c, c.compareReplicas("key25000"))
	})
}

func TestComparisonNeedsVersion5(t *testing.T) {
	runClusterAtVersion(t, core.Version4, 3, 3, func(c *testCluster) {
		_, err := CompareReplicas(c.Context(), c.router, c.findLeader("").GetStatus().Descriptor)
		require.ErrorContains(c, err, core.ErrVersionInactive.Error())
	})
}
