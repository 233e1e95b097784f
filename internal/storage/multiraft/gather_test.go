package multiraft

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// measureDelayedCommands sends one command with each of maxDelays, 1 ms apart, and then calls during. It returns the
// time until all have applied once, and the number of log entries.
func (c *testCluster) measureDelayedCommands(maxDelays []time.Duration, during func()) (time.Duration, uint64) {
	c.incrementCounter("warm", 1)
	getAppliedIndex := func() uint64 { return c.findLeader("").replica.view.Load().state.Applied.Index }
	start, firstIndex := time.Now(), getAppliedIndex()
	var calls sync.WaitGroup
	for index, maxDelay := range maxDelays {
		calls.Go(func() {
			value, err := incrementCommand.Call(routing.WithMaxDelay(c.Context(), maxDelay), c.router,
				fsm.Header{Key: shard.Key(fmt.Sprint(index))}, &codec.Empty{})
			assert.NoError(c, err)
			assert.EqualValues(c, 1, value)
		})
		time.Sleep(time.Millisecond)
	}
	during()
	calls.Wait()
	return time.Since(start), getAppliedIndex() - firstIndex
}

func TestDelayedCommandsShareOneEntry(t *testing.T) {
	const tolerance = 20 * time.Millisecond
	repeatSecond := func(count int) (delays []time.Duration) {
		for range count {
			delays = append(delays, time.Second)
		}
		return delays
	}
	for name, test := range map[string]struct {
		maxDelays        []time.Duration
		hasClientCommand bool
		expected         time.Duration
	}{
		"first deadline":      {maxDelays: repeatSecond(10), expected: time.Second},
		"earlier deadline":    {maxDelays: append(repeatSecond(10), 300*time.Millisecond), expected: 310 * time.Millisecond},
		"full entry":          {maxDelays: repeatSecond(maxGatheredCount), expected: maxGatheredCount * time.Millisecond},
		"command of a client": {maxDelays: repeatSecond(10), hasClientCommand: true, expected: 110 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				duration, entryCount := c.measureDelayedCommands(test.maxDelays, func() {
					if test.hasClientCommand {
						time.Sleep(100 * time.Millisecond)
						c.incrementCounter("client", 1)
					}
				})
				require.InDelta(c, test.expected, duration, float64(tolerance))
				require.EqualValues(c, 1, entryCount)
			})
		})
	}
}

func TestGatheredCommandsGoToTheNextLeader(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("", 1)
		c.measureDelayedCommands([]time.Duration{time.Second, time.Second}, func() { c.moveLeader("", 2) })
	})
}

func TestNothingIsGatheredAtVersion4(t *testing.T) {
	runClusterAtVersion(t, core.Version4, 3, 3, func(c *testCluster) {
		require.Zero(c, c.findLeader("").GetGatheringDelay())
		duration, entryCount := c.measureDelayedCommands([]time.Duration{time.Second}, func() {})
		require.Less(c, duration, 100*time.Millisecond)
		require.EqualValues(c, 1, entryCount)
	})
}

func TestOutboxDelayFallsWithItsBacklog(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		leader := c.findLeader("")
		half := leader.replica.store.config.MaxOutboxRows / 2
		for _, expected := range []time.Duration{leader.GetGatheringDelay(), leader.GetGatheringDelay() / 2, 0, 0} {
			require.Equal(c, expected, leader.getOutboxDelay())
			leader.replica.backlog.addRows(half)
		}
		require.Positive(c, leader.GetGatheringDelay())
	})
}
