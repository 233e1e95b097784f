package traffic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyEstimates(t *testing.T) {
	var meter Meter
	for milliseconds := range 1000 {
		meter.ObserveRequest(Request{IsRead: true, Latency: time.Duration(milliseconds) * time.Millisecond})
	}
	meter.ObserveRequest(Request{IsRead: true, Latency: 24 * time.Hour})
	counters := meter.GetCounters()
	require.InEpsilon(t, 500*time.Millisecond, counters.Reads.EstimateLatency(0.5), 0.05)
	require.InEpsilon(t, 990*time.Millisecond, counters.Reads.EstimateLatency(0.99), 0.05)
	require.Zero(t, counters.Writes.EstimateLatency(0.5))
}

func TestHistoryAddsIncreasesAcrossRestartsAndExpiresThem(t *testing.T) {
	countWrites := func(count int) *Counters {
		var meter Meter
		for range count {
			meter.ObserveRequest(Request{IsError: true, ByteCount: 10, Latency: time.Millisecond})
		}
		return new(meter.GetCounters())
	}
	start := time.Unix(0, 0)
	history := NewHistory(start)
	history.AddIncrease(start, countWrites(5), countWrites(8))
	history.AddIncrease(start, countWrites(0), countWrites(4))
	require.Empty(t, history.GetSeries(start.Add(Period-1)).Periods)
	history.AddIncrease(start.Add(Period), countWrites(8), countWrites(1))
	history.AddIncrease(start.Add(2*Period), countWrites(1), countWrites(3))
	require.Equal(t, []Counters{*countWrites(7), {}, *countWrites(2)}, history.GetSeries(start.Add(3*Period)).Periods)
	require.Equal(t, make([]Counters, maxPeriodCount), history.GetSeries(start.Add(2*time.Hour)).Periods)
}
