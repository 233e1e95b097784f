package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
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
