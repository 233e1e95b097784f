package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
)

func TestNearlyFullClusterKeepsTheLimitOfItsZones(t *testing.T) {
	p, _ := newTestPlacement(9, func(index int, member *core.Member) {
		member.Zone, member.CapacityBytes, member.FreeBytes = fmt.Sprint(index%3), 1000, 10
	})
	for range 100 {
		nodes, err := p.ChooseNodes(core.Scheme{DataCount: 4, ParityCount: 2}, oneByte, nil, nil)
		require.NoError(t, err)
		zoneCounts := map[string]int{}
		for _, node := range nodes {
			zoneCounts[p.GetMember(node).Zone]++
		}
		require.Equal(t, map[string]int{"0": 2, "1": 2, "2": 2}, zoneCounts)
	}
}

// The status has no low_space from 2% free, and a record of 1.9% is within a step of that.
func TestCoarseRecordsHideNoMisplacedContentInAHealthyCluster(t *testing.T) {
	_, c := newTestPlacement(3, func(index int, member *core.Member) {
		member.Zone, member.CapacityBytes, member.FreeBytes = fmt.Sprint(index/2), 100_000, 1900
	})
	content := core.Content{Size: 1, Replicas: []core.Location{{Node: 1}, {Node: 2}}}
	require.Equal(t, redundancy.Misplaced, redundancy.NewTopology(c.Members, 1).AssessPlacement(content))
}

func TestAnyTwoAttemptsOfAnUploadAreInDifferentZones(t *testing.T) {
	for _, zoneCount := range []int{2, 4, 25} {
		_, c := newTestPlacement(100, func(index int, member *core.Member) { member.Zone = fmt.Sprint(index % zoneCount) })
		for _, self := range c.Members {
			p := New(self.ID, c, peerhealth.NewTracker(self.ID, c, isNeverSilent))
			selectNode := p.NewUploadSelector(oneByte)
			var active []core.NodeID
			var zones []string
			for range 4 {
				node, ok := selectNode(active)
				require.True(t, ok)
				// Without a further zone, the best choice is one that differs from that of the first to succeed.
				occupied := zones
				if len(zones) >= zoneCount {
					occupied = zones[:1]
				}
				require.NotContains(t, occupied, p.GetMember(node).Zone)
				active, zones = append(active, node), append(zones, p.GetMember(node).Zone)
			}
		}
	}
}

// The three replicas of small content are final, and each further set of hosts is another way to lose some.
func TestUploadsOfANodeUseFewSetsOfThreeHosts(t *testing.T) {
	for _, zoneCount := range []int{1, 2, 3, 25} {
		p, _ := newTestPlacement(200, func(index int, member *core.Member) { member.Zone = fmt.Sprint(index % zoneCount) })
		isUsed := map[[3]core.NodeID]bool{}
		for range 500 {
			var nodes [3]core.NodeID
			selectNode := p.NewUploadSelector(oneByte)
			for index := range nodes {
				nodes[index], _ = selectNode(nodes[:index])
			}
			slices.Sort(nodes[:])
			isUsed[nodes] = true
		}
		require.LessOrEqual(t, len(isUsed), 2*replicaRingCount, "%d zones", zoneCount)
	}
}

func TestFragmentsSpreadOverSitesAndTheirZones(t *testing.T) {
	p, _ := newTestPlacement(60, func(index int, member *core.Member) {
		member.Site, member.Zone = fmt.Sprint(index%3), fmt.Sprint(index%4)
	})
	for range 100 {
		nodes, err := p.ChooseNodes(core.Scheme{DataCount: 8, ParityCount: 4}, oneByte, nil, nil)
		require.NoError(t, err)
		isUsed := map[[2]string]bool{}
		for _, node := range nodes {
			isUsed[[2]string{p.GetMember(node).Site, p.GetMember(node).Zone}] = true
		}
		require.Len(t, isUsed, 12)
	}
}
