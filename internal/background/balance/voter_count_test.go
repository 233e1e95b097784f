package balance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func parseEvenPlanInput(t *testing.T, text string) *planInput {
	p := parsePlanInput(t, text)
	p.allowsEvenVoters, p.descriptor.IsConfirmed, p.largeClusterHosts = true, true, DefaultLargeClusterHosts
	return p
}

func TestVoterCountFollowsHostsAndZones(t *testing.T) {
	// Each letter is the zone of a host.
	for zones, expected := range map[string]int{
		"aa": 2, "aaa": 3, "aaaa": 4, "aaaaaaa": 4, "aaaaaaaa": 6, "aaaabbbb": 6, "abcd": 4,
		"abc": 3, "aabc": 3, "aabbc": 5, "aabbcc": 6, "aaabbbcc": 6, "aaaabbbc": 5, "aaaaaabc": 6,
	} {
		var nodes []string
		for _, zone := range zones {
			nodes = append(nodes, fmt.Sprintf("zone=%c", zone))
		}
		p := parseEvenPlanInput(t, "voter "+strings.Join(nodes, ","))
		p.applyAllActions(t)
		require.Equal(t, expected, p.descriptor.CountVoters(), zones)
	}
}

func TestPlanActionWithEvenVoters(t *testing.T) {
	for nodes, expected := range map[string]action{
		"voter, voter, voter, spare":                    {addLearner, 4, true},
		"voter, voter, voter, spare full":               {},
		"voter, voter, voter, voter full":               {removeReplica, 4, false},
		"voter, voter, voter, voter dead":               {removeReplica, 4, false},
		"voter, voter, voter, voter dead, spare":        {addLearner, 5, false},
		"voter, voter, voter, voter dead, learner":      {swapVoter, 4, false},
		"voter, voter, voter, voter removed, learner":   {swapVoter, 4, false},
		"voter, voter, voter, voter loaded, learner":    {swapVoter, 4, false},
		"voter, voter, voter, voter, learner loaded":    {removeReplica, 5, false},
		"voter, voter, voter dead, spare, spare loaded": {addLearner, 4, false},
		"voter, voter, voter, voter, voter loaded":      {removeReplica, 5, false},
	} {
		require.Equal(t, expected, parseEvenPlanInput(t, nodes).planAction(), nodes)
	}
}

// An unconfirmed shard needs one more report to restart.
func TestReplacementsKeepTheVotersConfirmed(t *testing.T) {
	p := parseEvenPlanInput(t, "voter, voter, voter, voter, voter dead, voter dead"+strings.Repeat(", spare", 4))
	for p.applyNextAction() {
		require.True(t, p.descriptor.IsConfirmed)
	}
	require.NotContains(t, p.listNodes(), core.NodeID(5))
	require.NotContains(t, p.listNodes(), core.NodeID(6))
}

func TestConversionIsPacedAndWaitsForTheVersion(t *testing.T) {
	p := parseEvenPlanInput(t, "voter, voter, voter, voter, voter, spare, spare, spare")
	require.Greater(t, (&task{}).computeMoveDelay(p, p.planAction(), 1_000_000_000), moveSpacing)
	p.allowsEvenVoters = false
	require.Equal(t, action{}, p.planAction())
}
