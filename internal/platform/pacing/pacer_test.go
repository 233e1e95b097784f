package pacing

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestRatePolicy(t *testing.T) {
	policy := Policy{MinRate: 10, criticalRate: 200, FullRate: 1000, AgedRate: 1000, AgingDelay: 2 * time.Minute}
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
		congestion := NewCongestionControl(1, group, func(context.Context, core.NodeID) error {
			return core.ErrUnavailable
		})
		encodings := NewPacers(congestion, size, false).Encodings
		scheduleFor := func(duration time.Duration) (lastRate float64) {
			for start := time.Now(); time.Since(start) < duration; {
				congestion.RecordRequest()
				schedule, err := encodings.ScheduleBatch(t.Context(), Batch{Count: 1, Size: size})
				require.NoError(t, err)
				lastRate = size / schedule.interval.Seconds()
			}
			return lastRate
		}
		require.InEpsilon(t, encodingPolicy.MinRate, scheduleFor(encodingPolicy.AgingDelay/2), 0.01)
		require.InEpsilon(t, encodingPolicy.FullRate, scheduleFor(encodingPolicy.GetMaxAge()), 0.01)
		time.Sleep(encodingPolicy.GetMaxAge())
		require.InEpsilon(t, encodingPolicy.MinRate, scheduleFor(time.Second), 0.01)
	})
}

func TestLastingRepairKeepsItsFloorUnderAnyCongestion(t *testing.T) {
	for hasDisks, floor := range map[bool]float64{false: RepairFloor, true: DiskRepairFloor} {
		synctest.Test(t, func(t *testing.T) {
			const size = 10e6
			group := core.NewGroup()
			defer group.Close()
			failSample := func(context.Context, core.NodeID) error { return core.ErrUnavailable }
			congestion := NewCongestionControl(1, group, failSample)
			repairs := NewPacers(congestion, size, hasDisks).Repairs
			measureRate := func(duration time.Duration) (rate float64) {
				for start := time.Now(); time.Since(start) < duration; rate += size / duration.Seconds() {
					congestion.RecordRequest()
					_, err := repairs.ScheduleBatch(t.Context(), Batch{Count: 1, Size: size})
					require.NoError(t, err)
				}
				return rate
			}
			if initialRate := measureRate(RepairPolicy.AgingDelay); hasDisks {
				require.InEpsilon(t, floor, initialRate, 0.01)
			} else {
				require.InEpsilon(t, RepairPolicy.MinRate, initialRate, 0.05)
				require.Less(t, repairs.GetLevel(), 0.05)
			}
			measureRate(RepairPolicy.GetMaxAge() - RepairPolicy.AgingDelay)
			require.InEpsilon(t, floor, measureRate(time.Minute), 0.01)
			require.Greater(t, repairs.GetLevel(), 0.5)
		})
	}
}

func TestRateFollowsQueueDelayOnlyDuringSmallRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockSize, duration = 2e6, ForegroundWindow
		var queueDelay, sampleCount atomic.Int64
		group := core.NewGroup()
		defer group.Close()
		congestion := NewCongestionControl(1, group, func(_ context.Context, node core.NodeID) error {
			sampleCount.Add(1)
			distance := time.Duration(node-1) * 10 * time.Millisecond
			time.Sleep(distance + time.Duration(queueDelay.Load()))
			return nil
		})
		repairs := NewPacers(congestion, blockSize, false).Repairs
		repairs.Policy.AgingDelay = time.Hour
		measureRate := func(hasRequests bool) (rate float64) {
			for start := time.Now(); time.Since(start) < duration; rate += blockSize / duration.Seconds() {
				if hasRequests {
					congestion.RecordRequest()
				}
				_, err := repairs.ScheduleBatch(t.Context(), Batch{Count: 1, Size: blockSize, Nodes: []core.NodeID{2}})
				require.NoError(t, err)
			}
			return rate
		}
		requireSteadyRate := func(expected float64, hasRequests bool) {
			measureRate(hasRequests)
			require.InEpsilon(t, expected, measureRate(hasRequests), 0.01)
		}
		requireSteadyRate(RepairPolicy.FullRate, false)
		require.Zero(t, sampleCount.Load())
		requireSteadyRate(RepairPolicy.FullRate, true)
		queueDelay.Store(int64(30 * time.Millisecond))
		requireSteadyRate(RepairPolicy.MinRate, true)
		requireSteadyRate(RepairPolicy.FullRate, false)
		queueDelay.Store(0)
		requireSteadyRate(RepairPolicy.FullRate, true)

		time.Sleep(time.Second)
		sampleCount.Store(0)
		congestion.RecordRequest()
		time.Sleep(time.Second)
		require.Zero(t, sampleCount.Load(), "the sampling ends with the transfers")
	})
}
