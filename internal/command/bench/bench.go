// Package bench measures a store, through the native API or S3, and checks every answer.
//
// The seed fixes the sequence of operations, their sizes and their schedule. Bytes and paths are
// unique to each run, so that "new" content is new on a store that ran the same seed before.
// Generators on several machines run one load if they share a content key and a start time.
package bench

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// Parameters scale a workload. A zero field takes the workload's default.
type Parameters struct {
	Clients  int           `json:"clients,omitempty"`
	Count    int           `json:"count,omitempty"`
	Size     int64         `json:"size,omitempty"`
	Duration time.Duration `json:"duration_ns,omitempty"`
	// Rate is the mean number of saves per second of an open loop.
	Rate float64 `json:"rate,omitempty"`
	// BulkRate adds this many bytes per second of large new uploads to an open loop.
	BulkRate int64  `json:"bulk_rate,omitempty"`
	Seed     uint64 `json:"seed"`
	// Corpus, if not empty, replaces incompressible bytes. CorpusName labels it in the report.
	Corpus     Corpus `json:"-"`
	CorpusName string `json:"corpus,omitempty"`
	// KeepsFiles leaves the saved files in the store.
	KeepsFiles bool `json:"-"`
	// ServerPIDs, if not empty, names the store's processes on this machine, whose Cost is reported.
	ServerPIDs []int `json:"-"`
	// RequestLog, if not nil, gets a line for each timed request.
	RequestLog *log.Logger `json:"-"`

	// ProjectCount is the number of prefixes of a fleet workload.
	ProjectCount int `json:"projects,omitempty"`
	// ContentKey, if not empty, fixes the bytes of a fleet workload's pool, and of the file of storm and pull.
	ContentKey string `json:"content_key,omitempty"`
	// StartTime, if not zero, is the Unix time of the first timed phase. The report can then be merged, and its Cost
	// covers the time from Warmup to Duration.
	StartTime int64         `json:"start_time,omitempty"`
	Warmup    time.Duration `json:"warmup_ns,omitempty"`
	Floor     Floor         `json:"-"`
	// AccessLogs lists the files from which the Steps of the timed phases are read.
	AccessLogs []string `json:"-"`
	// LedgerPath, if not empty, names the ledger that a fleet workload appends to, and that fleet-verify reads.
	LedgerPath string `json:"-"`
}

// run is the state of one execution of a workload.
type run struct {
	Parameters
	store     Store
	prefix    string
	generator generator
	// random and lastID belong to the goroutine that generates operations.
	random *rand.Rand
	lastID uint64
	// contentBase is added to the IDs of new content, which then differ from those of other runs and of shared content.
	contentBase uint64
	// requestCount and newBytes cover the timed phases.
	requestCount, newBytes atomic.Int64
	// stored holds the acknowledged files that no operation is using.
	stored fileQueue
	// deleted holds a sample of the files whose deletion was acknowledged.
	deleted fileQueue
	report  Report
	ledger  ledger
}

// Run executes the named workload, then reads back and deletes what it saved. A failed request of
// a timed phase is counted in the report. A wrong answer, or any other failure, is an error.
func Run(ctx context.Context, store Store, name string, parameters Parameters) (*Report, error) {
	index := slices.IndexFunc(Workloads, func(workload Workload) bool { return workload.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("unknown workload %q", name)
	}
	defaults := Workloads[index].defaults
	parameters.Clients = cmp.Or(parameters.Clients, defaults.Clients)
	parameters.Count = cmp.Or(parameters.Count, defaults.Count)
	parameters.Size = cmp.Or(parameters.Size, defaults.Size)
	parameters.Duration = cmp.Or(parameters.Duration, defaults.Duration)
	parameters.Rate = cmp.Or(parameters.Rate, defaults.Rate)
	parameters.ProjectCount = cmp.Or(parameters.ProjectCount, defaults.ProjectCount)
	r := newRun(store, generatePrefix(name), parameters)
	report, err := r.executeAndVerify(ctx, Workloads[index].execute)
	if err != nil {
		return nil, fmt.Errorf("workload %s, whose files remain under %s: %w", name, r.prefix, err)
	}
	report.Workload, report.Parameters = name, parameters
	return report, nil
}

func generatePrefix(name string) string {
	return name + "-" + strings.ToLower(cryptorand.Text()[:10]) + "/"
}

func newRun(store Store, prefix string, parameters Parameters) *run {
	random := rand.New(rand.NewPCG(parameters.Seed, 0))
	return &run{
		Parameters: parameters, store: store, prefix: prefix,
		generator: newGenerator(parameters.Corpus, parameters.ContentKey), random: random, contentBase: rand.Uint64(),
	}
}

func (r *run) executeAndVerify(ctx context.Context, execute func(context.Context, *run) error) (*Report, error) {
	if err := execute(ctx, r); err != nil {
		return nil, err
	}
	return &r.report, r.verifyFiles(ctx)
}

func (r *run) verifyFiles(ctx context.Context) error {
	if err := r.runUntimed(ctx, checkAbsent, r.deleted.files); err != nil {
		return err
	}
	if err := r.runUntimed(ctx, readFile, r.stored.files); err != nil || r.KeepsFiles {
		return err
	}
	return r.runUntimed(ctx, removeFile, r.stored.files)
}

// newFile returns an unused path with new content.
func (r *run) newFile(size int64) file {
	r.lastID++
	return file{pathID: r.lastID, contentID: r.contentBase + r.lastID, size: size}
}

// newSharedFile returns an unused path with the content that all runs with the same ContentKey have for size.
func (r *run) newSharedFile(size int64) file { return r.newDuplicate(file{size: size}) }

func (r *run) getNativeStore() (nativeStore, error) {
	store, isNative := r.store.(nativeStore)
	if !isNative {
		return store, errors.New("this workload needs the native API")
	}
	return store, nil
}

// newDuplicate returns an unused path with the content of original.
func (r *run) newDuplicate(original file) file {
	original.pathID = r.newFile(0).pathID
	return original
}

// formatPath preserves the order of path IDs within a pipeline.
func (r *run) formatPath(f file) string {
	if f.build > 0 {
		return fmt.Sprintf("%sp%04d/%d/%016x", r.prefix, f.pipeline, f.build, f.pathID)
	}
	if f.pipeline > 0 {
		return fmt.Sprintf("%spipeline-%03d/%010d", r.prefix, f.pipeline, f.pathID)
	}
	return fmt.Sprintf("%s%010d", r.prefix, f.pathID)
}
