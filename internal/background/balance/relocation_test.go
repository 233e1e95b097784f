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
)

// splitShard returns the right half of p.
func (p *planInput) splitShard(random *rand.Rand) *planInput {
	child := new(*p)
	child.descriptor.ID = shard.ID(random.Uint64())
	child.addToCounts(1)
	return child
}

// settleShards lets shards take single steps in turn until none is left, and returns the number of added replicas.
func settleShards(t testing.TB, shards []*planInput, checkShard func(*planInput)) (moveCount int) {
	for round, isMoving := 0, true; isMoving; round++ {
		require.Less(t, round, 1000)
		isMoving = false
		for _, p := range shards {
			// The shard finishes its relocation, as the others would see it do.
			for replicaCount := len(p.descriptor.Replicas); p.applyNextAction(); replicaCount = len(p.descriptor.Replicas) {
				isMoving, moveCount = true, moveCount+toInt(len(p.descriptor.Replicas) > replicaCount)
				checkShard(p)
			}
		}
	}
	return moveCount
}

func TestFewVotersMoveWhenAllShardsSplit(t *testing.T) {
	shards, random := splitShards(t, minGroupedHostCount, 8, 300, true), rand.New(rand.NewPCG(2, 0))
	settleShards(t, shards, func(*planInput) {})
	for _, p := range shards {
		shards = append(shards, p.splitShard(random))
	}
	moveCount := settleShards(t, shards, func(*planInput) {})
	require.Less(t, moveCount, len(shards), "fewer than two of the six voters of each right half")
	mean := len(shards) * (largeClusterVoters + 1) / minGroupedHostCount
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(shards[0].replicaCounts))), 2*mean)
}

func TestBusyShardLeavesTheHostsOfAnotherBusyOne(t *testing.T) {
	shards := splitShards(t, minGroupedHostCount, 8, 100, true)
	left := shards[0]
	right := left.splitShard(rand.New(rand.NewPCG(2, 0)))
	right.competingCounts = map[core.NodeID]int{}
	for _, node := range left.listNodes() {
		right.competingCounts[node] = 1
	}
	right.movingCounts = right.competingCounts
	right.applyAllActions(t)
	require.ElementsMatch(t, left.listNodes(), right.listNodes(), "the left half is already moving")

	right.movingCounts = nil
	right.applyAllActions(t)
	for _, node := range right.listNodes() {
		require.NotContains(t, left.listNodes(), node)
	}
}

func TestNoStepOfAMoveCrowdsAZone(t *testing.T) {
	for _, size := range []struct{ hostCount, zoneCount int }{{12, 3}, {130, 3}, {130, 4}, {130, 25}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			shards, random := splitShards(t, size.hostCount, size.zoneCount, 1, true), rand.New(rand.NewPCG(2, 0))
			for range 40 {
				shards = append(shards, shards[0].splitShard(random))
			}
			candidatesByZone := map[string][]core.Member{}
			for _, member := range shards[0].members {
				candidatesByZone[member.Zone] = append(candidatesByZone[member.Zone], member)
			}
			moveCount := settleShards(t, shards, func(p *planInput) {
				var voters []core.Member
				nodesByZone := map[string][]core.NodeID{}
				for _, replica := range p.descriptor.Replicas {
					member := p.members[replica.Node]
					if nodesByZone[member.Zone] = append(nodesByZone[member.Zone], member.ID); !replica.IsLearner {
						voters = append(voters, member)
					}
				}
				require.False(t, hasBetterZone(voters, slices.Collect(maps.Values(candidatesByZone))), "%v", nodesByZone)
				for _, nodes := range nodesByZone {
					require.True(t, p.descriptor.HasQuorumWithout(nodes), "%v", nodesByZone)
				}
			})
			require.Greater(t, moveCount, len(shards))
		})
	}
}

func TestMoveWaitsForABrieflyLaggingVoter(t *testing.T) {
	for nodes, overdue := range map[string]action{
		"voter, voter loaded, voter lagging, voter":   {removeReplica, 3, false},
		"voter, voter loaded, voter lagging, learner": {promoteLearner, 4, false},
	} {
		p := parsePlanInput(t, nodes)
		require.Equal(t, overdue, p.planAction(), nodes)
		p.hasNewLag = true
		require.Equal(t, action{operation: wait}, p.planAction(), nodes)
	}
}

func TestIndexShardsSplitAtDifferentSizes(t *testing.T) {
	var sizes []int64
	for id := range shard.ID(100) {
		sizes = append(sizes, computeSplitRows(&shard.Descriptor{ID: id, Kind: shard.Index}, 1000))
	}
	require.InDelta(t, 760, slices.Min(sizes), 10)
	require.InDelta(t, 990, slices.Max(sizes), 10)
}

func TestShardNearTheBusyRateStaysBusy(t *testing.T) {
	planner, current := resizePlanner{Thresholds: Thresholds{SplitRows: 1000, SplitRate: 400}}, measurement{elapsed: 1e9, splitRate: 400}
	var states []bool
	for _, rate := range []int64{99, 100, 99, 50, 49, 99} {
		current.operationCount += rate
		planner.planResize(current)
		states = append(states, planner.isBusy)
	}
	require.Equal(t, []bool{false, true, true, true, false, false}, states)
}

func TestShardRelocatesOnlyFromAboveTheLoadLimit(t *testing.T) {
	const usualCount = 100
	for count, expected := range map[int]bool{maxLoadPercent: false, maxLoadPercent + 5: true} {
		p := splitShards(t, minGroupedHostCount, 8, 1, true)[0]
		for node := range p.members {
			p.competingCounts[node] = usualCount
		}
		for _, node := range p.listNodes() {
			p.competingCounts[node] = count
		}
		require.Equal(t, expected, p.planAction().operation == addLearner, "%d replicas", count)
	}
}
