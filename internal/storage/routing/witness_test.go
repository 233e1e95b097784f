package routing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRecurringWitnessFailuresStartTheLongPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history witnessHistory
		measurePeriod := func(successCount int) time.Duration {
			for range successCount {
				history.recordRound(true)
			}
			history.recordRound(false)
			history.recordRound(false) // a concurrent round
			start := time.Now()
			for history.requiresReadIndex() {
				time.Sleep(10 * time.Millisecond)
			}
			return time.Since(start)
		}
		require.Equal(t, shortReadIndexPeriod, measurePeriod(0))
		require.Equal(t, shortReadIndexPeriod, measurePeriod(recurrenceRoundCount))
		require.Equal(t, longReadIndexPeriod, measurePeriod(recurrenceRoundCount-1))
	})
}
