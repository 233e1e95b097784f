package content

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
)

func hashWithin(timeout time.Duration) probe.Verification {
	return probe.Verification{Timeout: timeout}
}

func TestAwaitedVerificationStaysQueued(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		contents := make([]core.Content, 257) // one more than a host starts at once
		for index := range contents {
			contents[index] = c.saveData(c.generateData(4 * testBlockSize))
		}
		c.readDelay.Store(int64(2 * time.Second))
		time.AfterFunc(65*time.Second, func() { c.readDelay.Store(0) })
		start := time.Now()
		for _, results := range c.nodes[0].VerifyAll(t.Context(), contents, 2, hashWithin(time.Hour)) {
			for _, result := range results {
				require.Equal(t, []core.Presence{core.Present, core.Present}, result.Presence)
			}
		}
		require.Greater(t, time.Since(start), time.Minute, "the last blob must be queued for over a minute")
	})
}

func TestStalledVerificationsLeaveTheirSlotsToOthers(t *testing.T) {
	const hangDuration = 5 * time.Minute
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		contents := make([]core.Content, 17) // one more than a host reads at once
		for index := range contents {
			contents[index] = c.saveData(c.generateData(2 * testBlockSize))
		}
		c.readDelay.Store(int64(hangDuration))
		defer time.Sleep(hangDuration)
		for range c.nodes[0].VerifyAll(t.Context(), contents[1:], 2, hashWithin(time.Minute)) {
			c.readDelay.Store(0)
		}
		verified := c.nodes[0].Verify(t.Context(), contents[0], 2, hashWithin(5*time.Second))
		require.Empty(t, verified.Unverified)
		require.Equal(t, []core.Presence{core.Present, core.Present}, verified.Presence)
	})
}

func TestSmallBlobsBehindAStalledOneAreNotAwaited(t *testing.T) {
	const hangDuration = 5 * time.Minute
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		contents := []core.Content{c.saveData(c.generateData(smallSize)), c.saveData(c.generateData(smallSize))}
		c.readDelay.Store(int64(hangDuration))
		defer time.Sleep(hangDuration)
		defer c.readDelay.Store(0)
		for _, results := range c.nodes[0].VerifyAll(t.Context(), contents, 2, hashWithin(time.Minute)) {
			for _, result := range results {
				require.Equal(t, []core.Presence{core.Unknown, core.Unknown}, result.Presence)
			}
		}
	})
}
