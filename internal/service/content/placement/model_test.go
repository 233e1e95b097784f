package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/ring"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/testsupport/durability"
)

const (
	modelFileCount       = 200_000
	modelUtilization     = 0.75
	modelDetectionDelay  = 3 * time.Minute
	modelFailuresPerYear = 0.02
	secondsPerYear       = 365 * 24 * 3600
)

// placementModel is a cluster that stores one terabyte of compressed content per host.
type placementModel struct {
	hostCount int
	scheme    core.Scheme
	// ringCount is 0 for an independent choice of hosts for each file.
	ringCount int
	// isUnequal gives every second host twice the capacity.
	isUnequal bool
}

// BenchmarkPlacementGroups fills clusters by the production code, and reports the modeled time to repair a
// host, the chance of a loss when 1% of the hosts fail at once, and the rate of losses from independent failures.
func BenchmarkPlacementGroups(b *testing.B) {
	for _, hostCount := range []int{400, 1000} {
		for _, counts := range [][2]int{{1, 2}, {4, 2}, {6, 3}, {8, 3}, {16, 4}} {
			scheme := core.Scheme{DataCount: counts[0], ParityCount: counts[1]}
			name := fmt.Sprintf("hosts=%d/%d+%d", hostCount, scheme.DataCount, scheme.ParityCount)
			for _, count := range []int{1, 4, 8, 16, 64, 0} {
				b.Run(fmt.Sprintf("%s/rings=%d", name, count),
					placementModel{hostCount, scheme, count, false}.reportMetrics)
			}
			b.Run(name+"/unequal", placementModel{hostCount, scheme, countRings(scheme), true}.reportMetrics)
		}
	}
}

// placeFiles returns the nodes of each file, and the members with their final free space in blobs.
func (m placementModel) placeFiles(b *testing.B) (files [][]core.NodeID, members []core.Member) {
	width := m.scheme.DataCount + m.scheme.ParityCount
	p, c := newTestPlacement(m.hostCount, func(index int, member *core.Member) {
		member.CapacityBytes = int64(float64(modelFileCount*width/m.hostCount) / modelUtilization)
		if m.isUnequal {
			member.CapacityBytes = member.CapacityBytes * int64(2+2*(index%2)) / 3
		}
		member.FreeBytes = member.CapacityBytes
	})
	for index := range modelFileCount {
		if index%1000 == 0 {
			p.groups = newPlacementGroups(c.Members)
			_, p.groups.changed = c.ListMembers()
			p.groups.rings = ring.NewSet(c.Members, m.ringCount)
			p.groups.countRings = func(core.Scheme) int { return m.ringCount }
		}
		var nodes []core.NodeID
		if m.ringCount == 0 {
			for _, host := range rand.Perm(m.hostCount)[:width] {
				nodes = append(nodes, c.Members[host].ID)
			}
		} else {
			var err error
			nodes, err = p.ChooseNodes(m.scheme, oneByte, nil, nil)
			require.NoError(b, err)
		}
		for _, node := range nodes {
			c.Members[node-1].FreeBytes--
		}
		files = append(files, nodes)
	}
	return files, c.Members
}

// computeRepairSeconds returns the time in which the busiest partner of lost sends its share of the
// repair, if all other hosts of a file share its reads equally.
func (m placementModel) computeRepairSeconds(files [][]core.NodeID, lost core.NodeID) float64 {
	fileBytes := 1e12 * float64(m.hostCount) / modelFileCount
	sentBytes := map[core.NodeID]float64{}
	for _, nodes := range files {
		if slices.Contains(nodes, lost) {
			for _, node := range nodes {
				sentBytes[node] += fileBytes / float64(len(nodes)-1)
			}
		}
	}
	delete(sentBytes, lost)
	return slices.Max(slices.Collect(maps.Values(sentBytes))) / pacing.RepairFloor
}

func (m placementModel) reportMetrics(b *testing.B) {
	const sampledHostCount = 20
	files, members := m.placeFiles(b)
	model := durability.NewModel(m.hostCount, m.scheme.ParityCount)
	for _, nodes := range files {
		model.AddGroup(nodes)
	}
	var repairSeconds, maxUtilization float64
	for _, member := range members[:sampledHostCount] {
		repairSeconds += m.computeRepairSeconds(files, member.ID) / sampledHostCount
	}
	for _, member := range members {
		maxUtilization = max(maxUtilization, getUtilization(&member))
	}
	// A fatal set is lost when one of its hosts fails while all the others await their repair.
	startDelay := modelDetectionDelay + pacing.RepairPolicy.GetMaxAge()
	downFraction := modelFailuresPerYear * (startDelay.Seconds() + repairSeconds) / secondsPerYear
	parityCount := float64(m.scheme.ParityCount)
	lossesPerSet := (parityCount + 1) * modelFailuresPerYear * math.Pow(downFraction, parityCount)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(repairSeconds/time.Minute.Seconds(), "repair-minutes")
	b.ReportMetric(100*model.EstimateLossProbability(m.hostCount/100), "%-loss")
	b.ReportMetric(math.Log10(model.CountFatalSets()*lossesPerSet), "log10-losses/year")
	b.ReportMetric(100*maxUtilization, "%-fullest")
}
