package peerhealth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestStatusCombinesAllSignals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const self, peer, unknown = 1, 2, 3
		members, isSilent := rpctest.NewMembership(2), false
		tracker := NewTracker(self, members, func(core.NodeID) bool { return isSilent })
		requireHealth := func(local, localRead, remote Health) {
			t.Helper()
			require.Equal(t, Status{Health: local, ReadHealth: localRead}, tracker.GetStatus(self))
			require.Equal(t, Status{Health: remote, ReadHealth: remote}, tracker.GetStatus(peer))
		}
		requireHealth(Healthy, Healthy, Healthy)
		require.Equal(t, Down, tracker.GetStatus(unknown).Health)
		members.UpdateMembers(func(_ int, member *core.Member) { member.IsSlow = true })
		requireHealth(Slow, Healthy, Slow)
		tracker.MarkUnresponsive(self)
		tracker.MarkUnresponsive(peer)
		requireHealth(Unresponsive, Unresponsive, Unresponsive)
		time.Sleep(markDuration)
		requireHealth(Slow, Healthy, Slow)
		isSilent = true
		requireHealth(Slow, Healthy, Unresponsive)
		members.UpdateMembers(func(_ int, member *core.Member) { member.Liveness = core.Suspect })
		requireHealth(Slow, Healthy, Down)
		members.UpdateMembers(func(_ int, member *core.Member) {
			member.Liveness, member.Role = core.Alive, core.Removed
		})
		requireHealth(Down, Down, Down)
	})
}

func TestOnlyFailuresOfANodeCountAgainstIt(t *testing.T) {
	for err, expected := range map[error]Status{
		core.ErrCorrupt:        {},
		core.ErrContentMissing: {},
		ErrNoSource:            {},
		core.ErrNoSpace:        {IsFull: true},
		core.ErrUnavailable:    {Health: Unresponsive, ReadHealth: Unresponsive},
	} {
		synctest.Test(t, func(t *testing.T) {
			tracker := NewTracker(1, rpctest.NewMembership(2), func(core.NodeID) bool { return false })
			tracker.RecordFailure(2, err)
			require.Equal(t, expected, tracker.GetStatus(2), "after %v", err)
		})
	}
}
