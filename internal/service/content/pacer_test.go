package content

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
)

func TestJobsTransferOneCellAtATime(t *testing.T) {
	const interval = 400 * time.Millisecond // a stripe takes longer than hedge.StallDelay
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		content := c.saveData(c.generateData(largeSize))
		encoding, _, err := c.nodes[0].Encode(t.Context(), content, testScheme, listTargets(testScheme))
		require.NoError(t, err)
		content.Replicas, content.Encoding = nil, &encoding
		c.deleteFragment(content, 0)
		const target = core.NodeID(10)
		c.nodes[target-1].Pacers.Repairs.Policy = newFixedPolicy(testBlockSize / interval.Seconds())

		var jobs sync.WaitGroup
		var errs [3]error
		var runningCount atomic.Int64
		for index := range errs {
			runningCount.Add(1)
			jobs.Go(func() {
				defer runningCount.Add(-1)
				_, _, errs[index] = c.nodes[0].Rebuild(t.Context(), content, map[int]core.NodeID{index: target}, 0)
			})
		}
		takeSentBytes := func() (sentBytes int64) {
			for _, node := range c.nodes {
				sentBytes += node.sentBytes.Swap(0)
			}
			return sentBytes
		}
		synctest.Wait()
		takeSentBytes()
		var maxSentBytes int64
		for runningCount.Load() > 0 {
			time.Sleep(interval / 4)
			maxSentBytes = max(maxSentBytes, takeSentBytes())
		}
		jobs.Wait()
		require.Equal(t, [3]error{}, errs)
		require.InDelta(t, testBlockSize, maxSentBytes, testBlockSize/4)
	})
}

func TestSmallRepairOvertakesThirdReplicas(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *testCluster) {
		content, leader := c.saveData(c.generateData(smallSize)), c.nodes[0]
		leader.Pacers.SmallCopies.Policy = newFixedPolicy(1)
		measureCopy := func(keep []core.Location) time.Duration {
			start := time.Now()
			_, _, err := leader.ReplicateInBackground(t.Context(), content, keep)
			require.NoError(t, err)
			return time.Since(start)
		}
		measureCopy(content.Replicas)
		require.Less(t, measureCopy(content.Replicas[:1]), time.Second)
		require.Greater(t, measureCopy(content.Replicas), time.Minute)
	})
}

func newFixedPolicy(rate float64) pacing.Policy {
	return pacing.Policy{MinRate: rate, FullRate: rate, AgingDelay: time.Hour}
}
