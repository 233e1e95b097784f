package redundancy

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

const blockSize = 1 << 20

// listMembers returns one node for each host, with the given number of hosts in each zone. IDs start at 1.
func listMembers(zoneSizes ...int) (members []core.Member) {
	for zone, hostCount := range zoneSizes {
		for range hostCount {
			id := len(members) + 1
			members = append(members, core.Member{ID: core.NodeID(id), Host: fmt.Sprint(id), Zone: fmt.Sprint(zone)})
		}
	}
	return members
}

func listLocations(nodes ...core.NodeID) (locations []core.Location) {
	for _, node := range nodes {
		locations = append(locations, core.Location{Node: node})
	}
	return locations
}

func newCode(dataCount, parityCount int) core.Scheme {
	return core.Scheme{DataCount: dataCount, ParityCount: parityCount}
}

func confirmAll(core.Location) core.Presence { return core.Present }

func TestChooseScheme(t *testing.T) {
	killFirst := func(count int, members []core.Member) []core.Member {
		for index := range count {
			members[index].Liveness = core.Dead
		}
		return members
	}
	large := Class{StoredSize: 32 << 20}
	coded := Class{StoredSize: 32 << 20, Scheme: newCode(4, 2)}
	for name, test := range map[string]struct {
		members  []core.Member
		class    Class
		expected string
	}{
		"7 hosts":           {listMembers(7), large, "replicas(2)"},
		"shared on 3 hosts": {listMembers(3), Class{IsShared: true}, "replicas(3)"},
		"shared on 2 hosts": {listMembers(2), Class{IsShared: true}, "replicas(2)"},
		"8 hosts":           {listMembers(8), large, "rs(4,2)"},
		"21 hosts":          {listMembers(21), large, "rs(12,4)"},
		"22 hosts":          {listMembers(22), large, "rs(16,4)"},
		"small":             {listMembers(24), Class{StoredSize: 4 << 10}, "replicas(3)"},
		"four small fragments": {
			listMembers(24), Class{StoredSize: 4 * blockSize / minFragmentsPerBlock}, "rs(4,2)",
		},
		"released":                 {listMembers(24), Class{StoredSize: 32 << 20, IsReleased: true}, "replicas(3)"},
		"two zones":                {listMembers(12, 12), large, "rs(4,4)"},
		"three zones":              {listMembers(8, 8, 8), large, "rs(8,4)"},
		"three zones of 8 hosts":   {listMembers(3, 3, 2), large, "rs(4,2)"},
		"one of three zones dead":  {killFirst(8, listMembers(8, 8, 8)), large, "rs(4,4)"},
		"third zone is too small":  {listMembers(100, 100, 4), large, "rs(4,4)"},
		"second zone fits no code": {listMembers(7, 1), large, "replicas(3)"},
		"one host in a wrong zone": {listMembers(400, 1), large, "rs(16,4)"},
		"2 of 8 hosts dead":        {killFirst(2, listMembers(8)), coded, "rs(4,2)"},
		"small, 2 of 8 hosts dead": {killFirst(2, listMembers(8)), Class{}, "replicas(3)"},
		"3 of 8 hosts dead":        {killFirst(3, listMembers(8)), coded, "rs(3,2)"},
		"shrunk to 6 hosts":        {listMembers(6), coded, "rs(4,2)"},
		"shrunk to 5 hosts":        {listMembers(5), coded, "replicas(2)"},
		"grown to 13 hosts":        {listMembers(13), coded, "rs(8,3)"},
	} {
		require.Equal(t, test.expected, NewTopology(test.members, blockSize).ChooseScheme(test.class).String(), name)
	}
}

func TestDisksGetNarrowCodesForShortContent(t *testing.T) {
	members := listMembers(24)
	chooseScheme := func(size int64, listed core.Scheme) core.Scheme {
		return NewTopology(members, blockSize).ChooseScheme(Class{StoredSize: RoundSize(size), Scheme: listed})
	}
	replicas := core.NewReplicaScheme(2)
	for index := range 11 {
		members[index].HasDisks = true
	}
	require.Equal(t, newCode(16, 4), chooseScheme(5e6, replicas), "most hosts have no disks")
	members[11].HasDisks = true
	for size, expected := range map[int64]core.Scheme{
		128 << 10: newCode(2, 2),
		900 << 10: newCode(4, 2),
		5e6:       newCode(4, 2),
		6<<20 - 1: newCode(4, 2),
		6 << 20:   newCode(6, 3),
		8 << 20:   newCode(8, 3),
		12 << 20:  newCode(12, 4),
		16 << 20:  newCode(16, 4),
	} {
		require.Equal(t, expected, chooseScheme(size, replicas), "%d bytes", size)
		require.Equal(t, expected, chooseScheme(size, expected), "%d bytes are not encoded again", size)
	}
	require.Equal(t, newCode(16, 4), chooseScheme(5e6, newCode(16, 4)), "older content keeps its code")
}

func TestFullHostsBlockNoRepair(t *testing.T) {
	members := listMembers(12)
	coded := Class{StoredSize: 32 << 20, Scheme: newCode(4, 2)}
	saved := Class{StoredSize: 32 << 20, Scheme: core.NewReplicaScheme(2)}
	grown := NewTopology(members, blockSize)
	require.Equal(t, newCode(6, 3), grown.ChooseScheme(coded))
	require.Equal(t, coded.Scheme, grown.ChooseRepairScheme(coded))
	require.Equal(t, saved.Scheme, grown.ChooseRepairScheme(saved))

	for index := range 8 {
		members[index].CapacityBytes = 1 << 40
	}
	full := NewTopology(members, blockSize)
	require.Equal(t, coded.Scheme, full.ChooseScheme(coded))
	require.Equal(t, newCode(2, 2), full.ChooseScheme(saved))
}

func TestRoundingKeepsEveryThreshold(t *testing.T) {
	for _, code := range codes {
		threshold := int64(code.DataCount * blockSize / minFragmentsPerBlock)
		require.Equal(t, threshold, RoundSize(threshold), code)
	}
}

// TestToleranceMatchesEveryFailureSet compares the count with a search through all sets of failed hosts.
func TestToleranceMatchesEveryFailureSet(t *testing.T) {
	const hostCount = 6
	random := rand.New(rand.NewPCG(1, 1))
	topology := NewTopology(listMembers(hostCount), blockSize)
	drawLocations := func(count int) (locations []core.Location) {
		for range count {
			locations = append(locations, core.Location{Node: core.NodeID(1 + random.IntN(hostCount))})
		}
		return locations
	}
	for range 2000 {
		content := core.Content{Replicas: drawLocations(random.IntN(4))}
		if code := newCode(1+random.IntN(4), 2); code.IsCoded() {
			content.Encoding = &core.Encoding{Scheme: code, Fragments: drawLocations(code.CountBlobs())}
		}
		expected := hostCount
		for failed := range uint(1 << hostCount) {
			probed := NewProbeResult(content, func(location core.Location) core.Presence {
				return [...]core.Presence{core.Present, core.Missing}[failed>>(location.Node-1)&1]
			})
			if probed.CombinePresence() == core.Missing {
				expected = min(expected, bits.OnesCount(failed)-1)
			}
		}
		require.Equal(t, expected, NewProbeResult(content, confirmAll).CountToleratedFailures(topology),
			content.ListLocations())
	}
}

func TestSilentHostsAreNotLost(t *testing.T) {
	content := core.Content{Encoding: &core.Encoding{Scheme: newCode(2, 1), Fragments: listLocations(1, 2, 3)}}
	for _, answer := range []core.Presence{core.Present, core.Unknown, core.Missing} {
		require.Equal(t, answer,
			ProbeResult{Content: content, Presence: []core.Presence{core.Present, core.Missing, answer}}.CombinePresence())
	}
}

func TestBlobOnARemovedNodeDoesNotCount(t *testing.T) {
	members := listMembers(3)
	members[0].Role, members[1].Role = core.Draining, core.Removed
	topology := NewTopology(members, blockSize)
	require.False(t, NewProbeResult(core.Content{Replicas: listLocations(1, 2)}, confirmAll).IsDurable(topology))
	require.True(t, NewProbeResult(core.Content{Replicas: listLocations(1, 3)}, confirmAll).IsDurable(topology))
}

func TestBlobOnADeadNodeCanBeMisplaced(t *testing.T) {
	members := listMembers(3, 1)
	members[1].Liveness, members[2].Role = core.Dead, core.Removed
	topology := NewTopology(members, blockSize)
	require.Equal(t, Misplaced, topology.AssessPlacement(core.Content{Replicas: listLocations(1, 2)}))
	require.Equal(t, Spread, topology.AssessPlacement(core.Content{Replicas: listLocations(1, 3)}))
}

func formatPlan(plan Plan) string {
	var kept []core.NodeID
	for _, location := range plan.Keep {
		kept = append(kept, location.Node)
	}
	return fmt.Sprintf("%s keep=%d excluded=%d", plan.Action, kept, plan.Excluded)
}

func TestPlanReplicas(t *testing.T) {
	members := append(listMembers(2, 1), core.Member{ID: 4, Host: "4", Role: core.Draining},
		core.Member{ID: 5, Host: "1", Zone: "0"})
	mixed := []core.Member{members[0], members[1], {ID: 3, Host: "1", Zone: "1"}}
	full := []core.Member{members[0], members[1], {ID: 3, Host: "3", Zone: "1", CapacityBytes: 1000, FreeBytes: 10}}
	for name, test := range map[string]struct {
		members      []core.Member
		replicaCount int
		present      []core.Location
		evacuated    core.NodeID
		expected     string
	}{
		"complete":              {members, 2, listLocations(1, 3), 0, "none keep=[1 3] excluded=[]"},
		"one zone of two":       {members, 2, listLocations(1, 2), 0, "copy keep=[1] excluded=[1 2 5]"},
		"zones on one host":     {mixed, 2, listLocations(1, 2), 0, "copy keep=[2] excluded=[1 2]"},
		"other zone is full":    {full, 2, listLocations(1, 2), 0, "none keep=[1 2] excluded=[]"},
		"last node of a zone":   {members, 2, listLocations(1, 3), 3, "none keep=[1 3] excluded=[]"},
		"third replica":         {members, 3, listLocations(1, 2), 0, "copy keep=[1 2] excluded=[]"},
		"surplus in one zone":   {members, 2, listLocations(1, 2, 3), 0, "trim keep=[1 3] excluded=[]"},
		"draining node":         {members, 2, listLocations(4, 2), 0, "copy keep=[2] excluded=[4]"},
		"evacuated node":        {members, 2, listLocations(1, 2), 1, "copy keep=[2] excluded=[1]"},
		"no node to move to":    {members[:2], 2, listLocations(1, 2), 1, "none keep=[1 2] excluded=[]"},
		"two nodes on one host": {members, 2, listLocations(1, 5), 0, "copy keep=[1] excluded=[5]"},
	} {
		probed := NewProbeResult(core.Content{Replicas: test.present}, confirmAll)
		topology, scheme := NewTopology(test.members, blockSize), core.NewReplicaScheme(test.replicaCount)
		require.Equal(t, test.expected, formatPlan(topology.PlanRebalancing(probed, scheme, test.evacuated)), name)
		if name == "last node of a zone" { // Only rebalancing keeps a blob for the sake of its zone.
			test.expected = "copy keep=[1] excluded=[3]"
		}
		require.Equal(t, test.expected, formatPlan(topology.PlanStep(probed, scheme, test.evacuated)), name)
	}
}

func TestPlanFragments(t *testing.T) {
	members := listMembers(10)
	members[3].Liveness, members[8].Role, members[9].Host = core.Suspect, core.Draining, "1"
	topology, code := NewTopology(members, blockSize), newCode(2, 2)
	presences := map[rune]core.Presence{'+': core.Present, '?': core.Unknown, '-': core.Missing}
	for name, test := range map[string]struct {
		replicas, fragments []core.Location
		answers             string
		target              core.Scheme
		expected            string
	}{
		"new":              {listLocations(5, 6), nil, "++", code, "encode keep=[] excluded=[]"},
		"one replica left": {listLocations(5, 6), nil, "+-", code, "copy keep=[5] excluded=[]"},
		"complete":         {nil, listLocations(1, 2, 3, 4), "++++", code, "none keep=[1 2 3 4] excluded=[]"},
		"uploaded again": {
			listLocations(5), listLocations(1, 2, 3, 4), "+++++", code, "trim keep=[1 2 3 4] excluded=[]",
		},
		"replica beside a gap": {
			listLocations(5), listLocations(1, 2, 3, 4), "++-++", code, "rebuild keep=[1 3 4] excluded=[]",
		},
		"replica beside a loss": {
			listLocations(5), listLocations(1, 2, 3, 4), "++---", code, "encode keep=[] excluded=[]",
		},
		"rebooting host":    {nil, listLocations(1, 2, 3, 4), "+++?", code, "wait keep=[1 2 3] excluded=[]"},
		"reboot and damage": {nil, listLocations(1, 2, 3, 4), "-++?", code, "rebuild keep=[2 3] excluded=[]"},
		"draining node":     {nil, listLocations(1, 2, 3, 9), "++++", code, "rebuild keep=[1 2 3] excluded=[9]"},
		"two on one host":   {nil, listLocations(1, 2, 3, 10), "++++", code, "rebuild keep=[1 2 3] excluded=[10]"},
		"wider code":        {nil, listLocations(1, 2, 3, 4), "++++", newCode(4, 2), "encode keep=[] excluded=[]"},
		"back to replicas": {
			listLocations(5), listLocations(1, 2, 3, 4), "+++++", newCode(1, 1), "copy keep=[5] excluded=[]",
		},
	} {
		probed := ProbeResult{Content: core.Content{Replicas: test.replicas}}
		if test.fragments != nil {
			probed.Encoding = &core.Encoding{Scheme: code, Fragments: test.fragments}
		}
		for _, answer := range test.answers {
			probed.Presence = append(probed.Presence, presences[answer])
		}
		plan := topology.PlanStep(probed, test.target, 0)
		require.Equal(t, test.expected, formatPlan(plan), name)
		require.Equal(t, plan.Action != Trim, plan.TrimContent(probed.Content).HasSameBlobs(probed.Content), name)
	}
}
