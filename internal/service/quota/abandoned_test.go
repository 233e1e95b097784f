package quota_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestAbandonedSaveHoldsItsQuotaUntilItCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5)
		setQuota(t, cluster.Nodes[0], "team/", 100)
		require.NoError(t, saveBytes(t, cluster.Nodes[0], "original", 60))
		time.Sleep(time.Minute) // The replicas settle, and the collector's node learns of the quota.
		leader := findNamespaceLeader(cluster)
		keys, _ := leader.Router.Map().Lookup(shard.Namespace, "team/")
		coordinator := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(member *node.Node) bool {
			_, isReplica := keys.FindReplica(member.ID())
			return !isReplica
		})]
		leaderAddress := cluster.Addresses[slices.Index(cluster.Nodes, leader)]
		members := slices.Clone(cluster.Nodes) // The cleanup changes cluster.Nodes, and does not wait for the timer.
		setFollowersBlocked := func(isBlocked bool) {
			for index, follower := range members {
				if follower != leader && follower != coordinator {
					cluster.Network.SetBlocked(cluster.Addresses[index], leaderAddress, isBlocked)
				}
			}
		}
		saveDuplicate := func(ctx context.Context, path core.Path, beforeLink func()) error {
			request := volume.PutRequest{Body: strings.NewReader(strings.Repeat("x", 60)), Size: 60}
			request.Path, request.GetMD5 = path, func() core.MD5 {
				beforeLink()
				return core.MD5{}
			}
			_, err := coordinator.Volume.Put(ctx, request)
			return err
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer cancel()
		time.AfterFunc(400*time.Millisecond, func() { setFollowersBlocked(false) })
		require.ErrorIs(t, saveDuplicate(ctx, "team/abandoned", func() { setFollowersBlocked(true) }), core.ErrOutcomeUnknown)
		require.ErrorIs(t, saveDuplicate(t.Context(), "team/second", func() {}), core.ErrQuotaExceeded)
		_, err := coordinator.Volume.Stat(t.Context(), "team/abandoned")
		require.NoError(t, err)
		require.NoError(t, saveBytes(t, coordinator, "team/remainder", 40))
	})
}

func TestDelayedLinkOfAnAbandonedSaveExceedsNoQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		setQuota(t, cluster.Nodes[0], "team/", 100)
		time.Sleep(time.Minute) // The replicas settle, and the collector's node learns of the quota.
		coordinator := cluster.Nodes[(slices.Index(cluster.Nodes, findNamespaceLeader(cluster))+1)%3]
		require.NoError(t, saveBytes(t, coordinator, "original", 60))
		request := volume.PutRequest{Body: strings.NewReader(strings.Repeat("x", 60)), Size: 60}
		request.Path, request.GetMD5 = "team/abandoned", func() core.MD5 {
			cluster.Network.SetFaults(rpctest.Faults{MinDelay: 6 * time.Second})
			return core.MD5{}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer cancel()
		_, err := coordinator.Volume.Put(ctx, request)
		require.ErrorIs(t, err, core.ErrOutcomeUnknown)
		cluster.Network.SetFaults(rpctest.Faults{})

		require.NoError(t, saveBytes(t, coordinator, "team/second", 60))
		time.Sleep(10 * time.Second)
		_, err = coordinator.Volume.Stat(t.Context(), "team/abandoned")
		require.ErrorIs(t, err, core.ErrNotFound)
	})
}

func findNamespaceLeader(cluster *nodetest.Cluster) *node.Node {
	return cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(member *node.Node) bool {
		return slices.ContainsFunc(member.Shards.ListStatuses(), func(status multiraft.Status) bool {
			return status.Descriptor.Kind == shard.Namespace && status.Leader == member.ID()
		})
	})]
}
