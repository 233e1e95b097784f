package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// memberList has the member with ID n at index n-1.
type memberList []core.Member

func (m memberList) GetMember(id core.NodeID) (core.Member, bool)  { return m[id-1], true }
func (m memberList) ListMembers() ([]core.Member, <-chan struct{}) { return m, nil }

func listLocations(nodes ...core.NodeID) (locations []core.Location) {
	for _, node := range nodes {
		locations = append(locations, core.Location{Node: node})
	}
	return locations
}

func TestComputePlan(t *testing.T) {
	members := memberList{
		{ID: 1, Host: "1", Zone: "east"},
		{ID: 2, Host: "2", Zone: "east"},
		{ID: 3, Host: "3", Zone: "west"},
		{ID: 4, Host: "4", Role: core.Draining},
		{ID: 5, Host: "1", Zone: "east"},
	}
	mixed := memberList{members[0], members[1], {ID: 3, Host: "1", Zone: "west"}}
	full := memberList{members[0], members[1], {ID: 3, Host: "3", Zone: "west", CapacityBytes: 1000, FreeBytes: 10}}
	for name, test := range map[string]struct {
		members   memberList
		refCount  int64
		present   []core.Location
		evacuated core.NodeID
		expected  plan
	}{
		"complete":              {members, 99, listLocations(1, 3), 0, plan{listLocations(1, 3), 0, nil}},
		"one zone of two":       {members, 1, listLocations(1, 2), 0, plan{listLocations(1), 1, listLocations(1, 2, 5)}},
		"zones on one host":     {mixed, 1, listLocations(1, 2), 0, plan{listLocations(2), 1, listLocations(2)}},
		"other zone is full":    {full, 1, listLocations(1, 2), 0, plan{listLocations(1, 2), 0, nil}},
		"last node of a zone":   {members, 1, listLocations(1, 3), 3, plan{listLocations(1, 3), 0, nil}},
		"widely shared":         {members, 100, listLocations(1, 2), 0, plan{listLocations(1, 2), 1, nil}},
		"no third host":         {members[:2], 100, listLocations(1, 2), 0, plan{listLocations(1, 2), 0, nil}},
		"surplus in one zone":   {members, 1, listLocations(1, 2, 3), 0, plan{listLocations(1, 3), 0, nil}},
		"draining node":         {members, 1, listLocations(4, 2), 0, plan{listLocations(2), 1, nil}},
		"evacuated node":        {members, 1, listLocations(1, 2), 1, plan{listLocations(2), 1, nil}},
		"no node to move to":    {members[:2], 1, listLocations(1, 2), 1, plan{listLocations(1, 2), 0, nil}},
		"two nodes on one host": {members, 1, listLocations(1, 5), 0, plan{listLocations(1), 1, nil}},
	} {
		present := SelectDistinctHosts(test.members, test.present)
		require.Equal(t, test.expected, computePlan(test.members, &index.Entry{RefCount: test.refCount}, present, test.evacuated), name)
	}
}

func TestReplicaOnARemovedNodeDoesNotCount(t *testing.T) {
	members := memberList{{ID: 1, Host: "1", Role: core.Draining}, {ID: 2, Host: "2", Role: core.Removed}}
	require.Equal(t, listLocations(1), SelectDistinctHosts(members, listLocations(1, 2)))
}

func TestReplicaOnADeadNodeCanBeMisplaced(t *testing.T) {
	topology := NewTopology(memberList{
		{ID: 1, Host: "1", Zone: "east"},
		{ID: 2, Host: "2", Zone: "east", Liveness: core.Dead},
		{ID: 3, Host: "3", Zone: "west"},
		{ID: 4, Host: "4", Zone: "east", Role: core.Removed},
	})
	require.True(t, topology.IsMisplaced(listLocations(1, 2)))
	require.False(t, topology.IsMisplaced(listLocations(1, 4)))
}
