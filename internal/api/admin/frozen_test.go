package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestFrozenShardIsUnavailableWithItsLeftNeighbor(t *testing.T) {
	left := shard.Descriptor{ID: 1, Kind: shard.Namespace, End: "m", Replicas: []shard.Replica{{Node: 1}}}
	right := shard.Descriptor{ID: 2, Kind: shard.Namespace, Start: "m", Replicas: []shard.Replica{{Node: 2}}}
	for isFrozen, expected := range map[bool][]shard.Descriptor{false: {left}, true: {left, right}} {
		builder := statusBuilder{
			nodes: map[core.NodeID]*schema.Node{2: {ID: "2", Liveness: core.Alive.String()}},
			replicas: map[shard.ID]map[core.NodeID]control.ReplicaReport{
				right.ID: {2: {AppliedIndex: 1, IsLeader: true, IsFrozen: isFrozen}},
			},
			awaited: map[core.NodeID]bool{},
		}
		builder.addShard(left, false)
		builder.addShard(right, false)
		require.Equal(t, expected, builder.leaderless)
	}
}
