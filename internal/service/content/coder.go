package content

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

const (
	// maxJobMemoryBytes bounds the memory of a node's encodings, and separately that of its rebuilds.
	maxJobMemoryBytes = 160 << 20
	// Jobs for more than longJobBlockCount blocks run one at a time, so that they leave memory to the others.
	longJobBlockCount = 1024
)

var errJobStalled = fmt.Errorf("%w: the node reported no progress for %v", core.ErrUnavailable, progressTimeout)

// coder creates fragments, on this node or by a call to another.
type coder struct {
	*host
	uploader            *uploader
	receiver            *receiver
	encodings, rebuilds *jobRunner
	// spreadsRebuilds is codingResult.IsUncongested of the last rebuild that this node directed.
	spreadsRebuilds atomic.Bool
}

func newCoder(local *host, uploads *uploader, writes *receiver) *coder {
	c := &coder{host: local, uploader: uploads, receiver: writes}
	c.encodings = newJobRunner(local, encodeMethod, c.estimateEncodeMemory, c.encodeContent)
	c.rebuilds = newJobRunner(local, rebuildMethod, c.estimateRebuildMemory, c.rebuildFragments)
	return c
}

func (h *host) isLongJob(job *codingJob) bool {
	return job.Content.Size > longJobBlockCount*int64(h.store.BlockSize())
}

// getCellCost bounds the memory of one cell of job.
func (c *coder) getCellCost(job *codingJob) int64 {
	return getBufferCost(int(min(job.estimateFragmentSize(), int64(c.store.BlockSize()))))
}

func (j *codingJob) estimateFragmentSize() int64 { return j.Content.Size/int64(j.Scheme.DataCount) + 1 }

func (j *codingJob) checkTargets() error {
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
type jobFunc func(context.Context, *codingJob) (*codingResult, error)

// jobRunner runs the jobs of one kind.
type jobRunner struct {
	*host
	method           rpc.StreamMethod[codingJob]
	estimateMemory   func(*codingJob) int64
	execute          jobFunc
	memory, longJobs *semaphore.Weighted
	jobs             *jobTable
}

func newJobRunner(
	local *host, method rpc.StreamMethod[codingJob], estimateMemory func(*codingJob) int64, execute jobFunc,
) *jobRunner {
	r := &jobRunner{
		host:           local,
		method:         method,
		estimateMemory: estimateMemory,
		execute:        execute,
		memory:         semaphore.NewWeighted(maxJobMemoryBytes),
		longJobs:       semaphore.NewWeighted(1),
	}
	r.jobs = &jobTable{ctx: local.group.Context(), execute: r.executeJob, jobs: map[jobKey]*runningJob{}}
	handleStream(local, method, r.serveJob)
	return r
}

// runJob runs job on node, which may be this one.
func (r *jobRunner) runJob(ctx context.Context, node core.NodeID, job *codingJob) (*codingResult, error) {
	if node == r.self {
		return r.runLocalJob(ctx, job)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(progressTimeout, func() {
		r.peers.markSlow(node)
		cancel(errJobStalled)
	})
	defer watchdog.Stop()
	stream, err := openStream(ctx, r.host, r.method, node, job)
	if err != nil {
		r.peers.markSlow(node)
	}
	result := &codingResult{IsPartial: true}
	for err == nil && result.IsPartial {
		watchdog.Reset(progressTimeout)
		err = stream.ReceiveMessage(result)
	}
	switch {
	case err == nil:
		return result, nil
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	}
	return nil, classifyWriteError(err)
}

func (r *jobRunner) runLocalJob(ctx context.Context, job *codingJob) (*codingResult, error) {
	if err := job.checkTargets(); err != nil {
		return nil, err
	}
	return r.jobs.runJob(ctx, job)
}

// executeJob waits for the memory of job, and runs it.
func (r *jobRunner) executeJob(ctx context.Context, job *codingJob) (*codingResult, error) {
	if r.isLongJob(job) {
		if err := r.longJobs.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer r.longJobs.Release(1)
	}
	cost := min(r.estimateMemory(job), maxJobMemoryBytes)
	if !r.isSmall(job.Content.Size) {
		// Two jobs sustain the lowest rate. More would share it, and then all seal their fragments at once.
		cost = max(cost, int64((1-r.pacers.congestion.getLevel())*maxJobMemoryBytes/2))
	}
	if err := r.memory.Acquire(ctx, cost); err != nil {
		return nil, err
	}
	defer r.memory.Release(cost)
	return r.execute(ctx, job)
}

// serveJob sends partial results while the job runs, and so notices when the caller is gone.
func (r *jobRunner) serveJob(ctx context.Context, job *codingJob, stream serverStream) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finished := make(chan outcome[*codingResult], 1)
	go func() {
		result, err := r.runLocalJob(ctx, job)
		finished <- outcome[*codingResult]{result: result, err: err}
	}()
	for {
		select {
		case final := <-finished:
			if final.err != nil {
				return final.err
			}
			return stream.SendMessage(final.result)
		case <-time.After(stallDelay):
		}
		stream.extendDeadline()
		if err := stream.SendMessage(&codingResult{IsPartial: true}); err != nil {
			return err
		}
	}
}
