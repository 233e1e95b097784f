package shard

import (
	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core/experiment"
)

var requestLimit = func() int {
	switch {
	case experiment.IsOn("limit2"):
		return 2
	case experiment.IsOn("limit8"):
		return 8
	}
	return maxConcurrentRequests
}()

// applier is a prototype in which a namespace leader applies commands on a second goroutine. It is
// unsafe when the replica stops or loses its leadership.
type applier struct {
	jobs         chan applyJob
	pendingCount int
}

type applyJob struct {
	committed *raftpb.Message
	batches   [][]*submission
	// initial is nil if the job continues from its predecessor's state.
	initial *state
}

func (r *replica) tryApplyAsynchronously(committed *raftpb.Message) bool {
	l := r.leadership
	if !experiment.IsOn("applier") || l == nil || r.machine.Kind != Namespace || !r.isSettledLeader() || r.state.Applied.Index < l.resizeIndex {
		return false
	}
	if r.applier.jobs == nil {
		r.applier.jobs = make(chan applyJob, 4096)
		go r.runApplier()
	}
	job := applyJob{committed: committed}
	for _, raftEntry := range committed.GetEntries() {
		job.batches = append(job.batches, l.proposed[raftEntry.GetIndex()])
		delete(l.proposed, raftEntry.GetIndex())
	}
	if r.applier.pendingCount == 0 {
		job.initial = new(r.state)
	}
	r.applier.pendingCount++
	r.applier.jobs <- job
	return true
}

func (r *replica) runApplier() {
	var current state
	for first := range r.applier.jobs {
		jobs := []applyJob{first}
		for len(r.applier.jobs) > 0 {
			jobs = append(jobs, <-r.applier.jobs)
		}
		if first.initial != nil {
			current = *first.initial
		}
		a := &application{Transaction: newTransaction(r.store.config.DB, &current), replica: r}
		a.application = a
		for _, job := range jobs {
			for index, raftEntry := range job.committed.GetEntries() {
				var proposed proposal
				a.Decode(raftEntry.GetData(), &proposed)
				a.time = proposed.Time
				current.logEpoch(proposed.Epoch)
				for _, submitted := range job.batches[index] {
					for position := range submitted.operations {
						submitted.results = append(submitted.results, a.applyOperation(&submitted.operations[position]))
					}
					a.finished = append(a.finished, submitted)
				}
				current.Applied = Position{Term: raftEntry.GetTerm(), Index: raftEntry.GetIndex()}
			}
		}
		a.saveState(&current)
		finishSubmissions(a.finished, a.commit(pebble.NoSync) == nil)
		applied := current
		r.postFunction(func() {
			r.state = applied
			r.applier.pendingCount -= len(jobs)
			r.publishView()
			for _, job := range jobs {
				r.stepAll(job.committed.GetResponses())
			}
			if r.leadership != nil {
				r.releaseReads(nil)
			}
		})
	}
}
