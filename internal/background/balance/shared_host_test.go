package balance

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoPromotionGivesAHostTwoVoters(t *testing.T) {
	for nodes, expected := range map[string]action{
		"voter, voter, voter draining, learner host=3":             {removeReplica, 3, false},
		"voter, voter, voter, learner host=3":                      {removeReplica, 3, false},
		"voter, voter draining, learner host=2":                    {removeReplica, 2, false},
		"voter, voter lagging, voter draining, learner host=3":     {operation: wait},
		"voter draining, voter leading, voter, learner host=1":     {transferLeadership, 3, false},
		"voter, learner host=1":                                    {removeReplica, 2, false},
		"voter, voter, voter draining, spare host=3, spare loaded": {addLearner, 5, false},
	} {
		require.Equal(t, expected, parsePlanInput(t, nodes).planAction(), nodes)
	}
}
