package content

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestRatePolicy(t *testing.T) {
	policy := ratePolicy{minRate: 10, criticalRate: 200, fullRate: 1000, agingDelay: 2 * time.Minute}
	require.InDelta(t, 10, policy.computeRate(0, time.Minute, false), 0.01)
	require.InDelta(t, 100, policy.computeRate(0.5, 0, false), 0.01)
	require.InDelta(t, 200, policy.computeRate(0.5, 0, true), 0.01)
	require.InDelta(t, 1000, policy.computeRate(1, 0, true), 0.01)
	require.InDelta(t, 100, policy.computeRate(0, 5*time.Minute, false), 0.01)
}

func TestBacklogReachesFullRateUnderAnyCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 100e6
		group := core.NewGroup()
		defer group.Close()
		congestion := newCongestionControl(1, group, func(context.Context, core.NodeID) error { return core.ErrUnavailable })
		encodings := newPacers(congestion, testBlockSize).encodings
		scheduleFor := func(duration time.Duration) (lastRate float64) {
			for start := time.Now(); time.Since(start) < duration; {
				congestion.recordRequest()
				schedule, err := encodings.scheduleBatch(t.Context(), transferBatch{count: 1, size: size})
				require.NoError(t, err)
				lastRate = size / schedule.interval.Seconds()
			}
			return lastRate
		}
		require.InEpsilon(t, encodingPolicy.minRate, scheduleFor(encodingPolicy.agingDelay/2), 0.01)
		require.InEpsilon(t, encodingPolicy.fullRate, scheduleFor(encodingPolicy.getMaxAge()), 0.01)
		time.Sleep(encodingPolicy.getMaxAge())
		require.InEpsilon(t, encodingPolicy.minRate, scheduleFor(time.Second), 0.01)
	})
}

func TestRateFollowsQueueDelayOnlyDuringSmallRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockSize, duration = 2e6, foregroundWindow
		var queueDelay, sampleCount atomic.Int64
		group := core.NewGroup()
		defer group.Close()
		congestion := newCongestionControl(1, group, func(_ context.Context, node core.NodeID) error {
			sampleCount.Add(1)
			distance := time.Duration(node-1) * 10 * time.Millisecond
			time.Sleep(distance + time.Duration(queueDelay.Load()))
			return nil
		})
		repairs := newPacers(congestion, blockSize).repairs
		measureRate := func(hasRequests bool) (rate float64) {
			for start := time.Now(); time.Since(start) < duration; rate += blockSize / duration.Seconds() {
				if hasRequests {
					congestion.recordRequest()
				}
				_, err := repairs.scheduleBatch(t.Context(), transferBatch{count: 1, size: blockSize, nodes: []core.NodeID{2}})
				require.NoError(t, err)
			}
			return rate
		}
		requireSteadyRate := func(expected float64, hasRequests bool) {
			measureRate(hasRequests)
			require.InEpsilon(t, expected, measureRate(hasRequests), 0.01)
		}
		requireSteadyRate(repairPolicy.fullRate, false)
		require.Zero(t, sampleCount.Load())
		requireSteadyRate(repairPolicy.fullRate, true)
		queueDelay.Store(int64(30 * time.Millisecond))
		requireSteadyRate(repairPolicy.minRate, true)
		requireSteadyRate(repairPolicy.fullRate, false)
		queueDelay.Store(0)
		requireSteadyRate(repairPolicy.fullRate, true)

		time.Sleep(time.Second)
		sampleCount.Store(0)
		congestion.recordRequest()
		time.Sleep(time.Second)
		require.Zero(t, sampleCount.Load(), "the sampling ends with the transfers")
	})
}

func TestJobsTransferOneCellAtATime(t *testing.T) {
	const interval = 400 * time.Millisecond // a stripe takes longer than stallDelay
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		content := c.saveData(c.generateData(largeSize))
		encoding, _, err := c.nodes[0].Encode(t.Context(), content, testScheme, listTargets(testScheme))
		require.NoError(t, err)
		content.Replicas, content.Encoding = nil, &encoding
		c.deleteFragment(content, 0)
		const target = core.NodeID(10)
		c.nodes[target-1].pacers.repairs.policy = newFixedPolicy(testBlockSize / interval.Seconds())

		var jobs sync.WaitGroup
		var errs [3]error
		var runningCount atomic.Int64
		for index := range errs {
			runningCount.Add(1)
			jobs.Go(func() {
				defer runningCount.Add(-1)
				_, _, errs[index] = c.nodes[0].Rebuild(t.Context(), content, map[int]core.NodeID{index: target})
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
		leader.pacers.smallCopies.policy = newFixedPolicy(1)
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

func newFixedPolicy(rate float64) ratePolicy {
	return ratePolicy{minRate: rate, fullRate: rate, agingDelay: time.Hour}
}
