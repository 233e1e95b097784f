package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Node 4 is replacing node 3 as a voter.
func TestStopCheckNeedsAMajorityOfBothConfigurations(t *testing.T) {
	joint := shard.Descriptor{ID: 1, Outgoing: 3, Incoming: 4, Replicas: []shard.Replica{
		{ID: 1, Node: 1}, {ID: 2, Node: 2}, {ID: 3, Node: 3, IsLearner: true}, {ID: 4, Node: 4},
	}}
	status := &statusBuilder{
		descriptors: []shard.Descriptor{joint},
		replicas:    map[shard.ID]map[core.NodeID]control.ReplicaReport{joint.ID: {1: {}, 2: {}, 3: {}, 4: {}}},
	}
	listUnavailable := func(running ...core.NodeID) []string {
		canVote := map[core.NodeID]bool{}
		for _, id := range running {
			canVote[id] = true
		}
		return listShardsWithoutQuorum(status, canVote,
			func(map[core.NodeID][]core.NodeID) map[core.NodeID][]core.NodeID { return nil })
	}
	require.Empty(t, listUnavailable(1, 2))
	require.Empty(t, listUnavailable(1, 3, 4))
	for _, running := range [][]core.NodeID{{1, 4}, {1, 3}, {1}} {
		require.Equal(t, []string{joint.ID.String()}, listUnavailable(running...), "running nodes %v", running)
	}
}
