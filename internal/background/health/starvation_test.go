package health

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateTimersMeanStarvationUnlessTheLoadExplainsThem(t *testing.T) {
	const late, probe = 30 * time.Millisecond, 10 * time.Microsecond
	usual, saturated := ProcessorSample{time.Millisecond, 0.3, probe}, ProcessorSample{late / 2, 0.9, probe}
	for name, test := range map[string]struct {
		own, reference ProcessorSample
		isStarved      bool
	}{
		"starved":                  {ProcessorSample{late, 0.2, probe}, usual, true},
		"starved beside idle ones": {ProcessorSample{late, 0.2, probe}, ProcessorSample{}, true},
		"slow processor":           {ProcessorSample{late, 0.9, 3 * probe}, usual, true},
		"hot":                      {ProcessorSample{late, 0.9, probe}, usual, false},
		"all are busy":             {ProcessorSample{late, 0.9, probe}, saturated, false},
		"slightly late":            {ProcessorSample{minLateness, 0.2, probe}, ProcessorSample{}, false},
	} {
		outlier := ProcessorSample{time.Second, 1, probe}
		excess := test.own.computeExcessLateness([]ProcessorSample{test.reference, outlier, test.reference})
		require.Equal(t, test.isStarved, excess > 0, name)
	}
}

func TestReferencesOnTheSameStarvedMachineDoNotHideStarvation(t *testing.T) {
	starved, usual := ProcessorSample{Lateness: 6 * time.Millisecond}, ProcessorSample{Lateness: time.Millisecond}
	require.Equal(t, 3*time.Millisecond, starved.computeExcessLateness([]ProcessorSample{starved, usual, starved, usual}))
}

func TestIntermittentLatenessGivesTheVerdictSoonerInALargerCluster(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{400: 4, 20: 10, 4: 49} {
		var tested starvationVerdict
		sampleCount := 0
		for ; !tested.isStarved; sampleCount++ {
			tested.addSample(time.Duration([]int{4, 3, -1}[sampleCount%3])*time.Millisecond, nodeCount, false)
		}
		require.Equal(t, expectedCount, sampleCount, nodeCount)
	}
}

func TestOnePauseGivesNoVerdict(t *testing.T) {
	var tested starvationVerdict
	references := make([]ProcessorSample, maxReferenceCount)
	for range 100 {
		for _, lateness := range []time.Duration{maxTimerLateness / wakeCount, 0, 0} {
			tested.addSample(ProcessorSample{Lateness: timerResolution + lateness}.computeExcessLateness(references), 1000, false)
			require.False(t, tested.isStarved)
		}
	}
}

func TestRelapsedNodeRecoversEarlyAtTheLimitOfSlowNodes(t *testing.T) {
	var tested starvationVerdict
	for range 3 {
		tested.addSample(clusterExcessSum, 1, true)
		for range minRecoverySampleCount {
			require.True(t, tested.isStarved)
			tested.addSample(0, 1, true)
		}
		require.False(t, tested.isStarved)
	}
}

func TestEachRelapseDoublesTheRecovery(t *testing.T) {
	normal := strings.Repeat(".", minRecoverySampleCount)
	for samples, isStarved := range map[string]bool{
		"xx.......xx":                            false,
		"xxx" + normal[1:]:                       true,
		"xxx" + normal:                           false,
		"xxx" + normal[1:] + "x" + normal[1:]:    true,
		"xxx" + normal + "xxx" + normal:          true,
		"xxx" + normal + "xxx" + normal + normal: false,
		"xxx" + normal + strings.Repeat(".", 2*maxRecoverySampleCount) + "xxx" + normal: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			var tested starvationVerdict
			for _, sample := range samples {
				time.Sleep(sampleInterval)
				tested.addSample(map[rune]time.Duration{'x': 3 * time.Millisecond, '.': -time.Millisecond}[sample], 400, false)
			}
			require.Equal(t, isStarved, tested.isStarved, samples)
		})
	}
}

func TestOnlyAnActiveProcessSamplesItsProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, cores := time.Now(), 0.0
		meter := ProcessorMeter{MeasureCPUTime: func() time.Duration { return time.Duration(cores * float64(time.Since(start))) }}
		takeSample := func() ProcessorSample { return meter.TakeSample(context.Background(), false) }
		takeSample()
		require.Zero(t, takeSample())
		cores = 0.5
		require.Zero(t, takeSample())
		require.Positive(t, takeSample().Utilization)
	})
}
