package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// maxInFlight bounds the connections of an open loop. Later requests wait, and the wait counts.
	maxInFlight    = 10_000
	untimedClients = 32
)

// action performs one request on a file and checks its answer.
type action func(context.Context, *run, file) error

type operation struct {
	// class names the row of the report. total, if not empty, names a second row that sums classes.
	class, total string
	// getClass, if not nil, replaces class after the action.
	getClass func() string
	action   action
	file     file
	// offset is the scheduled start in an open loop, relative to the start of the phase.
	offset time.Duration
}

func saveFile(ctx context.Context, r *run, f file) error {
	return r.store.putFile(ctx, r.formatPath(f), r.generator.openContent(f))
}

func readFile(ctx context.Context, r *run, f file) error {
	body, err := r.store.getFile(ctx, r.formatPath(f))
	if err == nil {
		defer body.Close()
		err = r.generator.verifyContent(f, body)
	}
	return err
}

func removeFile(ctx context.Context, r *run, f file) error {
	return r.store.deleteFile(ctx, r.formatPath(f))
}

func checkAbsent(ctx context.Context, r *run, f file) error {
	switch err := readFile(ctx, r, f); {
	case err == nil:
		return fmt.Errorf("%w: a deleted file is readable", ErrWrongAnswer)
	case !errors.Is(err, client.ErrNotFound):
		return err
	}
	return nil
}

// enqueueAfter returns an action that pushes its file to queue if first succeeds.
func enqueueAfter(first action, queue *fileQueue) action {
	return func(ctx context.Context, r *run, f file) error {
		err := first(ctx, r, f)
		if err == nil {
			queue.pushFile(f)
		}
		return err
	}
}

func (r *run) performOperation(ctx context.Context, o operation) error {
	err := o.action(ctx, r, o.file)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrHashMismatch) {
		err = fmt.Errorf("%w: %w", ErrWrongAnswer, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.formatPath(o.file), err)
	}
	return nil
}

// runUntimed applies an action to files, to prepare or verify a workload.
func (r *run) runUntimed(ctx context.Context, act action, files []file) error {
	operations := generateOperations(len(files), func(index int) operation {
		return operation{action: act, file: files[index]}
	})
	return dispatchOperations(ctx, untimedClients, operations, r.performOperation)
}

// runClosedLoop keeps clientCount requests in flight, and times each from its actual start.
func (r *run) runClosedLoop(ctx context.Context, clientCount int, operations iter.Seq[operation]) error {
	return r.measureCost(ctx, func() error { return r.runPhase(ctx, clientCount, operations, false) })
}

// runOpenLoop starts each operation at its offset, however slow the store is, and times it from then.
func (r *run) runOpenLoop(ctx context.Context, operations iter.Seq[operation]) error {
	runtime.GC() // The garbage of the preparation would otherwise bring a collection forward into a burst.
	return r.measureCost(ctx, func() error { return r.runPhase(ctx, maxInFlight, operations, true) })
}

func (r *run) runPhase(ctx context.Context, workerLimit int, operations iter.Seq[operation], isOpen bool) error {
	latencies, lags := r.newRecorder(), &recorder{}
	accessLogs, err := openAccessLogs(r.AccessLogs)
	for _, file := range accessLogs {
		defer file.Close()
	}
	if err != nil {
		return err
	}
	stopProbes, err := r.Floor.startProbes(ctx, latencies)
	if err != nil {
		return err
	}
	phaseStart := time.Now()
	err = dispatchOperations(ctx, workerLimit, operations, func(ctx context.Context, o operation) error {
		r.requestCount.Add(1)
		start := time.Now()
		if isOpen {
			scheduled := phaseStart.Add(o.offset)
			lags.recordSample("", start, start.Sub(scheduled), 0, nil)
			start = scheduled
		}
		err := r.performOperation(ctx, o)
		if errors.Is(err, ErrWrongAnswer) {
			return err
		}
		latency := time.Since(start)
		if o.getClass != nil {
			o.class = o.getClass()
		}
		if err == nil && strings.HasPrefix(o.class, newClass) {
			r.newBytes.Add(o.file.size)
		}
		r.logRequest(start, o.class, latency, err)
		latencies.recordSample(o.class, start, latency, o.file.size, err)
		if o.total != "" {
			latencies.recordSample(o.total, start, latency, o.file.size, err)
		}
		return nil
	})
	elapsed := time.Since(phaseStart)
	stopProbes()
	r.report.addSamples(latencies, elapsed)
	for _, row := range lags.summarizeSamples(elapsed) {
		r.report.StartLagP99 = row.P99
	}
	if len(accessLogs) > 0 {
		core.Sleep(ctx, accessLogDelay)
	}
	for _, file := range accessLogs {
		err = errors.Join(err, r.report.Steps.readAccessLog(file, phaseStart))
	}
	return err
}

func (r *run) logRequest(start time.Time, class string, latency time.Duration, err error) {
	if r.RequestLog == nil {
		return
	}
	outcome := "ok"
	if err != nil {
		outcome = "failed"
	}
	r.RequestLog.Printf("%.3f %s %s %s", float64(start.UnixMilli())/1e3, class, Latency(latency), outcome)
}

// dispatchOperations performs each operation no earlier than its offset. It adds a worker only
// when none is idle, so that goroutines and their grown stacks are reused.
func dispatchOperations(
	parent context.Context, workerLimit int, operations iter.Seq[operation],
	perform func(context.Context, operation) error,
) error {
	group, ctx := errgroup.WithContext(parent)
	queue, start, workerCount := make(chan operation), time.Now(), 0
	for o := range operations {
		if wait := o.offset - time.Since(start); ctx.Err() != nil || wait > 0 && !core.Sleep(ctx, wait) {
			break
		}
		select {
		case queue <- o:
			continue
		default:
		}
		if workerCount < workerLimit {
			workerCount++
			group.Go(func() error {
				for next, ok := o, true; ok; next, ok = <-queue {
					if err := perform(ctx, next); err != nil {
						return err
					}
				}
				return nil
			})
			continue
		}
		select {
		case queue <- o:
		case <-ctx.Done():
		}
	}
	close(queue)
	return cmp.Or(group.Wait(), context.Cause(parent))
}

func generateOperations(count int, build func(index int) operation) iter.Seq[operation] {
	return func(yield func(operation) bool) {
		for index := range count {
			if !yield(build(index)) {
				return
			}
		}
	}
}
