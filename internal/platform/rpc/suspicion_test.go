package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspicionDelayFollowsOnlySustainedLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var estimator suspicionEstimator
		recordLatencies := func(count int, latency time.Duration) {
			for range count {
				estimator.RecordCallLatency(latency)
			}
		}
		recordLatencies(latencySampleCount/8, 2*time.Second)
		require.Equal(t, SuspicionDelay, estimator.GetSuspicionDelay(), "after some long polls")
		recordLatencies(8*latencySampleCount, 25*time.Millisecond)
		require.InEpsilon(t, 100*time.Millisecond, estimator.GetSuspicionDelay(), 0.01)
		recordLatencies(4*latencySampleCount, time.Millisecond)
		require.Equal(t, SuspicionDelay, estimator.GetSuspicionDelay(), "after fast answers")
		recordLatencies(4*latencySampleCount, time.Second)
		require.Equal(t, maxSuspicionDelay, estimator.GetSuspicionDelay())

		time.Sleep(2 * latencyLifetime)
		require.Equal(t, SuspicionDelay, estimator.GetSuspicionDelay(), "after a period without calls")
		recordLatencies(1, time.Millisecond)
		require.Equal(t, SuspicionDelay, estimator.GetSuspicionDelay(), "after the next call")
	})
}
