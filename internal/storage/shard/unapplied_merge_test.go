package shard

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// Node 3 cannot apply a merge (see TestLateMergeKeepsRowsOfNewerShard). Its state must stay that of the entry before.
func TestUnappliedMergeSetsNoOrderingTime(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.moveLeader("", 1)
		c.incrementCounter("a", 1)
		time.Sleep(publicationDelay)
		lagging, resume := c.stores[3].findReplica(c.findLeader("").replica.id), make(chan struct{})
		lagging.postFunction(func() { <-resume })
		c.network.SetFaults(rpctest.Faults{MinDelay: 5 * time.Millisecond}) // Each entry gets a later time.

		require.NoError(c, c.findLeader("m").MergeLeft(c.Context()))
		c.waitForShardCount(1)
		require.NoError(c, c.findLeader("").Split(c.Context(), "t"))
		c.waitForShardCount(2)
		close(resume)
		c.waitUntil("a snapshot replaces the lagging replica", func() bool {
			return c.stores[3].findReplica(lagging.id) != lagging
		})
		require.True(c, lagging.needsSnapshot)
		actual, leader := lagging.view.Load().state, c.stores[1].findReplica(lagging.id)
		entries, err := callReplica(c.Context(), leader, func() []*raftpb.Entry {
			entries, _ := leader.storage.Entries(actual.Applied.Index, actual.Applied.Index+2, math.MaxUint64)
			return entries
		})
		require.NoError(c, err)
		require.Len(c, entries, 2)
		var applied, merge proposal
		require.NoError(c, codec.Decode(entries[0].GetData(), &applied))
		require.NoError(c, codec.Decode(entries[1].GetData(), &merge))
		require.Less(c, applied.Time, merge.Time)
		require.Equal(c, applied.Time, actual.OrderingTime)
	})
}
