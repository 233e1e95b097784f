package bench

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/client"
)

// This file uses only those parts of the client that every release has. Built in the tree of an earlier release, it
// measures that release's batches (docs/internals/benchmarking.md).

const (
	jobClass = "job"
	jobP99   = Latency(100 * time.Millisecond)
	// The number of files in a job is log-uniform between these bounds, which gives the mean meanJobLength.
	minJobLength  = 3
	maxJobLength  = 200
	meanJobLength = 47
)

// jobLoad is one open loop of jobs. A job saves a directory, and waits for all of its files.
type jobLoad struct {
	*run
	native nativeStore

	mutex        sync.Mutex
	acknowledged [][]file
}

// runJobs starts r.Rate jobs in each second. Afterwards it reads some files of each job back.
func runJobs(ctx context.Context, r *run) error {
	return r.withJobs(ctx, true, func(load *jobLoad) error {
		fileCount := int(r.Rate * r.Duration.Seconds() * meanJobLength)
		return r.withPool(ctx, fileCount, r.getFixedSize, func(drawFile func() file) error {
			return r.runOpenLoop(ctx, load.scheduleJobs(func(length int) []file {
				files, pipeline := make([]file, length), 1+r.random.IntN(pipelineCount)
				for index := range files {
					files[index] = r.chooseSave(drawFile, r.getFixedSize, nil).file
					files[index].pipeline = pipeline
				}
				return files
			}))
		})
	})
}

// withJobs calls execute, and then verifyJob for each acknowledged job if verifiesJobs is set.
func (r *run) withJobs(ctx context.Context, verifiesJobs bool, execute func(*jobLoad) error) error {
	native, err := r.getNativeStore()
	if err != nil {
		return err
	}
	load := &jobLoad{run: r, native: native}
	if err := execute(load); err != nil || !verifiesJobs {
		return err
	}
	checks := generateOperations(len(load.acknowledged), func(index int) operation {
		files := load.acknowledged[index]
		return operation{file: files[0], action: func(ctx context.Context, _ *run, _ file) error {
			return load.verifyJob(ctx, files)
		}}
	})
	return dispatchOperations(ctx, untimedClients, checks, r.performOperation)
}

// scheduleJobs yields Poisson arrivals.
func (l *jobLoad) scheduleJobs(drawFiles func(length int) []file) iter.Seq[operation] {
	return func(yield func(operation) bool) {
		meanInterval := float64(time.Second) / l.Rate
		for offset := time.Duration(0); offset < l.Duration; {
			length := int(minJobLength * math.Pow(float64(maxJobLength+1)/minJobLength, l.random.Float64()))
			job := l.newJob(jobClass, drawFiles(length))
			if job.offset = offset; !yield(job) {
				return
			}
			offset += time.Duration(l.random.ExpFloat64()*meanInterval) + 1
		}
	}
}

func (l *jobLoad) newJob(class string, files []file) operation {
	job := operation{class: class, file: files[0]}
	for _, f := range files[1:] {
		job.file.size += f.size
	}
	job.action = func(ctx context.Context, _ *run, _ file) error { return l.saveJob(ctx, files) }
	return job
}

// saveJob sends each batch as soon as it is full.
func (l *jobLoad) saveJob(ctx context.Context, files []file) error {
	var requests errgroup.Group
	var data []byte
	batch, start := &client.Batch{}, 0
	for index, f := range files {
		data = slices.Grow(data[:0], int(f.size))[:f.size]
		_, _ = io.ReadFull(l.generator.openContent(f), data) // The generator cannot fail.
		if batch.Put(l.formatFullPath(f), data, "", nil); batch.IsFull() || index == len(files)-1 {
			sent, sentFiles := batch, files[start:index+1]
			requests.Go(func() error { return l.applySaves(ctx, sent, sentFiles) })
			batch, start = &client.Batch{}, index+1
		}
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.acknowledged = append(l.acknowledged, files)
	return nil
}

func (l *jobLoad) formatFullPath(f file) string { return l.native.prefix + l.formatPath(f) }

func (l *jobLoad) applySaves(ctx context.Context, batch *client.Batch, files []file) error {
	results, err := l.native.client.ApplyBatch(ctx, batch)
	if err == nil && !slices.EqualFunc(results, files, func(result client.BatchResult, f file) bool {
		return result.Path == l.formatFullPath(f) && result.Size == f.size
	}) {
		return fmt.Errorf("%w: the paths or sizes of %d results differ from those sent", ErrWrongAnswer, len(results))
	}
	if err == nil {
		l.recordState(savedState, files...)
	}
	return err
}

// verifyJob reads the first, middle and last of files, and then deletes all, which fails if one is absent.
func (l *jobLoad) verifyJob(ctx context.Context, files []file) error {
	for _, index := range []int{0, len(files) / 2, len(files) - 1} {
		if err := readFile(ctx, l.run, files[index]); err != nil {
			return err
		}
	}
	if l.KeepsFiles {
		return nil
	}
	var batch client.Batch
	for _, f := range files {
		batch.Delete(l.formatFullPath(f))
	}
	_, err := l.native.client.ApplyBatch(ctx, &batch)
	return err
}

// runJobSearch makes r.Count trials of runJobs, the first at r.Rate.
func runJobSearch(ctx context.Context, r *run) error {
	search := rateSearch{best: Row{Class: jobClass}, maxP99: jobP99}
	for number, rate := 0, r.Rate; number < r.Count; number, rate = number+1, chooseNextRate(&search) {
		report, trial, err := r.runTrial(ctx, number, rate, runJobs)
		if err != nil {
			return err
		}
		if search.recordTrial(trial, report.findRow(jobClass)); rate == search.best.MaxRate {
			r.report.StartLagP99 = trial.StartLagP99
		}
	}
	r.report.Rows = []Row{search.best}
	return nil
}
