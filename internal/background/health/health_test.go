package health

import (
	"math"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestVerdictNeedsASeriesOfSamples(t *testing.T) {
	// Each digit is a sample, as a multiple of its reference.
	for samples, isSlow := range map[string]bool{
		"999999999":                false,
		"9999999999":               true,
		"33333333333333333333":     false,
		"991991991991991991991991": false,
		"9999999999111111111":      true,
		"99999999991111111111":     false,
		"99999999993333333333":     true,
	} {
		var tested, fast verdict
		for _, digit := range samples {
			tested.addSample(time.Duration(digit-'0')*time.Millisecond, time.Millisecond)
			fast.addSample(time.Duration(digit-'0')*minExcess/10, minExcess/10)
		}
		require.Equal(t, isSlow, tested.isSlow, samples)
		require.False(t, fast.isSlow, samples)
	}
}

func TestSchedulingMeterReturnsTheMeanSinceThePreviousCall(t *testing.T) {
	var meter SchedulingMeter
	advance := func(counts ...uint64) time.Duration {
		return meter.advance(&metrics.Float64Histogram{
			Counts: counts, Buckets: []float64{math.Inf(-1), 0, 1, 4, math.Inf(1)},
		})
	}
	require.Equal(t, 250*time.Millisecond, advance(0, 3, 1, 0))
	require.Equal(t, 2500*time.Millisecond, advance(0, 3, 2, 1))
	require.Zero(t, advance(0, 3, 2, 1))
	require.GreaterOrEqual(t, new(SchedulingMeter).MeasureMeanDelay(), time.Duration(0), "the runtime has the metric")
}

func TestReferencesAreHealthyOtherHostsOfTheOwnZoneFirst(t *testing.T) {
	members := []core.Member{
		{ID: 1, Host: "a", Zone: "near"},
		{ID: 2, Host: "self", Zone: "near"},
		{ID: 3, Host: "self", Zone: "near"},
		{ID: 4, Host: "b", Zone: "far"},
		{ID: 5, Host: "b", Zone: "far"},
		{ID: 6, Host: "c", Zone: "near", IsSlow: true},
		{ID: 7, Host: "d", Zone: "near", Liveness: core.Suspect},
		{ID: 8, Host: "e", Zone: "near"},
	}
	require.Equal(t, []core.Member{members[7], members[0], members[3]}, listReferences(members[1], members))
}

func TestLateTimersDiscountTheProbes(t *testing.T) {
	monitor := Monitor{config: Config{MeasureSchedulingDelay: func() time.Duration { return 10 * time.Microsecond }}}
	for lateness, expected := range map[time.Duration]time.Duration{
		timerResolution: 160 * time.Microsecond, 6 * time.Millisecond: 20 * time.Millisecond,
	} {
		monitor.processorSample.Store(&ProcessorSample{Lateness: lateness})
		require.Equal(t, expected, monitor.estimateProcessorWait())
	}
}
