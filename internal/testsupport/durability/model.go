// Package durability estimates how likely simultaneous host failures are to lose data, given the sets of
// hosts that share it.
package durability

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

const sampleCount = 5000

// Model holds groups of equal size, each of which survives the loss of toleratedCount hosts.
type Model struct {
	hostCount, toleratedCount int

	groups       [][]core.NodeID // each sorted
	isKnown      map[string]bool
	groupsByNode map[core.NodeID][][]core.NodeID
}

// NewModel returns a Model without groups.
func NewModel(hostCount, toleratedCount int) *Model {
	return &Model{
		hostCount: hostCount, toleratedCount: toleratedCount,
		isKnown: map[string]bool{}, groupsByNode: map[core.NodeID][][]core.NodeID{},
	}
}

// AddGroup records that nodes share some data.
func (m *Model) AddGroup(nodes []core.NodeID) {
	group := slices.Sorted(slices.Values(nodes))
	key := fmt.Sprintf("%d", group)
	if m.isKnown[key] {
		return
	}
	m.isKnown[key] = true
	m.groups = append(m.groups, group)
	for _, node := range group {
		m.groupsByNode[node] = append(m.groupsByNode[node], group)
	}
}

// CountFatalSets estimates the number of sets of toleratedCount+1 hosts that lie within some group. It
// samples such sets from the groups, and weighs each by the inverse of the number of groups that hold it.
func (m *Model) CountFatalSets() float64 {
	random := rand.New(rand.NewPCG(1, 0))
	var weight float64
	for range sampleCount {
		nodes := slices.Clone(m.groups[random.IntN(len(m.groups))])
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		weight += 1 / float64(m.countSupersets(nodes[:m.toleratedCount+1]))
	}
	setsPerGroup := countSubsets(len(m.groups[0]), m.toleratedCount+1)
	return weight / sampleCount * setsPerGroup * float64(len(m.groups))
}

func (m *Model) countSupersets(nodes []core.NodeID) (count int) {
	for _, group := range m.groupsByNode[nodes[0]] {
		if !slices.ContainsFunc(nodes, func(node core.NodeID) bool { return !slices.Contains(group, node) }) {
			count++
		}
	}
	return count
}

// EstimateLossProbability returns the chance that failedCount random hosts include a fatal set. It
// treats their subsets as independent, which overstates the chance slightly.
func (m *Model) EstimateLossProbability(failedCount int) float64 {
	fatalFraction := m.CountFatalSets() / countSubsets(m.hostCount, m.toleratedCount+1)
	return math.Abs(math.Expm1(-fatalFraction * countSubsets(failedCount, m.toleratedCount+1)))
}

func countSubsets(setSize, subsetSize int) float64 {
	count := 1.0
	for index := range subsetSize {
		count *= float64(setSize-index) / float64(index+1)
	}
	return count
}
