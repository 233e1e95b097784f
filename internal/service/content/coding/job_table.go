package coding

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

var errJobTakenOver = fmt.Errorf("%w: a later caller has taken over the job", core.ErrUnavailable)

// jobTable lets a job outlive the index leader that started it. The next leader asks for the same
// fragments, and takes the job over with its targets.
//
// A result goes to one caller only. A second could list its blobs again after they were unlisted and deleted.
type jobTable struct {
	ctx     context.Context
	execute jobFunc

	mu   sync.Mutex
	jobs map[jobKey]*runningJob
}

// jobKey is equal for jobs that differ only in the hosts of their sources and targets.
type jobKey struct {
	fingerprint core.Fingerprint
	scheme      core.Scheme
	source      core.EncodingID
	// fragmentMask has a bit for each fragment index that the job writes.
	fragmentMask uint64
	isUrgent     bool
}

// jobCaller receives one outcome, and has the capacity for it.
type jobCaller chan hedge.Outcome[*jobResult]

type runningJob struct {
	key       jobKey
	startedAt time.Time
	cancel    context.CancelFunc
	caller    jobCaller // guarded by jobTable.mu
}

func (j *Job) getKey() jobKey {
	key := jobKey{fingerprint: j.Content.Fingerprint, scheme: j.Scheme, isUrgent: j.IsUrgent}
	if j.Content.Encoding != nil {
		key.source = j.Content.Encoding.ID
	}
	for fragment, node := range j.Targets {
		if node != 0 {
			key.fragmentMask |= 1 << fragment
		}
	}
	return key
}

// runJob starts job or takes it over, and waits for its result. If ctx ends first, the job waits for another
// caller for blobrpc.IdleTimeout, plus as long as it has run.
func (t *jobTable) runJob(ctx context.Context, job *Job) (*jobResult, error) {
	caller := make(jobCaller, 1)
	running := t.attachCaller(job, caller)
	select {
	case final := <-caller:
		return final.Result, final.Err
	case <-ctx.Done():
		time.AfterFunc(blobrpc.IdleTimeout+time.Since(running.startedAt), func() { t.cancelJob(running, caller) })
		return nil, ctx.Err()
	}
}

func (t *jobTable) attachCaller(job *Job, caller jobCaller) *runningJob {
	key := job.getKey()
	t.mu.Lock()
	defer t.mu.Unlock()
	if running := t.jobs[key]; running != nil {
		running.caller <- hedge.Outcome[*jobResult]{Err: errJobTakenOver}
		running.caller = caller
		return running
	}
	ctx, cancel := context.WithCancel(t.ctx)
	running := &runningJob{key: key, startedAt: time.Now(), cancel: cancel, caller: caller}
	t.jobs[key] = running
	go func() {
		result, err := t.execute(ctx, job)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.removeJob(running)
		running.caller <- hedge.Outcome[*jobResult]{Result: result, Err: err}
	}()
	return running
}

// cancelJob ends running, unless a caller has followed lastCaller.
func (t *jobTable) cancelJob(running *runningJob, lastCaller jobCaller) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if running.caller == lastCaller {
		t.removeJob(running)
	}
}

// removeJob requires mu.
func (t *jobTable) removeJob(running *runningJob) {
	running.cancel()
	if t.jobs[running.key] == running {
		delete(t.jobs, running.key)
	}
}
