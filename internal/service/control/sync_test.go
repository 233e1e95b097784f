package control_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// callFilter drops the responses to a node, which stalls its mirror, but passes its Raft messages.
// It also passes its pings, or the followers would find their leader silent and replace it.
type callFilter struct {
	rpc.Transport
	isBlocked func() bool
}

func (f callFilter) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	isPing := bytes.Contains(request, []byte("rpc.ping"))
	response, err := f.Transport.Call(ctx, address, request)
	if f.isBlocked() && !isPing {
		return nil, core.ErrUnavailable
	}
	return response, err
}

func countControlVoters(member *node.Node) int {
	for _, status := range member.Shards.ListStatuses() {
		if status.Descriptor.Kind == shard.Control {
			return status.Descriptor.CountVoters()
		}
	}
	return 0
}

func TestControlShardElectsLeaderWithVoterThatMirrorsHaveMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var blockedAddresses sync.Map
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			address := config.Address
			config.Transport = callFilter{config.Transport, func() bool {
				_, isBlocked := blockedAddresses.Load(address)
				return isBlocked
			}}
		})
		waitUntilBalanced(cluster)
		leaderIndex := slices.IndexFunc(cluster.Nodes, func(member *node.Node) bool {
			return member.Control.GetHeartbeatSurvey() != nil
		})
		leader := cluster.Nodes[leaderIndex]
		followers := slices.Delete(slices.Clone(cluster.Nodes), leaderIndex, leaderIndex+1)
		blockedAddresses.Store(nodetest.FormatAddress((leaderIndex+1)%3), nil)
		blockedAddresses.Store(nodetest.FormatAddress((leaderIndex+2)%3), nil)
		cluster.Network.SetFaults(rpctest.Faults{MinDelay: 5 * time.Millisecond, MaxDelay: 6 * time.Millisecond})

		cluster.AddNode()
		require.NoError(t, cluster.Nodes[3].Control.WaitForMembership(t.Context()))
		require.NoError(t, leader.Control.SetRole(t.Context(), leader.ID(), core.Draining))
		require.Eventually(t, func() bool {
			return countControlVoters(followers[0]) == 4 && countControlVoters(followers[1]) == 4
		},
			time.Minute, time.Millisecond)
		cluster.StopNode(leaderIndex)

		blockedAddresses.Clear()
		require.Eventually(t, followers[0].Control.HasLeader, time.Minute, time.Second)
	})
}
