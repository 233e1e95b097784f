package balance

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/durability"
)

// splitShards grows a cluster from one shard to shardCount by splits, and balances each new shard.
func splitShards(t testing.TB, hostCount, zoneCount, shardCount int, isGrouped bool) []*planInput {
	random := rand.New(rand.NewPCG(1, 0))
	first := newPlanInput(shard.Descriptor{ID: 1, Kind: shard.Index, Replicas: []shard.Replica{{ID: 1, Node: 1}}})
	for id := core.NodeID(1); int(id) <= hostCount; id++ {
		first.members[id] = core.Member{ID: id, Host: id.String(), Zone: fmt.Sprint(int(id) % zoneCount)}
		first.isCurrent[id], first.replicaCounts[id] = true, 0
	}
	first.competingCounts = first.replicaCounts
	if isGrouped {
		first.rings = newVoterRings(slices.Collect(maps.Values(first.members)))
	}
	first.addToCounts(1)
	first.applyAllActions(t)
	shards := []*planInput{first}
	for len(shards) < shardCount {
		child := shards[random.IntN(len(shards))].splitShard(random)
		child.applyAllActions(t)
		shards = append(shards, child)
	}
	return shards
}

func (p *planInput) applyAllActions(t testing.TB) {
	for actionCount := 0; p.applyNextAction(); actionCount++ {
		require.Less(t, actionCount, 100)
	}
}

func (p *planInput) listNodes() (nodes []core.NodeID) {
	for _, replica := range p.descriptor.Replicas {
		nodes = append(nodes, replica.Node)
	}
	return nodes
}

func TestVotersStayInGroupsThroughAFailure(t *testing.T) {
	shards := splitShards(t, minGroupedHostCount, 3, 100, true)
	dead := shards[0].members[shards[0].listNodes()[0]]
	dead.Liveness = core.Dead
	shards[0].members[dead.ID] = dead
	for _, p := range shards {
		p.rings = newVoterRings(slices.Collect(maps.Values(p.members)))
		survivors := slices.DeleteFunc(p.listNodes(), func(node core.NodeID) bool { return node == dead.ID })
		p.competingCounts = nil // no relocation
		p.applyAllActions(t)
		require.Subset(t, p.listNodes(), survivors)
		zoneCounts := map[string]int{}
		for _, node := range p.listNodes() {
			require.NotEqual(t, dead.ID, node)
			require.True(t, p.isInGroup(p.members[node]))
			zoneCounts[p.members[node].Zone]++
		}
		require.Equal(t, []int{2, 2, 2}, slices.Sorted(maps.Values(zoneCounts)))
	}
}

// BenchmarkVoterGroups reports the chance that losing 1% of the hosts at once costs some shard its
// quorum, and the spread of the replica counts.
func BenchmarkVoterGroups(b *testing.B) {
	for _, size := range []struct{ hostCount, zoneCount, shardCount int }{{400, 1, 1900}, {400, 25, 1540}, {400, 3, 1540}, {1000, 1, 6400}} {
		for _, isGrouped := range []bool{false, true} {
			b.Run(fmt.Sprintf("hosts=%d/zones=%d/grouped=%t", size.hostCount, size.zoneCount, isGrouped), func(b *testing.B) {
				shards := splitShards(b, size.hostCount, size.zoneCount, size.shardCount, isGrouped)
				settleShards(b, shards, func(*planInput) {})
				model := durability.NewModel(size.hostCount, 2)
				for _, p := range shards {
					model.AddGroup(p.listNodes())
				}
				counts := slices.Sorted(maps.Values(shards[0].replicaCounts))
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(100*model.EstimateLossProbability(size.hostCount/100), "%-loss")
				b.ReportMetric(float64(counts[0]), "min-replicas")
				b.ReportMetric(float64(counts[len(counts)/20]), "p5-replicas")
				b.ReportMetric(float64(counts[len(counts)-1]), "max-replicas")
			})
		}
	}
}
