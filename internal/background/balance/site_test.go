package balance

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// The voters begin on the first hosts, which fill one zone after another. All sites use the same names for their zones.
func TestVotersSpreadOverSitesAndTheirZones(t *testing.T) {
	for _, test := range []struct{ siteCount, zoneCount, hostsPerZone, maxPerSite int }{
		{3, 2, 2, 2}, {3, 4, 6, 2}, {2, 3, 6, 3}, {4, 2, 3, 2}, {3, 3, 16, 2},
	} {
		var nodes []string
		for index := range test.siteCount * test.zoneCount * test.hostsPerZone {
			zone := index / test.hostsPerZone
			role := map[bool]string{true: "voter", false: "spare"}[index < 6]
			nodes = append(nodes, fmt.Sprintf("%s site=%d zone=%d", role, zone%test.siteCount, zone/test.siteCount))
		}
		p := parseEvenPlanInput(t, strings.Join(nodes, ","))
		members := slices.SortedFunc(maps.Values(p.members), func(a, b core.Member) int { return int(a.ID) - int(b.ID) })
		p.rings = newVoterRings(members)
		p.applyAllActions(t)
		var voters []core.Member
		for _, node := range p.listNodes() {
			voters = append(voters, p.members[node])
		}
		require.Len(t, voters, 6)
		for _, voter := range voters {
			require.LessOrEqual(t, countSameDomain(voters, voter), test.maxPerSite, "%+v", test)
			require.Equal(t, 1, countSameZone(voters, voter), "%+v", test)
		}
	}
}

// countVotersBySite applies all actions to the nodes of text, of which the dead ones may return.
func countVotersBySite(t *testing.T, text string) map[string]int {
	p := parseEvenPlanInput(t, text)
	for id, member := range p.members {
		member.Address = member.Host // A dead member without an address is displaced, and cannot return.
		p.members[id] = member
	}
	p.applyAllActions(t)
	voterCounts := map[string]int{}
	for _, node := range p.listNodes() {
		voterCounts[p.members[node].Site]++
	}
	return voterCounts
}

// A shard has five voters if the hosts of the absent site were not all declared dead at once.
func TestShardBesideADeadSiteGrowsToSixVotersWithoutASiteMajority(t *testing.T) {
	require.Equal(t, map[string]int{"a": 3, "b": 2, "c": 1}, countVotersBySite(t,
		"voter site=a,voter site=a,spare site=a,spare site=a,voter site=b,voter site=b,"+
			"voter dead site=c,spare dead site=c,spare dead site=c"))
}

// The target is five voters while one host of the absent site is only suspect.
func TestSuspectVoterStaysIfItsRemovalGivesASiteAMajority(t *testing.T) {
	require.Equal(t, map[string]int{"a": 3, "b": 2, "c": 1}, countVotersBySite(t,
		"voter site=a,voter site=a,voter site=a,spare site=a,voter site=b,voter site=b,"+
			"voter suspect site=c,spare dead site=c,spare dead site=c"))
}
