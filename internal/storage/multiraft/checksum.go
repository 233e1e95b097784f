package multiraft

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file is a replica's side of CompareReplicas. The checksum command changes no row. It starts a scan only on a
// node that has prepared a job for it, so a replay of the log costs nothing.

const (
	// checksumPageDelay separates the pages of all scans of a node, which limits it to 200,000 rows a second.
	checksumPageDelay = 5 * time.Millisecond
	// checksumPollDuration is the longest wait of a poll. A job ends after checksumJobTimeout without one.
	checksumPollDuration = time.Second
	checksumJobTimeout   = 15 * time.Second
)

// checksumJobs holds the comparisons in which the node takes part.
type checksumJobs struct {
	store *Store
	// pageSlot is held during each checksumPageDelay.
	pageSlot *semaphore.Weighted

	mu   sync.Mutex
	jobs map[checksumRequest]*checksumJob
}

type checksumJob struct {
	ctx    context.Context
	cancel context.CancelFunc
	expiry *time.Timer
	// isStarted belongs to checksumJobs.mu.
	isStarted bool
	// done is closed once reply or err is set.
	done  chan struct{}
	reply checksumReply
	err   error
}

// registerChecksums adds the checksum command to the machines, and serves the calls of CompareReplicas.
func (s *Store) registerChecksums() {
	c := &checksumJobs{store: s, pageSlot: semaphore.NewWeighted(1), jobs: map[checksumRequest]*checksumJob{}}
	for _, machine := range s.config.Machines {
		command := newChecksumCommand(machine.Kind)
		command.Handle(machine.Machine, c.applyMark)
		command.AllowSingleVoter(machine.Machine)
	}
	prepareChecksumMethod.Handle(s.endpoint, core.GuardHandler(s.group, c.servePrepare))
	pollChecksumMethod.Handle(s.endpoint, core.GuardHandler(s.group, c.servePoll))
}

func (c *checksumJobs) servePrepare(_ context.Context, request *checksumRequest) (*codec.Empty, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.jobs[*request] == nil {
		job := &checksumJob{done: make(chan struct{})}
		job.ctx, job.cancel = context.WithCancel(c.store.group.Context())
		job.expiry = time.AfterFunc(checksumJobTimeout, func() { c.removeJob(request, job) })
		c.jobs[*request] = job
	}
	return &codec.Empty{}, nil
}

func (c *checksumJobs) removeJob(request *checksumRequest, job *checksumJob) {
	c.mu.Lock()
	defer c.mu.Unlock()
	job.cancel()
	delete(c.jobs, *request)
}

// applyMark runs on the replica's goroutine.
func (c *checksumJobs) applyMark(tx *fsm.Transaction, _ shard.Key, request *checksumRequest) (checksumMark, error) {
	mark := checksumMark{Descriptor: *tx.Descriptor(), Applied: tx.AppliedPosition()}
	r := c.store.findReplica(mark.Descriptor.ID)
	if r.leadership != nil {
		r.markActive() // The followers of an idle shard would learn of the commit only with its next heartbeat.
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	job := c.jobs[*request]
	if job == nil || job.isStarted || request.Shard != r.id {
		return mark, nil
	}
	job.isStarted, job.reply = true, checksumReply{IsStarted: true, IsDone: true, Applied: mark.Applied}
	reader, snapshot := tx.CaptureReader(c.store.config.DB)
	isRunning := c.store.group.Go(func() {
		defer close(job.done)
		defer job.cancel() // The job remains for later polls, but its context need not.
		job.reply.Checksum, job.reply.RowCount, job.err = r.machine.ComputeChecksum(reader,
			func() error { return c.waitForNextPage(job.ctx) })
		job.err = errors.Join(job.err, snapshot.Close())
	})
	if !isRunning {
		_ = snapshot.Close() // fails only if repeated
	}
	return mark, nil
}

func (c *checksumJobs) waitForNextPage(ctx context.Context) error {
	if err := c.pageSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.pageSlot.Release(1)
	core.Sleep(ctx, checksumPageDelay)
	return ctx.Err()
}

func (c *checksumJobs) servePoll(ctx context.Context, request *checksumRequest) (*checksumReply, error) {
	c.mu.Lock()
	job := c.jobs[*request]
	c.mu.Unlock()
	if job == nil {
		return nil, fmt.Errorf("%w: checksum job %s of shard %s has expired, or the node has restarted",
			core.ErrNotFound, request.ID, request.Shard)
	}
	job.expiry.Reset(checksumJobTimeout)
	select {
	case <-job.done:
		return &job.reply, job.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(checksumPollDuration):
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return &checksumReply{IsStarted: job.isStarted}, nil
}
