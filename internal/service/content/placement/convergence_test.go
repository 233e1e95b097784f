package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

const spaceModelBlockSize = 1 << 20

// modelHost has the free bytes of a data directory, and then those of each disk.
type modelHost []int64

// findMount returns the index of the emptiest mount that may hold a blob of content.
func (h modelHost) findMount(content *modelContent) int {
	if content.Size <= spaceModelBlockSize {
		return 0
	}
	return slices.Index(h, slices.Max(h))
}

func (h modelHost) sumFreeBytes() (total int64) {
	for _, freeBytes := range h {
		total += freeBytes
	}
	return total
}

type modelContent struct {
	core.Content
	storedSize int64
	scheme     core.Scheme
	// mounts has the mount of the blob on each holder.
	mounts map[core.NodeID]int
}

func (c *modelContent) getBlobSize() int64 { return c.storedSize / int64(c.scheme.DataCount) }

// spaceModel executes the plans of the real planner and Placer on hosts of random sizes, fill levels and zones.
type spaceModel struct {
	*rpctest.Membership
	t        *testing.T
	random   *rand.Rand
	placer   *Placer
	topology *redundancy.Topology
	hosts    []modelHost
	contents []*modelContent
}

func newSpaceModel(t *testing.T, seed uint64) *spaceModel {
	m := &spaceModel{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	zoneCount := 1 + m.random.IntN(3)
	m.placer, m.Membership = newTestPlacement(3+m.random.IntN(10), func(_ int, member *core.Member) {
		host := make(modelHost, 1+m.random.IntN(3))
		for index := range host {
			capacityBytes := int64(32<<20) << m.random.IntN(5)
			host[index] = m.random.Int64N(capacityBytes) * int64(min(m.random.IntN(4), 1))
			member.CapacityBytes += capacityBytes
		}
		member.Zone, m.hosts = fmt.Sprint(m.random.IntN(zoneCount)), append(m.hosts, host)
	})
	for range 20 {
		m.publishSpace()
		content := &modelContent{Content: core.Content{Size: 200_000 << m.random.IntN(9)}, mounts: map[core.NodeID]int{}}
		content.storedSize = content.Size >> (5 * m.random.IntN(2))
		if m.placeContent(content) {
			m.contents = append(m.contents, content)
		} else {
			require.False(t, content.scheme.IsCoded(), "the planner has chosen a code that cannot be placed")
		}
	}
	m.publishSpace()
	return m
}

// placeContent chooses a scheme as a repair does: by the class, and by the exact size if that code lacks space.
func (m *spaceModel) placeContent(content *modelContent) bool {
	class := redundancy.Class{StoredSize: redundancy.RoundSize(content.storedSize)}
	content.scheme = m.topology.ChooseScheme(class)
	if isPlaced := m.executePlan(content, redundancy.Plan{}); isPlaced || !content.scheme.IsCoded() {
		return isPlaced
	}
	smallest := core.BlobSize{StoredBytes: class.StoredSize, IsSmall: content.Size <= spaceModelBlockSize}
	_, err := m.placer.ChooseNodes(content.scheme, smallest, nil, nil)
	require.NoError(m.t, err, "the planner has chosen a code that fits no content of the class")
	plan := redundancy.Plan{Action: redundancy.Encode, Scheme: content.scheme}
	narrower, exists := m.topology.ChooseNarrowerScheme(class, content.storedSize, plan)
	require.True(m.t, exists, "the planner keeps a code that cannot be placed")
	content.scheme = narrower
	return m.executePlan(content, redundancy.Plan{})
}

func (m *spaceModel) publishSpace() {
	m.UpdateMembers(func(index int, member *core.Member) {
		host := m.hosts[index]
		member.FreeBytes, member.Space = host.sumFreeBytes(), core.Space{}
		if member.FreeBytes > host[0] {
			member.Space = core.Space{DataFreeBytes: host[0], DiskFreeBytes: slices.Max(host[1:])}
		}
	})
	m.topology = redundancy.NewTopology(m.Members, spaceModelBlockSize)
}

// executePlan reports whether the Placer has found the nodes for plan.
func (m *spaceModel) executePlan(content *modelContent, plan redundancy.Plan) bool {
	size := core.BlobSize{StoredBytes: content.storedSize, IsSmall: content.Size <= spaceModelBlockSize}
	added, err := m.placer.ChooseNodes(content.scheme, size, core.ListNodes(plan.Keep), plan.Excluded)
	if err != nil {
		return false
	}
	for _, removed := range core.SubtractLocations(content.ListLocations(), plan.Keep) {
		m.hosts[removed.Node-1][content.mounts[removed.Node]] += content.getBlobSize()
	}
	locations := slices.Clone(plan.Keep)
	for _, node := range added {
		require.True(m.t, m.hasSpace(node, content), "node %s refuses the blob", node)
		content.mounts[node] = m.hosts[node-1].findMount(content)
		m.hosts[node-1][content.mounts[node]] -= content.getBlobSize()
		locations = append(locations, core.Location{Node: node})
	}
	if content.scheme.IsCoded() {
		content.Encoding = &core.Encoding{Scheme: content.scheme, StoredSize: content.storedSize, Fragments: locations}
	} else {
		content.Replicas = locations
	}
	m.publishSpace()
	return true
}

func (m *spaceModel) hasSpace(node core.NodeID, content *modelContent) bool {
	host := m.hosts[node-1]
	return host[host.findMount(content)] >= content.getBlobSize()
}

// repairContent executes steps until none remains or one cannot be placed, and returns their number.
func (m *spaceModel) repairContent(content *modelContent, rebalanced core.NodeID) int {
	for stepCount := 0; ; stepCount++ {
		require.LessOrEqual(m.t, stepCount, content.scheme.CountBlobs(), "the repair does not end")
		probed := redundancy.PredictProbe(m.topology, content.Content)
		probed.StoredSize = content.storedSize
		plan := m.topology.PlanRebalancing(probed, content.scheme, rebalanced)
		if plan.Action == redundancy.None {
			return stepCount
		}
		if !m.executePlan(content, plan) {
			require.False(m.t, plan.IsOptional, "the planner has chosen a move that cannot be placed")
			usable := m.topology.ListNodes(func(member core.Member) bool {
				isHolder := slices.Contains(core.ListNodes(content.ListLocations()), member.ID)
				return member.AcceptsReplicas() && (isHolder || m.hasSpace(member.ID, content))
			})
			require.Less(m.t, len(usable), content.scheme.CountBlobs(), "a valid placement exists")
			return stepCount
		}
	}
}

// runRound has each node move its excess bytes, repairs all content, and returns the number of steps.
func (m *spaceModel) runRound() (stepCount int) {
	for _, content := range m.contents {
		stepCount += m.repairContent(content, 0)
		for _, node := range core.ListNodes(content.ListLocations()) {
			if m.topology.ComputeExcessBytes(m.Members[node-1].CapacityBytes, m.hosts[node-1].sumFreeBytes()) > 0 {
				stepCount += m.repairContent(content, node)
			}
		}
	}
	return stepCount
}

func TestRepairAndRebalancingEndForAnySizesAndZones(t *testing.T) {
	activeRoundCount := 0
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newSpaceModel(t, seed)
			for _, liveness := range []core.Liveness{core.Alive, core.Dead} {
				m.Members[0].Liveness = liveness
				m.publishSpace()
				for roundCount := 0; m.runRound() > 0; roundCount++ {
					require.Less(t, roundCount, 20, "rebalancing does not end")
					activeRoundCount++
				}
			}
		})
	}
	require.Greater(t, activeRoundCount, 100, "most models need moves")
}
