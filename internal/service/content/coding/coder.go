// Package coding runs the jobs that encode content and rebuild fragments.
package coding

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/download"
	"github.com/wutong-build/dedupvol/internal/service/content/fragment"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
)

const (
	// maxJobMemoryBytes bounds the memory of a node's encodings, and separately that of its rebuilds.
	maxJobMemoryBytes = 160 << 20
	// maxUrgentMemoryBytes is a further bound for the jobs that saves wait for.
	maxUrgentMemoryBytes = 64 << 20
	// Jobs for more than longJobBlockCount blocks run one at a time, so that they leave memory to the others.
	longJobBlockCount = 1024
)

var errJobStalled = fmt.Errorf("%w: the node reported no progress for %v", core.ErrUnavailable, blobrpc.ProgressTimeout)

// Coder creates fragments, on this node or by a call to another.
type Coder struct {
	*blobrpc.Host
	sumStreams          *blobrpc.StreamPool
	fragments           *fragment.Client
	downloader          *download.Downloader
	uploader            *upload.Uploader
	encodings, rebuilds *jobRunner
	rebuildCounts       nodeCounter
}

// New returns a coder and registers its handlers.
func New(
	local *blobrpc.Host, fragments *fragment.Client, downloads *download.Downloader, uploads *upload.Uploader,
) *Coder {
	c := &Coder{Host: local, fragments: fragments, downloader: downloads, uploader: uploads}
	c.encodings = newJobRunner(local, encodeMethod, local.Pacers.Encodings, c.estimateEncodeMemory, c.encodeContent)
	c.rebuilds = newJobRunner(local, rebuildMethod, local.Pacers.Repairs, c.estimateRebuildMemory, c.rebuildFragments)
	c.sumStreams = blobrpc.NewStreamPool(local, sumMethod, c.serveSum)
	return c
}

func (j *Job) isLong(blockSize int) bool {
	return j.Content.Size > longJobBlockCount*int64(blockSize)
}

// getCellCost bounds the memory of one cell of job.
func (c *Coder) getCellCost(job *Job) int64 {
	return buffer.GetCost(int(min(job.estimateFragmentSize(), int64(c.Store.BlockSize()))))
}

func (j *Job) estimateFragmentSize() int64 { return j.Content.Size/int64(j.Scheme.DataCount) + 1 }

func (j *Job) checkTargets() error {
	if !j.Scheme.IsCoded() || len(j.Targets) != j.Scheme.CountBlobs() {
		return fmt.Errorf("%w: cannot write %d fragments of scheme %s", core.ErrInvalid, len(j.Targets), j.Scheme)
	}
	for fragment, node := range j.Targets {
		if node != 0 && slices.Contains(j.Targets[:fragment], node) {
			return fmt.Errorf("%w: node %s is the target of two fragments", core.ErrInvalid, node)
		}
	}
	return nil
}

// jobFunc executes a job on this node. Each of its steps has a timeout.
type jobFunc func(context.Context, *Job) (*jobResult, error)

// jobRunner runs the jobs of one kind.
type jobRunner struct {
	*blobrpc.Host
	method                         rpc.StreamMethod[Job]
	pacer                          *pacing.Pacer
	estimateMemory                 func(*Job) int64
	execute                        jobFunc
	memory, urgentMemory, longJobs *semaphore.Weighted
	jobs                           *jobTable
}

func newJobRunner(
	local *blobrpc.Host, method rpc.StreamMethod[Job], pacer *pacing.Pacer,
	estimateMemory func(*Job) int64, execute jobFunc,
) *jobRunner {
	r := &jobRunner{
		Host:           local,
		method:         method,
		pacer:          pacer,
		estimateMemory: estimateMemory,
		execute:        execute,
		memory:         semaphore.NewWeighted(maxJobMemoryBytes),
		urgentMemory:   semaphore.NewWeighted(maxUrgentMemoryBytes),
		longJobs:       semaphore.NewWeighted(1),
	}
	r.jobs = &jobTable{ctx: local.Group.Context(), execute: r.executeJob, jobs: map[jobKey]*runningJob{}}
	blobrpc.HandleStream(local, method, r.serveJob)
	return r
}

// runJob runs job on node, which may be this one.
func (r *jobRunner) runJob(ctx context.Context, node core.NodeID, job *Job) (*jobResult, error) {
	if node == r.Self {
		return r.runLocalJob(ctx, job)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(blobrpc.ProgressTimeout, func() {
		r.Peers.MarkUnresponsive(node)
		cancel(errJobStalled)
	})
	defer watchdog.Stop()
	stream, err := blobrpc.OpenStream(ctx, r.Host, r.method, node, job)
	if err != nil {
		r.Peers.MarkUnresponsive(node)
	}
	result := &jobResult{IsPartial: true}
	for err == nil && result.IsPartial {
		watchdog.Reset(blobrpc.ProgressTimeout)
		err = stream.ReceiveMessage(result)
	}
	switch {
	case err == nil:
		return result, nil
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case result.FailedTarget != 0:
		return nil, &blobrpc.TargetError{Node: result.FailedTarget, Err: blobrpc.ClassifyWriteError(err)}
	}
	return nil, blobrpc.ClassifyWriteError(err)
}

func (r *jobRunner) runLocalJob(ctx context.Context, job *Job) (*jobResult, error) {
	if err := job.checkTargets(); err != nil {
		return nil, err
	}
	return r.jobs.runJob(ctx, job)
}

// executeJob waits for the memory of job, and runs it.
func (r *jobRunner) executeJob(ctx context.Context, job *Job) (*jobResult, error) {
	if job.IsUrgent {
		return r.executeWithin(ctx, job, r.urgentMemory, min(r.estimateMemory(job), maxUrgentMemoryBytes))
	}
	if job.isLong(r.Store.BlockSize()) {
		if err := r.longJobs.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer r.longJobs.Release(1)
	}
	cost := min(r.estimateMemory(job), maxJobMemoryBytes)
	if !r.IsSmall(job.Content.Size) {
		// Two jobs sustain the lowest rate. More would share it, and then all seal their fragments at once.
		cost = max(cost, int64((1-r.pacer.GetLevel())*maxJobMemoryBytes/2))
	}
	return r.executeWithin(ctx, job, r.memory, cost)
}

func (r *jobRunner) executeWithin(
	ctx context.Context, job *Job, memory *semaphore.Weighted, cost int64,
) (*jobResult, error) {
	if err := memory.Acquire(ctx, cost); err != nil {
		return nil, err
	}
	defer memory.Release(cost)
	return r.execute(ctx, job)
}

// serveJob sends partial results while the job runs, and so notices when the caller is gone.
func (r *jobRunner) serveJob(ctx context.Context, job *Job, stream blobrpc.ServerStream) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finished := make(chan hedge.Outcome[*jobResult], 1)
	go func() {
		result, err := r.runLocalJob(ctx, job)
		finished <- hedge.Outcome[*jobResult]{Result: result, Err: err}
	}()
	for {
		select {
		case final := <-finished:
			if failure, ok := errors.AsType[*blobrpc.TargetError](final.Err); ok {
				_ = stream.SendMessage(&jobResult{IsPartial: true, FailedTarget: failure.Node}) // The error follows.
			}
			if final.Err != nil {
				return final.Err
			}
			return stream.SendMessage(final.Result)
		case <-time.After(hedge.StallDelay):
		}
		stream.ExtendDeadline()
		if err := stream.SendMessage(&jobResult{IsPartial: true}); err != nil {
			return err
		}
	}
}
