package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"
	"text/tabwriter"
	"time"
)

// Latency prints in milliseconds.
type Latency time.Duration

// infiniteLatency is the latency of a failed request.
const infiniteLatency Latency = math.MaxInt64

func (l Latency) String() string {
	if l == infiniteLatency {
		return "inf"
	}
	return strconv.FormatFloat(float64(l)/float64(time.Millisecond), 'f', 2, 64)
}

// MarshalJSON returns a number of milliseconds, or the string "inf".
func (l Latency) MarshalJSON() ([]byte, error) {
	if l == infiniteLatency {
		return []byte(`"inf"`), nil
	}
	return []byte(l.String()), nil
}

// UnmarshalJSON accepts the result of MarshalJSON.
func (l *Latency) UnmarshalJSON(text []byte) error {
	if string(text) == `"inf"` {
		*l = infiniteLatency
		return nil
	}
	milliseconds, err := strconv.ParseFloat(string(text), 64)
	*l = Latency(milliseconds * float64(time.Millisecond))
	return err
}

// Row summarizes one class of requests. Rates count successes over the whole phase.
type Row struct {
	Class              string  `json:"class"`
	Count              int     `json:"count"`
	FailureCount       int     `json:"failures"`
	FirstFailure       string  `json:"first_failure,omitempty"`
	Seconds            float64 `json:"seconds"`
	RequestsPerSecond  float64 `json:"requests_per_second"`
	MegabytesPerSecond float64 `json:"megabytes_per_second"`
	P50                Latency `json:"p50_ms"`
	P99                Latency `json:"p99_ms"`
	Max                Latency `json:"max_ms"`
	// MaxRate is the result of a search: the mean rate of saves or jobs in the trial that the row describes.
	MaxRate float64 `json:"max_rate,omitempty"`
}

// Report is the result of one run.
type Report struct {
	Workload   string     `json:"workload"`
	Parameters Parameters `json:"parameters"`
	Rows       []Row      `json:"rows"`
	// StartLagP99 is how late an open loop started its requests. The latencies include it.
	StartLagP99 Latency `json:"start_lag_p99_ms,omitempty"`
	// UploadCount is the number of a storm's agents that sent bytes.
	UploadCount int     `json:"upload_count,omitempty"`
	Trials      []Trial `json:"trials,omitempty"`
	Cost        Cost    `json:"cost,omitzero"`
	Steps       Steps   `json:"steps,omitzero"`
	// Timelines has the latencies of each class, if the run had a StartTime.
	Timelines map[string]Timeline `json:"timelines,omitempty"`
	// GeneratorSeconds has the length of each run of a merged report.
	GeneratorSeconds []float64 `json:"generator_seconds,omitempty"`
}

func (r *Report) addSamples(samples *recorder, elapsed time.Duration) {
	r.Rows = append(r.Rows, samples.summarizeSamples(elapsed)...)
	for class, s := range samples.classes {
		if len(s.timeline) > 0 {
			r.Timelines = addTimelines(r.Timelines, map[string]Timeline{class: s.timeline})
		}
	}
}

// findRow returns an empty row if class had no requests.
func (r *Report) findRow(class string) Row {
	if index := slices.IndexFunc(r.Rows, func(row Row) bool { return row.Class == class }); index >= 0 {
		return r.Rows[index]
	}
	return Row{Class: class}
}

// WriteText prints the report as a table.
func (r *Report) WriteText(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\tcount\tfailures\tseconds\trequests/s\tMB/s\tp50 ms\tp99 ms\tmax ms\n", r.Workload)
	for _, row := range r.Rows {
		fmt.Fprintf(table, "  %s\t%d\t%d\t%.1f\t%.1f\t%.1f\t%s\t%s\t%s\n", row.Class, row.Count, row.FailureCount,
			row.Seconds, row.RequestsPerSecond, row.MegabytesPerSecond, row.P50, row.P99, row.Max)
	}
	r.writeTrials(table)
	r.writeLimit(table)
	r.writeTimelines(table)
	r.Steps.writeText(table)
	r.Cost.writeText(table)
	if r.UploadCount > 0 {
		fmt.Fprintf(table, "  uploads: %d\n", r.UploadCount)
	}
	if r.StartLagP99 > 0 {
		fmt.Fprintf(table, "  start lag p99: %s ms\n", r.StartLagP99)
	}
	return table.Flush()
}

func (r *Report) writeTrials(w io.Writer) {
	jobs := r.findRow(jobClass)
	isJobSearch := slices.Contains(r.Rows, jobs)
	for _, trial := range r.Trials {
		latencies := fmt.Sprintf("saves/s: p99 of duplicates %s ms, new %s ms", trial.DuplicateP99, trial.NewP99)
		if isJobSearch {
			latencies = fmt.Sprintf("jobs/s: p99 %s ms", trial.JobP99)
		}
		fmt.Fprintf(w, "  trial at %.0f %s, start lag %s ms; %d failures\n",
			trial.Rate, latencies, trial.StartLagP99, trial.FailureCount)
	}
	switch {
	case len(r.Trials) == 0:
	case isJobSearch:
		fmt.Fprintf(w, "  highest rate that passed: %.0f jobs/s\n", jobs.MaxRate)
	default:
		fmt.Fprintf(w, "  highest rate that passed: %.0f saves/s for duplicates, %.0f for new files\n",
			r.findRow(duplicateClass).MaxRate, r.findRow(newClass).MaxRate)
	}
}

// recorder keeps every latency, so percentiles are exact.
type recorder struct {
	// startTime, if not zero, is the Unix time from which timelines are kept too.
	startTime int64
	mutex     sync.Mutex
	classes   map[string]*samples
}

func (r *run) newRecorder() *recorder { return &recorder{startTime: r.StartTime} }

type samples struct {
	timeline  Timeline
	row       Row
	latencies []Latency
	byteCount int64
}

func (r *recorder) recordSample(class string, start time.Time, latency time.Duration, size int64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.classes == nil {
		r.classes = map[string]*samples{}
	}
	s := r.classes[class]
	if s == nil {
		s = &samples{timeline: Timeline{}}
		r.classes[class] = s
	}
	sample := Latency(latency)
	if err == nil {
		s.byteCount += size
	} else {
		sample, s.row.FirstFailure = infiniteLatency, cmp.Or(s.row.FirstFailure, err.Error())
		s.row.FailureCount++
	}
	if s.latencies = append(s.latencies, sample); r.startTime != 0 {
		window := int(start.Sub(time.Unix(r.startTime, 0)) / windowLength)
		s.timeline[window] = addCounts(s.timeline[window], Histogram{findBucket(sample): 1})
	}
}

func (r *recorder) summarizeSamples(elapsed time.Duration) (rows []Row) {
	for _, class := range slices.Sorted(maps.Keys(r.classes)) {
		s := r.classes[class]
		slices.Sort(s.latencies)
		getPercentile := func(percent int) Latency { return s.latencies[(len(s.latencies)*percent+99)/100-1] }
		row := s.row
		row.Class, row.Count, row.Seconds = class, len(s.latencies), elapsed.Seconds()
		row.RequestsPerSecond = float64(row.Count-row.FailureCount) / row.Seconds
		row.MegabytesPerSecond = float64(s.byteCount) / 1e6 / row.Seconds
		row.P50, row.P99, row.Max = getPercentile(50), getPercentile(99), getPercentile(100)
		rows = append(rows, row)
	}
	return rows
}
