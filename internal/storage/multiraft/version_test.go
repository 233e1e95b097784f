package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

var (
	versionCommand      = fsm.NewCommand[codec.Empty, core.ClusterVersion](shard.Namespace, 40)
	gatedVersionCommand = versionCommand.RequireVersion(core.Version5)
)

func applyVersion(tx *fsm.Transaction, _ shard.Key, _ *codec.Empty) (core.ClusterVersion, error) {
	return tx.Version(), nil
}

func TestCommandAppliesAtTheVersionOfItsLeader(t *testing.T) {
	runClusterAtVersion(t, core.Version4, 3, 3, func(c *testCluster) {
		version, err := versionCommand.Call(c.Context(), c.router, fsm.Header{Key: "a"}, &codec.Empty{})
		require.NoError(c, err)
		require.Equal(c, core.Version4, version)
		_, err = gatedVersionCommand.Call(c.Context(), c.router, fsm.Header{Key: "a"}, &codec.Empty{})
		require.ErrorIs(c, err, core.ErrVersionInactive)
		calls := make([]fsm.Call[codec.Empty, core.ClusterVersion], 1)
		gatedVersionCommand.CallBatch(c.Context(), c.router, calls)
		require.ErrorContains(c, calls[0].Err, "dedupvol upgrade finalize")

		require.NoError(c, c.router.Endpoint().Versions().Raise(core.Version5))
		version, err = gatedVersionCommand.Call(c.Context(), c.router, fsm.Header{Key: "a"}, &codec.Empty{})
		require.NoError(c, err)
		require.Equal(c, core.Version5, version)
	})
}

func TestSplitsAndSnapshotsKeepTheVersion(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.addVoter("m", 4)
		received := c.stores[4].findReplica(c.findLeader("m").replica.id).view.Load().state
		require.Equal(c, core.MaxVersion, received.Version)

		received.Applied.Index++
		require.NoError(c, c.stores[4].checkSnapshot(&received))
		received.Version++
		require.ErrorContains(c, c.stores[4].checkSnapshot(&received), "this binary supports only")
	})
}

func TestUnsupportedEntryStopsOnlyItsShard(t *testing.T) {
	increment := incrementCommand.EncodeCall(fsm.Header{Key: "a"}, &codec.Empty{}).Operation
	for name, proposed := range map[string]fsm.Proposal{
		"version": {Version: core.MaxVersion + 1, Operations: []routing.Operation{increment}},
		"command": {Version: core.MaxVersion, Operations: []routing.Operation{increment, {Code: 177, Key: "a"}}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
				c.waitForShardCount(2)
				r := c.findLeader("a").replica
				r.postFunction(func() { r.trackProposal(nil, r.raft.Propose(codec.Encode(&proposed)) == nil) })
				for range 2 {
					time.Sleep(time.Minute)
					c.incrementCounter("z", 1)
					for _, store := range c.stores {
						stopped := store.ListStatuses()[0]
						require.True(c, stopped.IsRecovering)
						require.Zero(c, stopped.Counters.Rows, "a part of the entry was applied")
					}
					c.restartNodes()
				}
			})
		})
	}
}
