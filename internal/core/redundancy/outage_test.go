package redundancy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// setLiveness changes the first count of members.
func setLiveness(members []core.Member, count int, liveness core.Liveness) []core.Member {
	for index := range count {
		members[index].Liveness = liveness
	}
	return members
}

func TestRepairChoosesACodeThatFitsTheRemainingZones(t *testing.T) {
	for name, test := range map[string]struct {
		members          []core.Member
		listed, expected core.Scheme
	}{
		"dead zone":                {setLiveness(listMembers(4, 4, 4), 4, core.Dead), newCode(6, 3), newCode(4, 4)},
		"dead zone of nine hosts":  {setLiveness(listMembers(3, 3, 3), 3, core.Dead), newCode(4, 2), newCode(3, 3)},
		"one of five zones":        {setLiveness(listMembers(5, 5, 5, 5, 5), 5, core.Dead), newCode(16, 4), newCode(12, 4)},
		"no spare host in a zone":  {setLiveness(listMembers(2, 3, 3), 1, core.Dead), newCode(4, 2), newCode(3, 2)},
		"spare host in the zone":   {setLiveness(listMembers(3, 3, 3), 1, core.Dead), newCode(4, 2), newCode(4, 2)},
		"spare zone":               {setLiveness(listMembers(3, 3, 3, 3), 3, core.Dead), newCode(4, 2), newCode(4, 2)},
		"suspect zone":             {setLiveness(listMembers(4, 4, 4), 4, core.Suspect), newCode(6, 3), newCode(6, 3)},
		"no second zone is usable": {setLiveness(listMembers(2, 6), 2, core.Dead), newCode(2, 2), newCode(2, 2)},
	} {
		class := Class{StoredSize: 32 << 20, Scheme: test.listed}
		require.Equal(t, test.expected, NewTopology(test.members, blockSize).ChooseRepairScheme(class), name)
	}
}

func TestAwaitedHostCausesNoConversion(t *testing.T) {
	members := setLiveness(listMembers(2, 3, 3), 1, core.Dead)
	members[0].Address = "address"
	require.False(t, NewTopology(members, blockSize).AwaitsHostsFor(newCode(4, 2)))
	members[0].MaintenanceUntil = 1
	require.True(t, NewTopology(members, blockSize).AwaitsHostsFor(newCode(4, 2)))
}

func TestZoneLimitIsStrictOnlyDuringAnOutage(t *testing.T) {
	encode := func(nodes ...core.NodeID) core.Content {
		return core.Content{Encoding: &core.Encoding{Scheme: newCode(4, 2), Fragments: listLocations(nodes...)}}
	}
	listed, crowded := encode(1, 2, 4, 5, 7, 8), encode(6, 2, 4, 5, 7, 8)
	probed := NewProbeResult(listed, confirmAll)
	outage := NewTopology(setLiveness(listMembers(3, 3, 3), 2, core.Suspect), blockSize)
	require.True(t, outage.AddsZoneDependency(probed, crowded, nil))
	require.False(t, outage.AddsZoneDependency(probed, encode(3, 2, 4, 5, 7, 8), nil), "within the limits")
	probed.Presence[0] = core.Missing
	require.False(t, outage.AddsZoneDependency(probed, crowded, nil), "the replaced fragment is lost")

	probed = NewProbeResult(listed, confirmAll)
	oneDeadHost := NewTopology(setLiveness(listMembers(3, 3, 3), 1, core.Dead), blockSize)
	require.False(t, oneDeadHost.AddsZoneDependency(probed, crowded, nil), "node 3 must have been full")
	require.True(t, oneDeadHost.AddsZoneDependency(probed, crowded, []core.NodeID{3}))
}

func TestTrimKeepsTheReplicaOfAnAbsentZoneWhileAnotherIsFull(t *testing.T) {
	members := setLiveness(listMembers(1, 2, 1), 1, core.Dead)
	members[3].CapacityBytes = 1000
	probed := ProbeResult{
		Content:  core.Content{Replicas: listLocations(1, 2, 3)},
		Presence: []core.Presence{core.Unknown, core.Present, core.Present},
	}
	planTrim := func() string {
		return formatPlan(NewTopology(members, blockSize).PlanStep(probed, core.NewReplicaScheme(2), 0))
	}
	require.Equal(t, "wait keep=[] excluded=[]", planTrim())
	members[0].Role = core.Draining
	require.Equal(t, "trim keep=[2 3] excluded=[]", planTrim())
}
