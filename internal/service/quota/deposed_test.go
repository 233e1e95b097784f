package quota_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/quota"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// The guard polls through a node that still reaches the old leader, as a collector does for another shard.
func TestDeposedLeaderReleasesNoBytesOfASave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5)
		setQuota(t, cluster.Nodes[0], "team/", 100)
		time.Sleep(time.Minute) // The replicas settle, and the collector's node learns of the quota.
		leader := findNamespaceLeader(cluster)
		keys, _ := leader.Router.Map().Lookup(shard.Namespace, "team/")
		poller := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(member *node.Node) bool {
			_, isReplica := keys.FindReplica(member.ID())
			return !isReplica
		})]
		router := poller.Router.WithMap(&routing.Map{}) // The directory does not tell it of the new leader.
		router.Map().Update(keys)
		guard := quota.NewGuard(router, listTeamQuota)
		reservation, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/first", Size: 60})
		require.NoError(t, err)

		var follower *node.Node
		leaderAddress := cluster.Addresses[slices.Index(cluster.Nodes, leader)]
		for index, member := range cluster.Nodes {
			if member != leader && member != poller {
				follower = member
				cluster.Network.SetBlocked(cluster.Addresses[index], leaderAddress, true)
				cluster.Network.SetBlocked(leaderAddress, cluster.Addresses[index], true)
			}
		}
		// A link without blobs does not depend on the old leader's disk.
		file := core.File{Fingerprint: core.EmptyFingerprint, Size: 60, Ref: core.NewID[core.RefID]()}
		_, err = namespace.NewClient(follower.Router).Link(t.Context(), fsm.Header{Key: "team/first"}, file,
			namespace.Evidence{}, core.Precondition{})
		require.NoError(t, err)
		reservation.Finish(true)

		ctx, cancel := context.WithCancel(t.Context())
		var polls sync.WaitGroup
		defer polls.Wait()
		defer cancel()
		polls.Go(func() { guard.Run(ctx) })
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			_, isReserved := guard.TryReserve(quota.Charge{Path: "team/second", Size: 60})
			require.False(t, isReserved)
		}
	})
}
