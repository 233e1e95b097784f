package balance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestNoPromotionGivesAHostTwoVoters(t *testing.T) {
	for nodes, expected := range map[string]action{
		"voter, voter, voter draining, learner host=3":             {swapVoter, 3, false},
		"voter, voter, voter, learner host=3":                      {swapVoter, 3, false},
		"voter, voter draining, learner host=2":                    {swapVoter, 2, false},
		"voter, voter lagging, voter draining, learner host=3":     {swapVoter, 3, false},
		"voter draining, voter leading, voter, learner host=1":     {swapVoter, 1, false},
		"voter, voter, voter removed, learner host=3":              {removeReplica, 3, false},
		"voter, learner host=1":                                    {removeReplica, 2, false},
		"voter, voter, voter draining, spare host=3, spare loaded": {addLearner, 5, false},
	} {
		require.Equal(t, expected, parsePlanInput(t, nodes).planAction(), nodes)
	}
}

func TestMoveWithinAHostToleratesEveryCrash(t *testing.T) {
	for nodes, drained := range map[string]core.NodeID{
		"voter, voter, voter draining, spare host=3": 3,
		"voter draining, voter, voter, spare host=1": 1,
	} {
		p := parsePlanInput(t, nodes)
		for stepCount := 0; p.applyNextAction(); stepCount++ {
			require.Less(t, stepCount, 10, nodes)
			nodesByHost := map[string][]core.NodeID{}
			for id, member := range p.members {
				nodesByHost[member.Host] = append(nodesByHost[member.Host], id)
			}
			for host, crashed := range nodesByHost {
				require.True(t, p.descriptor.HasQuorumWithout(crashed), "host %s of %+v", host, p.descriptor)
			}
			_, isLeaderMember := p.descriptor.FindReplica(p.leader)
			require.True(t, isLeaderMember, nodes)
		}
		_, isMember := p.descriptor.FindReplica(drained)
		require.False(t, isMember, nodes)
		require.Equal(t, 3, p.descriptor.CountVoters(), nodes)
	}
}
