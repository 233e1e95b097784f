package multiraft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// replica is the local member of one shard's Raft group.
type replica struct {
	store   *Store
	id      shard.ID
	machine HostedMachine
	logger  *slog.Logger
	// storage mirrors the durable, untruncated log. The log writer appends to it.
	storage *raft.MemoryStorage

	ctx     context.Context
	cancel  context.CancelFunc
	stopped chan struct{}

	// frozen is closed once a view with state.IsFrozen is published.
	frozen        chan struct{}
	view          atomic.Pointer[view]
	isIdle        atomic.Bool
	load          loadSampler
	backlog       outboxBacklog
	table         fsm.WriteBackTable
	clock         shardClock
	followerReads followerReads
	// longIterations is raised when one iteration of the goroutine has kept its inbox waiting.
	longIterations overloadSignal
	// awaitsFollowers makes an idle leader check its progress at the normal rate of ticks.
	awaitsFollowers atomic.Bool
	// term is hardState.Term. It rises before any message of a term is sent, which view does not.
	term atomic.Uint64
	// descriptorIndex is the index of the last change of the descriptor that the replica has proposed.
	descriptorIndex atomic.Uint64
	// acceptedSnapshotCount counts the outgoing snapshots whose receivers may need the log that follows them.
	acceptedSnapshotCount atomic.Int32

	mu       sync.Mutex
	inbox    inbox
	gathered gatheredCommands
	isClosed bool
	wake     chan struct{}

	// The remaining fields belong to the replica's goroutine, or to whoever has stopped it.
	raft      *raft.RawNode
	state     fsm.State
	hardState hardState
	// last is the end of the log, including entries that are not yet durable.
	last shard.Position
	// acknowledged is the term of the last append response sent, and the highest index in that term.
	acknowledged shard.Position
	// replicatedIndex is known to be on every replica.
	replicatedIndex uint64
	appliedLogBytes int
	// countedLogBytes is the replica's part of Store.logBytes.
	countedLogBytes   int
	pendingWriteCount int
	leaderID          shard.ReplicaID
	leadership        *leadership
	recovery          recovery
	peers             map[shard.ReplicaID]*peer
	tickCount         int
	ticksToIdle       int
	quiet             quietState
	checkpoint        checkpointProgress
	// peakRowCount is the highest row count since the last split or requested compaction.
	peakRowCount int64
	// eagerUntilTick is the last tick on which the replica campaigns without an election timeout.
	eagerUntilTick int
	failover       failover
	// handover is the leader's request to take over, until the next tick.
	handover *message
	// needsSnapshot is set if the replica cannot apply its next entry (stopApplying).
	needsSnapshot bool
	observer      Observer
}

// inbox is the work queued for a replica's goroutine.
type inbox struct {
	messages    []inboundMessage
	writes      []*logWrite // completed
	submissions []*submission
	functions   []func()
	hasTick     bool
	hasWake     bool
	// progressCheckCount counts the ticks at the normal rate, also those that an idle leader gets instead of hasTick.
	progressCheckCount int
}

// view is an immutable summary of a replica, for other goroutines.
type view struct {
	state         fsm.State
	term          uint64
	leader        core.NodeID
	isLeader      bool
	isRecovering  bool
	needsSnapshot bool
	awaited       []core.NodeID
	// replaced is closed when a newer view is published.
	replaced chan struct{}
}

// updateInbox modifies the inbox and wakes the goroutine. It returns false if the replica has stopped.
func (r *replica) updateInbox(add func(*inbox)) bool {
	r.mu.Lock()
	isOpen := !r.isClosed
	if isOpen {
		add(&r.inbox)
	}
	r.mu.Unlock()
	core.Notify(r.wake)
	return isOpen
}

// callReplica runs function on the goroutine of r and returns its value.
func callReplica[T any](ctx context.Context, r *replica, function func() T) (value T, err error) {
	done := make(chan T, 1)
	r.postFunction(func() { done <- function() })
	select {
	case value = <-done:
		return value, nil
	case <-r.ctx.Done():
	case <-ctx.Done():
	}
	return value, fmt.Errorf("%w: the replica of shard %s did not respond", core.ErrUnavailable, r.id)
}

// postFunction queues function for the replica's goroutine.
func (r *replica) postFunction(function func()) {
	r.updateInbox(func(queued *inbox) { queued.functions = append(queued.functions, function) })
}

// stop returns when the goroutine has ended and its log and its applied state are durable.
func (r *replica) stop() {
	r.cancel()
	<-r.stopped
	r.writeFinalCheckpoint()
	r.store.writer.flushWrites()
	r.countLogBytes(0)
}

func (r *replica) runEventLoop() {
	defer close(r.stopped)
	defer r.closeInbox()
	var work inbox
	err := r.processReady()
	for err == nil {
		select {
		case <-r.wake:
			r.mu.Lock()
			work, r.inbox = r.inbox, inbox{
				messages: work.messages[:0], writes: work.writes[:0], submissions: work.submissions[:0],
			}
			r.mu.Unlock()
			start := time.Now()
			err = r.processInbox(&work)
			r.longIterations.recordWait(start, maxIterationDuration)
			clear(work.messages)
			clear(work.writes)
			clear(work.submissions)
		case <-r.ctx.Done():
			return
		}
	}
	if !errors.Is(err, context.Canceled) {
		_ = r.store.stopOnError(fmt.Errorf("shard %s: %w", r.id, err))
	}
}

func (r *replica) closeInbox() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isClosed = true
	r.gathered.moveTo(&r.inbox)
	finishSubmissions(r.inbox.submissions, false)
	r.endLeadership()
}

func (r *replica) processInbox(work *inbox) error {
	// Between iterations, the fields that mirror Raft's state are exact. Functions and submissions
	// depend on that, so they precede the messages.
	r.acceptSubmissions(work.submissions)
	if work.hasTick {
		r.handover = nil
	}
	for _, function := range work.functions {
		if err := r.processReady(); err != nil {
			return err
		}
		function()
	}
	for _, write := range work.writes {
		r.pendingWriteCount--
		r.stepAll(write.local)
	}
	for _, inbound := range work.messages {
		r.receiveMessage(inbound.from, inbound.message)
	}
	if err := r.commitAwaitedEntries(); err != nil {
		return err
	}
	if work.hasWake {
		r.wakeGroup()
	}
	if work.hasTick {
		r.handleTick(r.skipQuietTick())
		if err := r.writeCheckpointIfOld(); err != nil {
			return err
		}
	} else if work.progressCheckCount > 0 {
		r.checkProgress()
	}
	if err := r.processReady(); err != nil || r.handover == nil || r.handover.Term != r.hardState.Term {
		return err
	}
	// Raft ignores a handover while a committed membership change is not applied, and the leader then
	// refuses commands for a whole election timeout.
	r.stepAll([]*raftpb.Message{r.handover.toRaft()})
	return r.processReady()
}

// processReady performs the sends, log writes and applications that Raft asks for.
func (r *replica) processReady() error {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		if commitIndex := ready.GetCommit(); commitIndex != 0 {
			r.followerReads.commitIndex.Store(commitIndex)
		}
		write := &logWrite{replica: r}
		var committed *raftpb.Message
		for _, raftMessage := range ready.Messages {
			switch raftMessage.GetType() {
			case raftpb.MsgStorageAppend:
				r.appendToLog(write, raftMessage)
			case raftpb.MsgStorageApply:
				committed = raftMessage
			default:
				if !isLocalHeartbeatResponse(raftMessage) {
					r.dispatchMessage(raftMessage, write)
				}
			}
		}
		isTermStale := r.leadership != nil && r.leadership.term != r.hardState.Term
		if ready.SoftState != nil || isTermStale {
			r.updateRole()
		}
		if committed != nil && !r.needsSnapshot {
			if err := r.applyEntries(committed.GetEntries()); err != nil {
				return err
			}
			r.reportApplied(committed)
		}
		if r.leadership != nil {
			r.startTasks()
			r.releaseReads(ready.ReadStates)
			r.watchCommit()
		}
		r.advanceRecovery()
		r.notifyObserver(write.entries)
	}
	return nil
}

// reportApplied tells Raft which entries of committed the replica has applied, which may be only the first ones. More
// would let Raft campaign past an unapplied membership change, and fewer would make it scan a truncated part of the log.
func (r *replica) reportApplied(committed *raftpb.Message) {
	for _, response := range committed.GetResponses() {
		response.Entries = response.Entries[:r.state.Applied.Index+1-response.Entries[0].GetIndex()]
	}
	r.stepAll(committed.GetResponses())
}

func (r *replica) stepAll(messages []*raftpb.Message) {
	for _, raftMessage := range messages {
		if r.isPrematureVote(raftMessage) {
			continue
		}
		// Raft rejects only responses from replicas that are no longer members.
		_ = r.raft.Step(raftMessage)
	}
}

func (r *replica) updateRole() {
	status := r.raft.BasicStatus()
	r.leaderID = shard.ReplicaID(status.Lead)
	r.markActive()
	r.endLeadership()
	if status.RaftState == raft.StateLeader {
		r.leadership = &leadership{
			term: r.hardState.Term, lastIndex: r.last.Index, proposed: map[uint64][]*submission{},
		}
	}
	r.reportElection()
	r.publishView()
}

func (r *replica) publishView() {
	previous := r.view.Swap(&view{
		state: r.state, term: r.hardState.Term, leader: r.findNode(r.leaderID), isLeader: r.leadership != nil,
		needsSnapshot: r.needsSnapshot,
		isRecovering:  r.recovery.phase != recovered, awaited: r.recovery.awaited, replaced: make(chan struct{}),
	})
	if previous == nil || previous.state.Descriptor.Generation != r.state.Descriptor.Generation {
		r.store.shards.Update(r.state.Descriptor)
		r.table.EndWatches()
	}
	if r.state.IsFrozen && (previous == nil || !previous.state.IsFrozen) {
		close(r.frozen)
	}
	if previous != nil {
		close(previous.replaced)
	}
}
