package load_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/load"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

func TestLatencyCoversOnlyRecentEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter load.LatencyMeter
		recordEvents := func(latency, total time.Duration) {
			for range total / latency {
				start := time.Now()
				time.Sleep(latency)
				meter.RecordSince(start, 2)
			}
		}
		recordEvents(100*time.Millisecond, 25*time.Second)
		require.InEpsilon(t, 20, meter.GetLatency().Rate, 0.02)
		recordEvents(10*time.Millisecond, 21*time.Second)
		require.InEpsilon(t, 200, meter.GetLatency().Rate, 0.02)
		require.InEpsilon(t, 10*time.Millisecond, meter.GetLatency().P99, 0.42)
		time.Sleep(20 * time.Second)
		require.Zero(t, meter.GetLatency())
	})
}

func TestSlowRequestsNameTheirStepsAndNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter load.RequestMeter
		runRequest := func(node core.NodeID, callTime, otherTime time.Duration, savedBytes int64) {
			_, trace := tracing.StartTrace(t.Context(), 0)
			start := time.Now()
			step, call := trace.StartSpan(tracing.Key{Step: "link"}), trace.StartSpan(tracing.Key{Method: "m", Node: node})
			time.Sleep(callTime)
			call.End()
			step.End()
			time.Sleep(otherTime)
			trace.AddSaves(1, savedBytes)
			meter.RecordRequest(load.Request{Start: start, Trace: trace})
		}
		runRequest(1, load.SlowThreshold, 0, 1)
		runRequest(2, 60*time.Millisecond, 0, 2<<20)
		runRequest(3, 10*time.Millisecond, 90*time.Millisecond, 1)
		for range 2 {
			runRequest(4, 100*time.Millisecond, 0, 1)
		}
		described := meter.DescribeRequests()
		require.EqualValues(t, 4, described.Requests.Rate)
		require.Zero(t, described.SlowReads)
		require.Equal(t, load.SlowRequests{Rate: 3, Time: 0.3, Steps: []load.Step{{Name: "link", Time: 0.21}}},
			described.SlowWrites)
		require.Equal(t, []load.AwaitedNode{{Node: 4, Rate: 2}}, described.AwaitedNodes)

		for node := range core.NodeID(100) {
			runRequest(node+5, 60*time.Millisecond, 0, 1)
		}
		awaited := meter.DescribeRequests().AwaitedNodes
		require.Len(t, awaited, 8)
		require.EqualValues(t, 4, awaited[0].Node)
	})
}

func TestCPUUseIsRecent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter load.CPUMeter
		var cpuTime time.Duration
		for _, cores := range []int{4, 1} {
			for range 25 {
				time.Sleep(time.Second)
				cpuTime += time.Duration(cores) * time.Second
				meter.RecordCPUTime(cpuTime)
			}
			require.EqualValues(t, cores, meter.GetCores())
		}
	})
}

func BenchmarkRecordLatency(b *testing.B) {
	var meter load.LatencyMeter
	for b.Loop() {
		meter.RecordSince(time.Now(), 1)
	}
}
