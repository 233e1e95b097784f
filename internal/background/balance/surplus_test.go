package balance

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestOnlyTheSurplusOfACrowdedNodeMovesAtOnce(t *testing.T) {
	listSurplus := func(counts ...int) []shard.ID {
		var members []core.Member
		shardIDs := map[core.NodeID][]shard.ID{}
		for index, count := range counts {
			node := core.NodeID(index + 1)
			members = append(members, core.Member{ID: node, Zone: []string{"a", "b"}[index/4]})
			for id := count; id > 0; id-- {
				shardIDs[node] = append(shardIDs[node], shard.ID(1000*index+id))
			}
		}
		return slices.Sorted(maps.Keys(findSurplusShards(members, shardIDs)))
	}
	require.Empty(t, listSurplus(1, 0, 0, 0))
	require.Equal(t, []shard.ID{1}, listSurplus(2, 0, 0, 0))
	require.Empty(t, listSurplus(11, 7, 7, 7))
	require.Equal(t, []shard.ID{1, 2, 3}, listSurplus(12, 7, 7, 7))
	require.Empty(t, listSurplus(2, 2, 2, 2, 20), "a small zone has as many voters as a large one")
	require.Len(t, listSurplus(400, 0, 0, 0), maxSurplusCount)
}

func TestFullestVoterMovesAlthoughEachZoneHasOne(t *testing.T) {
	for id := range shard.ID(20) {
		p := parsePlanInput(t, "voter zone=a, voter zone=b, voter zone=c loaded loaded loaded, spare zone=a, spare zone=b, spare zone=c")
		p.descriptor.ID = id
		require.Equal(t, action{addLearner, 6, true}, p.planAction(), "shard %d", id)
	}
}

func TestNewBusyShardLeavesItsLeaderBeforeItsVotersMove(t *testing.T) {
	p := parsePlanInput(t, "voter leading loaded, voter leading loaded, voter loaded, spare")
	require.Equal(t, action{addLearner, 4, true}, p.planAction())
	p.isNewAndBusy = true
	require.Equal(t, action{transferLeadership, 3, false}, p.planAction())
}

func TestSurplusShardMovesPastALaggingMinority(t *testing.T) {
	for nodes, expected := range map[string]action{
		"voter, voter loaded, voter lagging, spare":         {addLearner, 4, true},
		"voter, voter loaded, voter lagging, learner":       {promoteLearner, 4, false},
		"voter, voter loaded, voter lagging, voter":         {removeReplica, 2, false},
		"voter, voter loaded lagging, voter lagging, spare": {operation: wait},
		"voter, voter loaded, voter lagging, voter lagging": {operation: wait},
	} {
		p := parsePlanInput(t, nodes)
		p.hasNewLag = true
		require.Equal(t, action{operation: wait}, p.planAction(), nodes)
		p.isSurplus = true
		require.Equal(t, expected, p.planAction(), nodes)
	}
}
