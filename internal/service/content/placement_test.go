package content

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestPlacement(t *testing.T) {
	c := &testCluster{members: generateMembers(1000), changed: make(chan struct{})}
	c.updateMembers(func(index int, member *core.Member) {
		member.Zone, member.CapacityBytes, member.FreeBytes = fmt.Sprint(index%3), 100, int64(10+index%2*80)
	})
	p := &placement{self: 1, members: c, peers: &peerTable{}}
	selectMember := func() core.Member {
		node, ok := p.newWriteSelector(1, nil, []core.Location{{Node: 1}})(nil)
		require.True(t, ok)
		return p.getMember(node)
	}
	chosen, countByFreeBytes := map[core.NodeID]bool{}, map[int64]int{}
	for range 20000 {
		member := selectMember()
		require.NotEqual(t, "0", member.Zone)
		chosen[member.ID] = true
		countByFreeBytes[member.FreeBytes]++
	}
	require.Len(t, chosen, copysetWidth)
	require.Greater(t, countByFreeBytes[90], 2*countByFreeBytes[10])

	c.updateMembers(func(_ int, member *core.Member) {
		if chosen[member.ID] {
			member.FreeBytes = 0
		}
	})
	require.NotContains(t, chosen, selectMember().ID, "a full copyset overflows")
	_, ok := p.newWriteSelector(1, nil, []core.Location{{Node: 5000}})(nil)
	require.False(t, ok, "the host of a kept replica is unknown")
}

// BenchmarkCopysetWidth fills 400 hosts of 9 TB in three zones by their copysets, and fails each
// host in turn. Every partner then sends the bytes that it shared with that host, and loses the
// remainder if it fails first. Failures are independent.
func BenchmarkCopysetWidth(b *testing.B) {
	const (
		hostCount            = 400
		hostBytes            = 9e12
		sourceBytesPerSecond = 100e6
		detectionSeconds     = 180
		failuresPerHostYear  = 0.02
		failuresPerSecond    = failuresPerHostYear / (365 * 24 * 3600)
	)
	members, random := generateMembers(hostCount), rand.New(rand.NewPCG(1, 1))
	indexes := map[core.NodeID]int{}
	for index := range members {
		members[index].ID, members[index].Zone = core.NodeID(random.Uint64()), fmt.Sprint(index%3)
		indexes[members[index].ID] = index
	}
	for _, width := range []int{4, 16, 64, 128, 192, 256, hostCount} {
		b.Run(fmt.Sprint(width), func(b *testing.B) {
			var sharedBytes [hostCount][hostCount]float64
			for index, member := range members {
				copyset := computeCopyset(member, members, width)
				for _, partner := range copyset {
					sharedBytes[index][indexes[partner.ID]] += hostBytes / 2 / float64(len(copyset))
					sharedBytes[indexes[partner.ID]][index] += hostBytes / 2 / float64(len(copyset))
				}
			}
			var repairSeconds, pairCount, lossesPerYear, lostBytesPerYear float64
			for _, shares := range sharedBytes {
				repairSeconds += slices.Max(shares[:]) / sourceBytesPerSecond / hostCount
				for _, share := range slices.DeleteFunc(shares[:], func(share float64) bool { return share == 0 }) {
					copySeconds := share / sourceBytesPerSecond
					pairCount++
					lossesPerYear -= failuresPerHostYear * math.Expm1(-failuresPerSecond*(detectionSeconds+copySeconds))
					lostBytesPerYear += failuresPerHostYear * failuresPerSecond * share * (detectionSeconds + copySeconds/2)
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(repairSeconds/time.Minute.Seconds(), "repair-minutes")
			b.ReportMetric(1/lossesPerYear, "years/loss")
			b.ReportMetric(lostBytesPerYear/1e6, "lost-MB/year")
			b.ReportMetric(100*pairCount/hostCount/(hostCount-1), "%-pairs-sharing")
		})
	}
}
