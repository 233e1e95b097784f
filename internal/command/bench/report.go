package bench

import (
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
	if count := float64(r.Cost.RequestCount); count > 0 {
		fmt.Fprintf(table, "  CPU per request: servers %.3f ms, load generator %.3f ms\n",
			1e3*r.Cost.ServerCPUSeconds/count, 1e3*r.Cost.GeneratorCPUSeconds/count)
		fmt.Fprintf(table, "  written per request: servers %.1f kB, devices %.1f kB\n",
			float64(r.Cost.WriteBytes)/1e3/count, float64(r.Cost.DeviceBytes)/1e3/count)
	}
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
	mutex   sync.Mutex
	classes map[string]*samples
}

type samples struct {
	row       Row
	latencies []Latency
	byteCount int64
}

func (r *recorder) recordSample(class string, latency time.Duration, size int64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.classes == nil {
		r.classes = map[string]*samples{}
	}
	s := r.classes[class]
	if s == nil {
		s = &samples{}
		r.classes[class] = s
	}
	if err == nil {
		s.latencies, s.byteCount = append(s.latencies, Latency(latency)), s.byteCount+size
		return
	}
	s.latencies = append(s.latencies, infiniteLatency)
	if s.row.FailureCount++; s.row.FailureCount == 1 {
		s.row.FirstFailure = err.Error()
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
