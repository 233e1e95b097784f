package multiraft

import (
	"testing"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestSlowRetryIsRefusedAfterTheAlternateExpiry(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		header := c.newHeader("a")
		header.Expires = core.NewTimestamp(time.Now().Add(time.Minute))
		c.requireIncrement(header, 1, nil)
		time.Sleep(3 * time.Minute)
		header.Expires, header.AlternateExpires = header.Expires.Add(30*time.Minute), header.Expires
		header.Epoch, header.MayBeRetry = c.newHeader("a").Epoch, true
		c.requireIncrement(header, 0, core.ErrOutcomeUnknown)
	})
}

func TestRetryIsRefusedOnceTheAlternateResultIsPruned(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		first := c.newHeader("a")
		first.Expires = core.NewTimestamp(time.Now().Add(30 * time.Minute))
		first.AlternateExpires = first.Expires.Add(30 * time.Minute)
		c.requireIncrement(first, 1, nil)
		retry := first
		retry.Expires, retry.AlternateExpires, retry.MayBeRetry = first.AlternateExpires, first.Expires, true
		c.requireIncrement(retry, 1, nil)

		const lead = 45 * time.Minute
		for _, offsets := range []map[core.NodeID]time.Duration{{2: lead, 3: lead}, nil} {
			c.setClockOffsets(offsets)
			time.Sleep(time.Minute)
			c.requireIncrement(retry, 0, core.ErrOutcomeUnknown)
		}

		otherFirst := c.newHeader("b")
		otherFirst.Expires, otherFirst.AlternateExpires = retry.Expires, retry.AlternateExpires
		c.requireIncrement(otherFirst, 1, nil)
		otherRetry := c.newHeader("c") // No result was pruned from either of its partitions.
		otherRetry.Expires, otherRetry.AlternateExpires = retry.Expires, first.Expires.Add(-15*time.Minute)
		otherRetry.MayBeRetry = true
		c.requireIncrement(otherRetry, 1, nil)
	})
}
