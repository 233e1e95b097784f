package multiraft

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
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
		var applied, merge fsm.Proposal
		require.NoError(c, codec.Decode(entries[0].GetData(), &applied))
		require.NoError(c, codec.Decode(entries[1].GetData(), &merge))
		require.Less(c, applied.Time, merge.Time)
		require.Equal(c, applied.Time, actual.OrderingTime)
	})
}

// Node 3 applies the first entries of a batch, and cannot apply the merge that follows them. It then loses contact
// with the leader, so no snapshot arrives. Its campaigns scan the log from the index that Raft regards as applied.
func TestReplicaThatNeedsASnapshotCampaignsAfterACheckpoint(t *testing.T) {
	// The pruning of results causes a checkpoint within the batch, before the replica knows that it needs a snapshot.
	for _, prunesBeforeMerge := range []bool{false, true} {
		t.Run(fmt.Sprintf("prune=%t", prunesBeforeMerge), func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
				c.waitForShardCount(2)
				c.moveLeader("", 1)
				time.Sleep(time.Second)
				lagging, resume := c.stores[3].findReplica(c.findLeader("").replica.id), make(chan struct{})
				lagging.postFunction(func() { <-resume })

				c.incrementCounter("a", 100) // These entries exceed MaxLogBytes, so a checkpoint truncates the log.
				if prunesBeforeMerge {
					_, err := fsm.NewPruneCommand(
						shard.Namespace,
					).Call(
						c.Context(),
						c.stores[1].config.Router,
						fsm.Header{},
						&fsm.PruneRequest{},
					)
					require.NoError(c, err)
				}
				require.NoError(c, c.findLeader("m").MergeLeft(c.Context()))
				c.waitForShardCount(1)
				require.NoError(c, c.findLeader("").Split(c.Context(), "t"))
				c.waitForShardCount(2)
				c.waitUntil("node 3 has the right half of the last split", func() bool {
					return c.stores[3].findReplica(c.findLeader("t").replica.id) != nil
				})
				c.isolateNode(3)
				close(resume)
				time.Sleep(time.Minute)

				needsSnapshot, err := callReplica(c.Context(), lagging, func() bool { return lagging.needsSnapshot })
				require.NoError(c, err)
				require.True(c, needsSnapshot)
				require.Greater(c, lagging.view.Load().state.Applied.Index, uint64(100))
			})
		})
	}
}
