package balance

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestZoneMovesOfAllShardsAreDueWithinTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 100
		input := parsePlanInput(t, "voter, voter, voter, spare zone=b, spare zone=b loaded")
		next := input.planAction()
		require.True(t, input.isZoneMove(next))
		var longest time.Duration
		for range shardCount {
			balancer, start := &task{Thresholds: Thresholds{CheckInterval: moveSpacing}}, time.Now()
			for balancer.computeMoveDelay(input, next, shardCount) > 0 {
				time.Sleep(balancer.CheckInterval)
				balancer.startMeasurement()
			}
			longest = max(longest, time.Since(start))
			require.LessOrEqual(t, longest, moveSpacing*shardCount/2)
		}
		require.Positive(t, longest)
	})
}

func TestMoveWithinAZoneIsNoZoneMove(t *testing.T) {
	input := parsePlanInput(t, "voter, voter loaded loaded, voter zone=b, spare")
	next := input.planAction()
	require.Equal(t, addLearner, next.operation)
	require.False(t, input.isZoneMove(next))
}
