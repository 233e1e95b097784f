package multiraft

import (
	"math"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// The commands that a leader cannot keep up with wait before its log, and not in it. A split, a change of replicas or a
// handover, which would relieve the leader, then follows only a short backlog. See journal/quick-spread.md.

const (
	// maxUnappliedCommands is the number of proposed commands from which further ones wait.
	maxUnappliedCommands = 2048
	// maxQueueWait leaves a command time to be answered before its router repeats it.
	maxQueueWait = routing.AttemptTimeout * 3 / 4
)

// commandQueue holds the submissions that a leader has accepted and not proposed. Their order is that of
// leadership.filterCommands, so only a command without a CallerTime may pass them.
type commandQueue struct {
	submissions []*submission
	// unappliedCount is the number of commands in leadership.proposed.
	unappliedCount int
	grouping       commandGrouping
}

func (q *commandQueue) addSubmission(submitted *submission) {
	submitted.queuedAt, q.submissions = time.Now(), append(q.submissions, submitted)
}

func countCommands(batch []*submission) (count int) {
	for _, submitted := range batch {
		count += len(submitted.operations)
	}
	return count
}

// proposeQueuedCommands proposes submissions, in as few entries as possible, until maxUnappliedCount is reached.
func (r *replica) proposeQueuedCommands(maxUnappliedCount int) {
	queue := &r.leadership.commands
	for len(queue.submissions) > 0 && queue.unappliedCount < maxUnappliedCount {
		var batch []*submission
		takenCount, batchBytes, commandCount, isReplicated := 0, 0, queue.unappliedCount, r.isReplicated()
		for ; takenCount < len(queue.submissions) && batchBytes < maxProposalBytes && commandCount < maxUnappliedCount; takenCount++ {
			submitted := queue.submissions[takenCount]
			r.recordQueueing(submitted)
			r.longIterations.recordWait(submitted.queuedAt, maxIterationDuration)
			if time.Since(submitted.queuedAt) > maxQueueWait || !r.mayPropose(submitted, isReplicated) {
				submitted.done <- false
				continue
			}
			batch, commandCount = append(batch, submitted), commandCount+len(submitted.operations)
			for index := range submitted.operations {
				batchBytes += submitted.operations[index].Msgsize()
			}
		}
		if queue.submissions = slices.Delete(queue.submissions, 0, takenCount); len(batch) > 0 {
			r.proposeBatch(batch)
		}
	}
}

func (r *replica) mayPropose(submitted *submission, isReplicated bool) bool {
	return isReplicated || r.machine.Handlers[submitted.operations[0].Code].AllowsSingleVoter
}

// proposeRangeChange lets a split or a striping pass the queue. A merge follows it, because the filter of the queued commands knew
// nothing of the writes to the keys that the merge adds.
func (r *replica) proposeRangeChange(submitted *submission) {
	if !r.mayPropose(submitted, r.isReplicated()) {
		submitted.done <- false
		return
	}
	if submitted.operations[0].Code == fsm.CodeAbsorb {
		r.proposeQueuedCommands(math.MaxInt)
	}
	r.proposeBatch([]*submission{submitted})
	r.leadership.resizeIndex = r.leadership.lastIndex
	r.descriptorIndex.Store(r.leadership.lastIndex)
}

// recordAppliedCommands schedules the proposal of the commands for which batch has made room.
func (r *replica) recordAppliedCommands(batch []*submission) {
	queue := &r.leadership.commands
	queue.grouping.unappliedRequestCount -= countAwaitedRequests(batch)
	if queue.unappliedCount -= countCommands(batch); len(queue.submissions) > 0 {
		core.Notify(r.wake)
	}
}

// returnMisroutedCommands lets the routers send the queued commands for the right half of a split there at once.
func (r *replica) returnMisroutedCommands() {
	queue := &r.leadership.commands
	queue.submissions = slices.DeleteFunc(queue.submissions, func(submitted *submission) bool {
		isMisrouted := !r.state.ServesKey(submitted.operations[0].Key)
		if isMisrouted {
			submitted.done <- false
		}
		return isMisrouted
	})
}
