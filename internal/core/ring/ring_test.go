package ring_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/ring"
)

// newMembers returns nodesPerHost nodes on each host. The hosts alternate between three zones.
func newMembers(hostCount, nodesPerHost int) (members []core.Member) {
	for index := range hostCount * nodesPerHost {
		host := index % hostCount
		members = append(members, core.Member{
			ID: core.NodeID(index + 1), Host: fmt.Sprint(host), Zone: fmt.Sprint(host % 3), Role: core.Active,
		})
	}
	return members
}

func preferAll(*core.Member) ring.Eligibility { return ring.Preferred }

func listGroup(members []core.Member, first core.NodeID, constraints ring.Constraints) (group []core.NodeID) {
	for _, member := range ring.NewSet(members, 1).FillGroup(ring.GetStart(0, first), nil, constraints) {
		group = append(group, member.ID)
	}
	return group
}

func TestGroupsSpanHostsAndZones(t *testing.T) {
	members := newMembers(12, 2)
	for _, first := range members {
		hosts, zoneCounts := map[string]bool{}, map[string]int{}
		for _, id := range listGroup(members, first.ID, ring.Constraints{Size: 6, GetEligibility: preferAll}) {
			hosts[members[id-1].Host] = true
			zoneCounts[members[id-1].Zone]++
		}
		require.Len(t, hosts, 6)
		require.Equal(t, map[string]int{"0": 2, "1": 2, "2": 2}, zoneCounts)
	}
}

func TestFallbackNodesOnlyCompleteAGroup(t *testing.T) {
	eligibilities := map[core.NodeID]ring.Eligibility{3: ring.Fallback, 4: ring.Excluded}
	getEligibility := func(member *core.Member) ring.Eligibility { return eligibilities[member.ID] }
	for size, expected := range map[int][]core.NodeID{2: {1, 2}, 3: {1, 2, 3}, 4: {1, 2, 3}} {
		constraints := ring.Constraints{Size: size, GetEligibility: getEligibility}
		require.ElementsMatch(t, expected, listGroup(newMembers(4, 1), 3, constraints))
	}
}

func TestJoinReplacesAtMostOneNodeOfAGroup(t *testing.T) {
	members, constraints := newMembers(21, 1), ring.Constraints{Size: 6, GetEligibility: preferAll}
	changedCount := 0
	for _, first := range members[:20] {
		before := listGroup(members[:20], first.ID, constraints)
		wasInGroup := func(id core.NodeID) bool { return slices.Contains(before, id) }
		if added := slices.DeleteFunc(listGroup(members, first.ID, constraints), wasInGroup); len(added) > 0 {
			require.Equal(t, []core.NodeID{21}, added)
			changedCount++
		}
	}
	require.Positive(t, changedCount)
}

func TestSurvivorsFindTheirGroup(t *testing.T) {
	set, constraints := ring.NewSet(newMembers(30, 1), 4), ring.Constraints{Size: 6, GetEligibility: preferAll}
	for range 100 {
		survivors := set.FillGroup(set.FindStart(nil, constraints), nil, constraints)[1:]
		require.Subset(t, set.FillGroup(set.FindStart(survivors, constraints), nil, constraints), survivors)
	}
}
