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
	f := &detectorFixture{detector: newDetector(5*time.Second, time.Minute, nil, nil), now: time.Now()}
	for id := range core.NodeID(memberCount) {
		f.members = append(f.members, core.Member{ID: id, Address: id.String(), Host: id.String()})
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

func (f *detectorFixture) pauseLeader() { f.now = f.now.Add(time.Hour) }

func (f *detectorFixture) replaceLeader() {
	f.detector = newDetector(f.suspectTimeout, f.deadTimeout, f.listSilences(f.members), nil)
}

func TestDetectorCountsOnlyObservedSilence(t *testing.T) {
	for name, interrupt := range map[string]func(*detectorFixture){
		"pause": (*detectorFixture).pauseLeader, "election": (*detectorFixture).replaceLeader,
	} {
		t.Run(name, func(t *testing.T) {
			f := newDetectorFixture(4)
			for range 100 {
				interrupt(f)
				require.Equal(t, core.Alive, f.advanceTime(2, 1), "no heartbeat is due yet")
			}
			for range 100 {
				interrupt(f)
				require.Equal(t, core.Alive, f.advanceTime(5, 1), "the member is slow to find the leader")
				f.advanceTime(1, 0)
			}
			for range 20 {
				require.NotEqual(t, core.Dead, f.members[0].Liveness)
				interrupt(f)
				f.advanceTime(4, 1)
			}
			require.Equal(t, core.Dead, f.members[0].Liveness, "after 20 periods of 3 s")
			f.advanceTime(1, 0)
			interrupt(f)
			require.Equal(t, core.Suspect, f.advanceTime(50, 1))
			interrupt(f)
			require.Equal(t, core.Alive, f.advanceTime(1, 0), "a heartbeat ends the silence")
			for range 2 {
				interrupt(f)
				require.Equal(t, core.Suspect, f.advanceTime(21, 1))
			}
			interrupt(f)
			require.Equal(t, core.Suspect, f.advanceTime(20, 1), "after 59 observed seconds")
			require.Equal(t, core.Dead, f.advanceTime(1, 1))
			interrupt(f)
			require.Equal(t, core.Dead, f.advanceTime(10, 1), "an interruption revives nobody")
		})
	}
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
