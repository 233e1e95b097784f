package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

var oneByte = core.BlobSize{StoredBytes: 1}

func TestPlacement(t *testing.T) {
	c := rpctest.NewMembership(1000)
	c.UpdateMembers(func(index int, member *core.Member) {
		member.Zone, member.CapacityBytes, member.FreeBytes = fmt.Sprint(index%3), 100, 10
	})
	p := New(1, c, peerhealth.NewTracker(1, c, isNeverSilent))
	selectMember := func() core.Member {
		node, ok := p.NewWriteSelector(oneByte, nil, []core.Location{{Node: 1}})(nil)
		require.True(t, ok)
		return p.GetMember(node)
	}
	// Half of the copyset has nine times the free space of the other half.
	copyset := p.getCopyset(p.GetMember(1))
	c.UpdateMembers(func(_ int, member *core.Member) {
		if slices.IndexFunc(copyset, func(partner *core.Member) bool { return partner.ID == member.ID })%2 == 0 {
			member.FreeBytes = 90
		}
	})
	chosen, countByFreeBytes := map[core.NodeID]bool{}, map[int64]int{}
	for range 20000 {
		member := selectMember()
		require.NotEqual(t, "0", member.Zone)
		chosen[member.ID] = true
		countByFreeBytes[member.FreeBytes]++
	}
	require.Len(t, chosen, replicaRingCount)
	require.Greater(t, countByFreeBytes[90], 2*countByFreeBytes[10])

	c.UpdateMembers(func(_ int, member *core.Member) {
		if chosen[member.ID] {
			member.FreeBytes = 0
		}
	})
	require.NotContains(t, chosen, selectMember().ID, "a full copyset overflows")
	_, ok := p.NewWriteSelector(oneByte, nil, []core.Location{{Node: 5000}})(nil)
	require.False(t, ok, "the host of a kept replica is unknown")
}

func newTestPlacement(nodeCount int, update func(index int, member *core.Member)) (*Placer, *rpctest.Membership) {
	c := rpctest.NewMembership(nodeCount)
	c.UpdateMembers(update)
	return New(1, c, peerhealth.NewTracker(1, c, isNeverSilent)), c
}

func TestGroupsSpreadOverHostsAndZones(t *testing.T) {
	const nodeCount = 120
	p, _ := newTestPlacement(nodeCount, func(index int, member *core.Member) {
		member.Host, member.Zone = fmt.Sprint(index/2), fmt.Sprint(min(index/2%6, 2)) // zone 2 has 40 of 60 hosts
	})
	groups := map[string]bool{}
	for range 5000 {
		nodes, err := p.ChooseNodes(core.Scheme{DataCount: 8, ParityCount: 4}, oneByte, nil, nil)
		require.NoError(t, err)
		hosts, zoneCounts := map[string]bool{}, map[string]int{}
		for _, node := range nodes {
			hosts[p.GetMember(node).Host] = true
			zoneCounts[p.GetMember(node).Zone]++
		}
		require.Len(t, hosts, 12)
		require.Equal(t, map[string]int{"0": 4, "1": 4, "2": 4}, zoneCounts)
		groups[fmt.Sprint(nodes)] = true
	}
	require.LessOrEqual(t, len(groups), nodeCount*maxRingCount)
}

func TestReplacementYieldsAGroupOfTheRemainingHosts(t *testing.T) {
	scheme := core.Scheme{DataCount: 4, ParityCount: 2}
	p, _ := newTestPlacement(50, func(int, *core.Member) {})
	chooseGroup := func(keep, exclude []core.NodeID) []core.NodeID {
		added, err := p.ChooseNodes(scheme, oneByte, keep, exclude)
		require.NoError(t, err)
		return slices.Sorted(slices.Values(slices.Concat(keep, added)))
	}
	lost, remainingGroups := []core.NodeID{1}, map[string]bool{}
	for range 20000 {
		remainingGroups[fmt.Sprint(chooseGroup(nil, lost))] = true
	}
	for repairCount := 0; repairCount < 100; {
		if group := chooseGroup(nil, nil); group[0] == lost[0] {
			require.True(t, remainingGroups[fmt.Sprint(chooseGroup(group[1:], lost))], "repair of %v", group)
			repairCount++
		}
	}
}

func TestGroupsAvoidFullHosts(t *testing.T) {
	p, _ := newTestPlacement(7, func(index int, member *core.Member) {
		member.CapacityBytes, member.FreeBytes = 100, []int64{0, 20, 60}[min(index, 2)]
	})
	nodes, err := p.ChooseNodes(core.Scheme{DataCount: 3, ParityCount: 2}, oneByte, nil, nil)
	require.NoError(t, err)
	require.ElementsMatch(t, []core.NodeID{3, 4, 5, 6, 7}, nodes)
	nodes, err = p.ChooseNodes(core.Scheme{DataCount: 4, ParityCount: 2}, oneByte, nil, nil)
	require.NoError(t, err)
	require.ElementsMatch(t, []core.NodeID{2, 3, 4, 5, 6, 7}, nodes)
	_, err = p.ChooseNodes(core.Scheme{DataCount: 5, ParityCount: 2}, oneByte, nil, nil)
	require.ErrorIs(t, err, core.ErrNoSpace)
}

func TestOnlyHostOfAZoneGetsItsShareOfFragments(t *testing.T) {
	const nodeCount, fileCount = 100, 2000
	p, _ := newTestPlacement(nodeCount, func(index int, member *core.Member) { member.Zone = fmt.Sprint(index == 0) })
	scheme, fragmentCount := core.Scheme{DataCount: 16, ParityCount: 4}, 0
	for range fileCount {
		nodes, err := p.ChooseNodes(scheme, oneByte, nil, nil)
		require.NoError(t, err)
		fragmentCount += countTrue(slices.Contains(nodes, 1))
	}
	require.InEpsilon(t, fileCount*scheme.CountBlobs()/nodeCount, fragmentCount, 0.3)
}

func isNeverSilent(core.NodeID) bool { return false }
