package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

var timeCommand = fsm.NewCommand[codec.Empty, core.Timestamp](shard.Namespace, 6)

func applyTime(tx *fsm.Transaction, _ shard.Key, _ *codec.Empty) (core.Timestamp, error) {
	return tx.OrderingTime(), nil
}

func TestOneWrongClockDatesNoCommand(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("a", 1)
		for _, wrongNode := range []core.NodeID{1, 2} {
			for _, offset := range []time.Duration{time.Hour, -time.Hour} {
				c.mu.Lock()
				c.clockOffsets = map[core.NodeID]time.Duration{wrongNode: offset}
				c.mu.Unlock()
				time.Sleep(time.Minute)
				actual, err := timeCommand.Call(c.Context(), c.router, fsm.Header{Key: "a"}, &codec.Empty{})
				require.NoError(c, err)
				require.WithinDuration(c, time.Now(), actual.Time(), 2*time.Second, "node %d, offset %s", wrongNode, offset)
			}
		}
	})
}

var ageStartCommand = fsm.NewCommand[codec.Empty, core.Timestamp](shard.Namespace, 7)

func applyAgeStart(tx *fsm.Transaction, _ shard.Key, _ *codec.Empty) (core.Timestamp, error) {
	return tx.Time(), nil
}

func TestSlowLeaderBesideASilentVoterStartsNoAgeEarly(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("a", 1)
		c.crashNode(3)
		c.mu.Lock()
		c.clockOffsets[1] = -time.Hour
		c.mu.Unlock()
		time.Sleep(2 * time.Minute)
		actual, err := ageStartCommand.Call(c.Context(), c.router, fsm.Header{Key: "a"}, &codec.Empty{})
		require.NoError(c, err)
		require.WithinDuration(c, time.Now(), actual.Time(), 2*time.Second)
	})
}

// measureTimeError returns how far the time from command is ahead. The leader's clock has offset, and it has never heard
// one of the three voters.
func measureTimeError(
	t *testing.T, command fsm.Command[codec.Empty, core.Timestamp], offset time.Duration,
) (timeError time.Duration) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("a", 1)
		c.crashNode(3)
		c.mu.Lock()
		c.clockOffsets[1] = offset
		c.mu.Unlock()
		time.Sleep(time.Minute)
		r := c.findLeader("a").replica
		_, err := callReplica(c.Context(), r, func() bool {
			silent, isVoter := r.state.Descriptor.FindReplica(3)
			r.clock.mu.Lock()
			defer r.clock.mu.Unlock()
			delete(r.clock.reports, silent.ID)
			return isVoter
		})
		require.NoError(c, err)
		actual, err := command.Call(c.Context(), c.router, fsm.Header{Key: "a"}, &codec.Empty{})
		require.NoError(c, err)
		timeError = time.Until(actual.Time())
	})
	return timeError
}

func TestSlowLeaderBesideAnUnheardVoterStartsNoAgeEarly(t *testing.T) {
	require.Less(t, measureTimeError(t, ageStartCommand, -time.Hour).Abs(), 2*time.Second)
}

func TestFastLeaderBesideAnUnheardVoterKeepsTheOrder(t *testing.T) {
	require.Less(t, measureTimeError(t, timeCommand, time.Hour).Abs(), 2*time.Second)
}
