package content

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestShortVerificationDoesNotWaitForLongOnes(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		long := make([]core.Content, 32) // twice as many as a host reads at once
		for index := range long {
			long[index] = c.saveData(c.generateData(largeSize))
		}
		short := c.saveData(c.generateData(2 * testBlockSize))
		c.readDelay.Store(int64(500 * time.Millisecond))
		defer c.readDelay.Store(0)
		for _, results := range c.nodes[0].VerifyAll(t.Context(), long, 2, hashWithin(time.Second)) {
			require.NotEmpty(t, results[0].Unverified)
		}
		verified := c.nodes[0].Verify(t.Context(), short, 2, hashWithin(15*time.Second))
		require.Equal(t, []core.Presence{core.Present, core.Present}, verified.Presence)

		for _, results := range c.nodes[0].VerifyAll(t.Context(), long, 2, hashWithin(time.Hour)) {
			for _, result := range results {
				require.Equal(t, []core.Presence{core.Present, core.Present}, result.Presence)
			}
		}
	})
}

func TestBurstOfVerificationsEndsSomeEarly(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		contents := make([]core.Content, 128) // over a minute for 16 readers
		for index := range contents {
			contents[index] = c.saveData(c.generateData(8 * testBlockSize))
		}
		c.readDelay.Store(int64(500 * time.Millisecond))
		defer c.readDelay.Store(0)
		verifiedCount := 0
		for _, results := range c.nodes[0].VerifyAll(t.Context(), contents, 2, hashWithin(40*time.Second)) {
			for _, result := range results {
				verifiedCount += len(result.SelectLocations(core.Present))
			}
		}
		require.GreaterOrEqual(t, verifiedCount, 2*48)
	})
}
