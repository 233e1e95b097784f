package balance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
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

func TestMoveWithinAHostToleratesEveryCrash(t *testing.T) {
	var violation error
	for p := parsePlanInput(t, "voter, voter, voter draining, spare host=3"); p.applyNextAction(); {
		var hosts []string
		for _, replica := range p.descriptor.Replicas {
			if !replica.IsLearner {
				hosts = append(hosts, p.members[replica.Node].Host)
			}
		}
		if redundancy.CountFatalFailures(hosts, len(hosts)/2+1) == 1 {
			violation = fmt.Errorf("the crash of one host takes the quorum of the voters on the hosts %q", hosts)
		}
	}
	knownbug.Expect(t, violation)
}
