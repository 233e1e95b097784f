package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

type detectorFixture struct {
	*detector
	members     []core.Member
	now         time.Time
	freeBytes   int64
	updateCount int
}

func newDetectorFixture(memberCount int) *detectorFixture {
	f := &detectorFixture{detector: newDetector(5*time.Second, time.Minute, nil), now: time.Now()}
	for id := range core.NodeID(memberCount) {
		f.members = append(f.members, core.Member{ID: id, Host: id.String()})
	}
	return f
}

// advanceTime runs for some seconds, in which the first silentCount members send nothing. It returns
// the liveness of the first member.
func (f *detectorFixture) advanceTime(seconds, silentCount int) core.Liveness {
	for range seconds {
		f.now = f.now.Add(time.Second)
		for _, member := range f.members[silentCount:] {
			f.recordHeartbeat(&Report{Node: member.ID, Usage: Usage{FreeBytes: f.freeBytes}}, f.now)
		}
		for _, update := range f.listUpdates(slices.Clone(f.members), f.now) {
			f.members[update.ID] = update
			f.updateCount++
		}
	}
	return f.members[0].Liveness
}

func TestDetectorRecordsOnlyTransitions(t *testing.T) {
	f := newDetectorFixture(4)
	require.Equal(t, core.Alive, f.advanceTime(100, 0))
	require.Equal(t, core.Alive, f.advanceTime(4, 1))
	require.Equal(t, core.Suspect, f.advanceTime(55, 1))
	require.Equal(t, core.Dead, f.advanceTime(1, 1))
	require.Equal(t, core.Alive, f.advanceTime(1, 0))
	require.Equal(t, 3, f.updateCount)
}

func TestDetectorRestartsTimers(t *testing.T) {
	f := newDetectorFixture(4)
	f.advanceTime(10, 0)
	f.now = f.now.Add(time.Hour)
	require.Equal(t, core.Alive, f.advanceTime(1, 4), "after a pause of the leader")
	f.advanceTime(50, 1)
	f.detector = newDetectorFixture(0).detector
	require.Equal(t, core.Suspect, f.advanceTime(50, 1), "under a new leader")
	require.Equal(t, core.Dead, f.advanceTime(11, 1))
	f.detector = newDetectorFixture(0).detector
	require.Equal(t, core.Dead, f.advanceTime(10, 1), "a new leader revives nobody")
}

func TestDetectorWaitsLongerInAMassFailure(t *testing.T) {
	f := newDetectorFixture(12)
	require.Equal(t, core.Dead, f.advanceTime(61, 3))
	f.advanceTime(1, 0)
	require.Equal(t, core.Suspect, f.advanceTime(599, 4))
	require.Equal(t, core.Dead, f.advanceTime(1, 4))
}

func TestDetectorRecordsCoarseFreeSpace(t *testing.T) {
	f := newDetectorFixture(1)
	for _, step := range [][2]int64{{1000, 1000}, {950, 1000}, {900, 900}, {0, 0}, {1, 1}} {
		f.freeBytes = step[0]
		f.advanceTime(1, 0)
		require.Equal(t, step[1], f.members[0].FreeBytes)
	}
}
