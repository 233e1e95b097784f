package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestElectionWithAQuorumAwaitsNoNode(t *testing.T) {
	descriptor := shard.Descriptor{
		ID: 1, Kind: shard.Namespace, Replicas: []shard.Replica{{Node: 1}, {Node: 2}, {Node: 3}},
	}
	for aliveCount, expected := range map[core.NodeID]map[core.NodeID]bool{2: {}, 1: {2: true, 3: true}} {
		builder := statusBuilder{nodes: map[core.NodeID]*schema.Node{}, awaited: map[core.NodeID]bool{}}
		for index := range aliveCount {
			builder.nodes[index+1] = &schema.Node{Liveness: core.Alive.String()}
		}
		builder.addShard(descriptor, false)
		require.Len(t, builder.leaderless, 1)
		require.Equal(t, expected, builder.awaited)
	}
}
