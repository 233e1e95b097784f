package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// bucketRatio is the resolution of merged percentiles.
	bucketRatio   = 1.02
	failureBucket = math.MaxInt16
	windowLength  = 5 * time.Second
)

// Histogram counts latencies. Bucket b holds those of about bucketRatio^b microseconds.
type Histogram map[int]int

func findBucket(latency Latency) int {
	if latency == infiniteLatency {
		return failureBucket
	}
	return int(math.Round(math.Log(max(float64(latency)/1e3, 1)) / math.Log(bucketRatio)))
}

func (h Histogram) countSamples() (count int) {
	for _, bucketCount := range h {
		count += bucketCount
	}
	return count
}

func (h Histogram) computePercentile(percent int) Latency {
	remaining := (h.countSamples()*percent + 99) / 100
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if remaining -= h[bucket]; remaining <= 0 && bucket != failureBucket {
			return Latency(1e3 * math.Pow(bucketRatio, float64(bucket)))
		}
	}
	return infiniteLatency
}

// addCounts adds each value of added to total, which it creates if that is nil.
func addCounts[Map ~map[Key]Number, Key comparable, Number int | float64](total, added Map) Map {
	if total == nil {
		total = Map{}
	}
	for key, value := range added {
		total[key] += value
	}
	return total
}

// Timeline has a Histogram for each windowLength from Parameters.StartTime, of the requests that were due in it.
type Timeline map[int]Histogram

// addTimelines adds each timeline of added to total, which it creates if that is nil.
func addTimelines(total, added map[string]Timeline) map[string]Timeline {
	if total == nil {
		total = map[string]Timeline{}
	}
	for class, timeline := range added {
		if total[class] == nil {
			total[class] = Timeline{}
		}
		for window, histogram := range timeline {
			total[class][window] = addCounts(total[class][window], histogram)
		}
	}
	return total
}

// writeText omits a timeline of one window.
func (t Timeline) writeText(w io.Writer, title string) {
	if len(t) > 1 {
		fmt.Fprintf(w, "  %s in each %s, p99 ms (count):", title, windowLength)
		for _, window := range slices.Sorted(maps.Keys(t)) {
			fmt.Fprintf(w, " %s (%d)", t[window].computePercentile(99), t[window].countSamples())
		}
		fmt.Fprintln(w)
	}
}

// Merge combines the reports of generators that ran one workload from one StartTime.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("there is no report to merge")
	}
	first := reports[0]
	merged, rows := &Report{Workload: first.Workload, Parameters: first.Parameters}, map[string]Row{}
	for index, report := range reports {
		if start := report.Parameters.StartTime; start == 0 {
			return nil, fmt.Errorf("report %d is of a run without a start time", index+1)
		} else if report.Workload != first.Workload || start != first.Parameters.StartTime {
			return nil, fmt.Errorf("report %d is of workload %s at time %d, expected %s at time %d",
				index+1, report.Workload, start, first.Workload, first.Parameters.StartTime)
		}
		var seconds float64
		for _, row := range report.Rows {
			rows[row.Class], seconds = addRow(rows[row.Class], row), max(seconds, row.Seconds)
		}
		merged.GeneratorSeconds = append(merged.GeneratorSeconds, seconds)
		merged.StartLagP99 = max(merged.StartLagP99, report.StartLagP99)
		merged.UploadCount += report.UploadCount
		merged.Timelines = addTimelines(merged.Timelines, report.Timelines)
		merged.Cost.addCost(report.Cost, 1)
		merged.Steps.addSteps(report.Steps)
	}
	merged.Cost.Seconds /= float64(len(reports))
	for _, class := range slices.Sorted(maps.Keys(rows)) {
		row, total := rows[class], Histogram{}
		for _, histogram := range merged.Timelines[class] {
			addCounts(total, histogram)
		}
		row.P50, row.P99 = min(total.computePercentile(50), row.Max), min(total.computePercentile(99), row.Max)
		merged.Rows = append(merged.Rows, row)
	}
	return merged, nil
}

// addRow leaves the percentiles out. The rates are over the time of the slowest generator.
func addRow(total, added Row) Row {
	sum := Row{
		Class: added.Class, Count: total.Count + added.Count, FailureCount: total.FailureCount + added.FailureCount,
		FirstFailure: cmp.Or(total.FirstFailure, added.FirstFailure),
		Seconds:      max(total.Seconds, added.Seconds), Max: max(total.Max, added.Max),
	}
	sum.RequestsPerSecond = float64(sum.Count-sum.FailureCount) / sum.Seconds
	sum.MegabytesPerSecond = (total.MegabytesPerSecond*total.Seconds + added.MegabytesPerSecond*added.Seconds) / sum.Seconds
	return sum
}

func (r *Report) writeTimelines(w io.Writer) {
	for _, class := range []string{saveTotalClass, "save-batch", jobClass, "storm"} {
		r.Timelines[class].writeText(w, class)
	}
	if seconds := slices.Sorted(slices.Values(r.GeneratorSeconds)); len(seconds) > 1 {
		fmt.Fprintf(w, "  of %d generators, half had finished after %.1f s, 90%% after %.1f s, and all after %.1f s\n",
			len(seconds), seconds[(len(seconds)-1)/2], seconds[(len(seconds)*9-1)/10], seconds[len(seconds)-1])
	}
}
