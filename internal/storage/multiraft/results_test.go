package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

func (c *testCluster) requireIncrement(header fsm.Header, expected counter, expectedErr error) {
	c.Helper()
	actual, err := c.sendIncrement(header)
	require.ErrorIs(c, err, expectedErr)
	require.Equal(c, expected, actual)
}

func TestRepeatedCommandGetsRecordedResultUntilPruned(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		applied, delayed := c.newHeader("a"), c.newHeader("a")
		c.requireIncrement(applied, 1, nil)
		_, err := enqueueCommand.Call(c.Context(), c.router, fsm.Header{Key: "a", Epoch: applied.Epoch}, &core.RefID{})
		require.NoError(c, err)
		c.requireIncrement(applied, 1, nil)
		c.requireIncrement(delayed, 0, core.ErrFenced)

		c.router.Endpoint().Epochs().Observe(100)
		c.incrementCounter("a", 1)
		time.Sleep(10 * time.Second)
		c.requireIncrement(applied, 0, core.ErrOutcomeUnknown)
		c.requireCounter("a", 2)
	})
}

func TestResultIsFoundUnderEitherExpiry(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		first := c.newHeader("a")
		first.Expires = core.NewTimestamp(time.Now().Add(time.Minute))
		first.AlternateExpires = first.Expires.Add(time.Minute)
		second := first
		second.Expires, second.AlternateExpires = first.AlternateExpires, first.Expires
		query := first
		query.IsResultQuery = true

		c.requireIncrement(query, 0, core.ErrFenced)
		for _, header := range []fsm.Header{second, first, query} {
			c.requireIncrement(header, 1, nil)
		}
		c.requireCounter("a", 1)
	})
}

func TestExpiringResultOutlivesEpochsAndOneWrongClock(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		header := c.newHeader("a")
		header.Expires = core.NewTimestamp(time.Now().Add(time.Minute))
		c.requireIncrement(header, 1, nil)

		c.mu.Lock()
		c.clockOffsets[1] = 24 * time.Hour
		c.mu.Unlock()
		header.Epoch = 100
		c.router.Endpoint().Epochs().Observe(header.Epoch)
		c.incrementCounter("b", 1)
		time.Sleep(30 * time.Second)
		c.requireIncrement(header, 1, nil)

		time.Sleep(time.Minute)
		c.requireIncrement(header, 0, core.ErrOutcomeUnknown)
		c.requireCounter("a", 1)
	})
}
