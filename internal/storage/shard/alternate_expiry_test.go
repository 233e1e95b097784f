package shard

import (
	"testing"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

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
