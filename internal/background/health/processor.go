package health

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// A sample of the processor consists of up to wakeCount timers, which together last for sampleInterval.
	wakeCount = 20
	// maxTimerLateness bounds what one timer adds to a sample, so that a single pause of any length is no starvation.
	maxTimerLateness = 100 * time.Millisecond
	// minActiveCPUTime is the processor time in one sampleInterval below which a process takes no sample.
	minActiveCPUTime = 10 * time.Millisecond
	// probeIterationCount takes about 10 µs.
	probeIterationCount = 5000
)

// ProcessorMeter takes the samples of a real process. It is not safe for concurrent use.
type ProcessorMeter struct {
	// MeasureCPUTime returns the total of the process.
	MeasureCPUTime func() time.Duration
	isActive       bool
	// probeState keeps the compiler from removing the probe.
	probeState uint64
}

// TakeSample blocks for about sampleInterval. Unless isRequired, an idle process sets no further timer, and returns the
// zero value.
func (m *ProcessorMeter) TakeSample(ctx context.Context, isRequired bool) (taken ProcessorSample) {
	start, startCPUTime, isSampled := time.Now(), m.MeasureCPUTime(), m.isActive || isRequired
	if isSampled {
		taken.ProbeDuration = math.MaxInt64
		// A starved process would need several intervals for all timers.
		for timerCount := 0; timerCount < wakeCount && time.Since(start) < sampleInterval; timerCount++ {
			due := time.Now().Add(sampleInterval / wakeCount)
			core.Sleep(ctx, time.Until(due))
			taken.Lateness += min(max(time.Since(due), 0), maxTimerLateness) / wakeCount
			taken.ProbeDuration = min(taken.ProbeDuration, m.timeProbe())
		}
	} else {
		core.Sleep(ctx, core.ComputeTickDelay(sampleInterval))
	}
	cpuTime := m.MeasureCPUTime() - startCPUTime
	if m.isActive = cpuTime >= minActiveCPUTime; isSampled {
		taken.Utilization = cpuTime.Seconds() / time.Since(start).Seconds() / float64(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
	}
	return taken
}

func (m *ProcessorMeter) timeProbe() time.Duration {
	start, state := time.Now(), m.probeState
	for range probeIterationCount {
		state = (state^state>>29)*0x9e3779b97f4a7c15 + 1
	}
	m.probeState = state
	return time.Since(start)
}
