package multiraft

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// maxProposalBytes ends an entry once its commands reach this size.
	maxProposalBytes = 2 * routing.MaxRequestBytes
	// maxReadRounds limits the ReadIndex rounds in flight. Later reads queue and share a round.
	maxReadRounds = 2
)

// submission is a batch of commands for the log or, without operations, a read barrier.
type submission struct {
	operations []routing.Operation
	results    []routing.Result
	// done receives false if the replica does not lead. The commands may then still apply.
	done chan bool
	// awaited, if not nil, makes the leader remove the operations that may have been abandoned.
	awaited *awaitedCommands
	// maxDelay is routing.Request.MaxDelay.
	maxDelay time.Duration
	// arrivedAt is the start of the queueing delay, or zero if that is not measured.
	arrivedAt time.Time
	// queuedAt is the time at which the commands entered the commandQueue.
	queuedAt time.Time
}

// readRound is one ReadIndex request and the barriers that were queued before it.
type readRound struct {
	sequence uint64
	// requestContext includes the term, because Raft may carry a request over to a later one.
	requestContext []byte
	// index is zero until a quorum has confirmed the leadership.
	index    uint64
	barriers []*submission
}

// leadership is the work in progress of a leader in one term.
type leadership struct {
	term uint64
	// lastIndex is the index of the last entry proposed. Raft accepts no proposal from followers.
	lastIndex uint64
	proposed  map[uint64][]*submission
	commands  commandQueue
	// changeIndex is the index of the last membership change proposed.
	changeIndex uint64
	// resizeIndex is the index of the last split or merge proposed.
	resizeIndex uint64
	writes      recentWrites
	// lastOrderingTime is that of the last entry proposed, or zero.
	lastOrderingTime shard.TimeSample

	// handoverEndTick is the tick until which a successor may be campaigning.
	handoverEndTick int

	queuedReads  []*submission
	readRounds   []readRound
	readSequence uint64
	// checkedMark is the work that had started at checkedAt, the time of the last tick or progress check.
	checkedMark progressMark
	checkedAt   time.Time
	deferral    deferral

	// cancelTasks is nil until the leader has applied an entry of its term.
	cancelTasks context.CancelFunc
}

// runSubmission hands submitted to the replica's goroutine and reports whether it succeeded.
func (r *replica) runSubmission(ctx context.Context, submitted *submission) bool {
	submitted.done = make(chan bool, 1)
	r.awaitFollowers() // The goroutine may be blocked.
	isQueued := r.updateInbox(func(queued *inbox) {
		queued.submissions = append(queued.submissions, submitted)
		if len(submitted.operations) > 0 {
			r.gathered.moveTo(queued)
		}
	})
	return isQueued && submitted.waitForOutcome(ctx)
}

func (s *submission) waitForOutcome(ctx context.Context) bool {
	select {
	case ok := <-s.done:
		return ok
	case <-ctx.Done():
		return false
	}
}

func finishSubmissions(submissions []*submission, ok bool) {
	for _, submitted := range submissions {
		submitted.done <- ok
	}
}

// acceptSubmissions queues the reads and the commands, and starts as many as their limits allow.
func (r *replica) acceptSubmissions(submissions []*submission) {
	l := r.leadership
	if l == nil {
		finishSubmissions(submissions, false)
		return
	}
	for _, submitted := range submissions {
		r.trackSubmission(submitted)
		switch {
		case len(submitted.operations) == 0:
			r.recordQueueing(submitted)
			l.queuedReads = append(l.queuedReads, submitted)
		case submitted.awaited != nil && !l.filterCommands(submitted):
			submitted.done <- true
		case fsm.ChangesDescriptor(&submitted.operations[0]):
			r.proposeRangeChange(submitted)
		default:
			r.queueCommands(submitted)
		}
	}
	if !r.postponeCommands() {
		r.proposeQueuedCommands(maxUnappliedCommands)
	}
	r.startReadRound()
}

func (r *replica) proposeBatch(batch []*submission) {
	var proposed fsm.Proposal
	r.setProposalTime(&proposed)
	for _, submitted := range batch {
		proposed.Operations = append(proposed.Operations, submitted.operations...)
	}
	proposed.IsSummed, proposed.Version = true, r.store.endpoint.Versions().GetActive()
	proposed.Epoch = r.store.endpoint.Epochs().Now()
	for index := range proposed.Operations {
		proposed.Epoch = max(proposed.Epoch, proposed.Operations[index].Epoch)
	}
	r.trackProposal(batch, r.raft.Propose(codec.Encode(&proposed)) == nil)
}

// isReplicated is false if an acknowledged command could be on one host. Control must admit the second.
func (r *replica) isReplicated() bool {
	if r.machine.Kind == shard.Namespace { // The operator may have corrected the host of a voter.
		return !r.state.Descriptor.HasQuorumOnOneHost(r.store.config.Members)
	}
	return r.machine.Kind == shard.Control || r.state.Descriptor.CountVoters() > 1
}

// trackProposal records that batch waits for the entry just proposed, or fails it.
func (r *replica) trackProposal(batch []*submission, isProposed bool) {
	if !isProposed {
		finishSubmissions(batch, false)
		return
	}
	r.leadership.lastIndex++
	r.leadership.proposed[r.leadership.lastIndex] = batch
	r.leadership.commands.unappliedCount += countCommands(batch)
	r.leadership.commands.grouping.unappliedRequestCount += countAwaitedRequests(batch)
}

// takeSubmissions distributes the results of the entry at position and returns its submissions.
func (r *replica) takeSubmissions(position shard.Position, results []routing.Result) []*submission {
	if r.leadership == nil || r.leadership.term != position.Term {
		return nil
	}
	batch := r.leadership.proposed[position.Index]
	delete(r.leadership.proposed, position.Index)
	r.recordAppliedCommands(batch)
	for _, submitted := range batch {
		count := len(submitted.operations)
		submitted.results, results = results[:count], results[count:]
	}
	return batch
}

func (r *replica) startReadRound() {
	l := r.leadership
	if len(l.queuedReads) == 0 || len(l.readRounds) >= maxReadRounds {
		return
	}
	l.readSequence++
	requestContext := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.term), l.readSequence)
	l.readRounds = append(l.readRounds, readRound{
		sequence: l.readSequence, requestContext: requestContext, barriers: l.queuedReads,
	})
	l.queuedReads = nil
	r.raft.ReadIndex(requestContext)
}

// releaseReads passes the barriers whose index is confirmed and applied.
func (r *replica) releaseReads(confirmed []raft.ReadState) {
	l := r.leadership
	for _, readState := range confirmed {
		isConfirmed := func(round readRound) bool { return bytes.Equal(round.requestContext, readState.RequestCtx) }
		if index := slices.IndexFunc(l.readRounds, isConfirmed); index >= 0 {
			l.readRounds[index].index = readState.Index
		}
	}
	l.readRounds = slices.DeleteFunc(l.readRounds, func(round readRound) bool {
		isApplied := round.index != 0 && r.state.Applied.Compare(shard.Position{Term: l.term, Index: round.index}) >= 0
		if isApplied {
			finishSubmissions(round.barriers, true)
		}
		return isApplied
	})
	r.startReadRound()
}

// failReadRounds makes the routers repeat the reads that wait for a quorum's confirmation.
func (l *leadership) failReadRounds() {
	for _, round := range l.readRounds {
		finishSubmissions(round.barriers, false)
	}
	l.readRounds = nil
}

// endLeadership fails the submissions in progress and stops the leader's tasks.
func (r *replica) endLeadership() {
	l := r.leadership
	if l == nil {
		return
	}
	r.leadership = nil
	r.store.deferred.flushSender(r)
	for _, batch := range l.proposed {
		finishSubmissions(batch, false)
	}
	finishSubmissions(l.commands.submissions, false)
	l.failReadRounds()
	finishSubmissions(l.queuedReads, false)
	if l.cancelTasks != nil {
		l.cancelTasks()
	}
}
