package repair

import (
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// pollTimeout bounds one query for a running repair. The caller asks again.
const pollTimeout = time.Second

// job is an on-demand repair, shared by all the saves that wait for its content.
type job struct {
	fingerprint core.Fingerprint
	done        chan struct{}
	repaired    core.Content
	err         error
}

// PollRepair is index.MachineConfig.PollRepair.
func (r *Repairer) PollRepair(ctx context.Context, fingerprint core.Fingerprint) (core.Content, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	r.mu.Lock()
	shared, isRunning := r.jobs[fingerprint]
	if !isRunning {
		shared = &job{fingerprint: fingerprint, done: make(chan struct{})}
		r.jobs[fingerprint] = shared
	}
	r.mu.Unlock()
	if !isRunning {
		select {
		case r.urgentJobs <- shared:
		case <-ctx.Done():
			r.finishJob(shared)
		}
	}
	select {
	case <-shared.done:
		return shared.repaired, shared.err
	case <-ctx.Done():
		return core.Content{}, nil
	}
}

// runUrgentJobs is the task that runs the jobs of PollRepair.
func (r *Repairer) runUrgentJobs(ctx context.Context, _ *multiraft.Leader) {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		select {
		case started := <-r.urgentJobs:
			running.Go(func() {
				defer r.finishJob(started)
				// A job that loses its task ends without a result, and the next query starts it again.
				repaired, err := r.repairContent(ctx, goal{fingerprint: started.fingerprint, isUrgent: true})
				if ctx.Err() == nil {
					started.repaired, started.err = repaired, err
				}
			})
		case <-ctx.Done():
			return
		}
	}
}

func (r *Repairer) finishJob(finished *job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.jobs, finished.fingerprint)
	close(finished.done)
}
