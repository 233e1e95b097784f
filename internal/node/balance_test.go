package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const initialShardCount = 6

func TestShardsSplitSpreadSettleAndMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Balance.SplitRows, config.Balance.LargeClusterHosts = 16, 7
		})
		first, prefixes := cluster.Nodes[0], []string{"a", "b", "c", "d", "e"}
		for _, prefix := range prefixes {
			saveFiles(t, first, prefix)
		}
		time.Sleep(time.Minute)
		require.GreaterOrEqual(t, len(first.Router.Map().List(shard.Namespace)), 4)
		for range 4 {
			cluster.AddNode()
		}
		time.Sleep(time.Minute)

		directory := first.Mirror.ListDirectory()
		replicaCounts, leaderCounts := map[core.NodeID]int{}, map[core.NodeID]int{}
		for _, entry := range directory {
			require.Equal(t, 6, entry.Descriptor.CountVoters())
			leaderCounts[entry.Leader]++
			for _, replica := range entry.Descriptor.Replicas {
				replicaCounts[replica.Node]++
			}
		}
		for _, member := range cluster.Nodes {
			require.InDelta(t, float64(len(directory))*6/7, replicaCounts[member.ID()], 1.5)
			require.InDelta(t, float64(len(directory))/7, leaderCounts[member.ID()], 2)
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, directory, first.Mirror.ListDirectory(), "a balanced cluster must not change")

		for _, prefix := range prefixes {
			requireFiles(t, cluster.Nodes[6], prefix)
			for index := range filesPerPrefix {
				require.NoError(t, first.Volume.Delete(t.Context(), volume.DeleteRequest{
					Path: core.Path(fmt.Sprintf("%s/%d", prefix, index)),
				}))
			}
		}
		time.Sleep(4 * time.Minute)
		require.Len(t, first.Mirror.ListDirectory(), initialShardCount)
		saveFiles(t, cluster.Nodes[5], "c")
		requireFiles(t, first, "c")
	})
}

func TestLoadSplitsStopAtTheHostCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 2, func(config *node.Config) {
			config.Balance.SplitRate, config.Balance.CheckInterval = 50, 2*time.Second
		})
		saveFiles(t, cluster.Nodes[0], "a")
		for range 200 {
			requireFiles(t, cluster.Nodes[1], "a")
			time.Sleep(70 * time.Millisecond)
		}
		require.Len(t, cluster.Nodes[0].Router.Map().List(shard.Namespace), 2)
	})
}

func TestShardSplitsAlthoughItsLoadMakesEveryLeaderSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRate = 50 })
		first := cluster.Nodes[0]
		saveFiles(t, first, "a")
		// These rounds are too short for two regular checks.
		for range 3 {
			for range 20 {
				requireFiles(t, first, "a")
				time.Sleep(70 * time.Millisecond)
			}
			leader := first.Mirror.GetDirectoryEntry(shard.Namespace, "").Leader
			for _, member := range cluster.Nodes {
				require.NoError(t, member.Control.SetSlow(t.Context(), member.ID() == leader))
			}
		}
		require.Greater(t, len(first.Router.Map().List(shard.Namespace)), 1)
	})
}
