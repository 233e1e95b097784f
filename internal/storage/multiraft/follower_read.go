package multiraft

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A follower answers a read once it has applied an fsm.ReadIndex that it requested after the read had arrived. That
// request is an ordinary linearizable query, so it inherits the checks of terms, splits and incarnations. A follower has
// one in flight, and all reads that arrive meanwhile share the next. The slower the leader is, the fewer it therefore gets.
//
// A follower can apply an entry before the leader does. The leader therefore answers a query only after it has applied
// all that it had committed when the query arrived. See journal/follower-reads.md.

// followerApplyTimeout is how long a read waits for a follower to reach its read index.
const followerApplyTimeout = 100 * time.Millisecond

// localHeartbeatContext marks the heartbeat of commitAwaitedEntries, whose response is not sent.
var localHeartbeatContext = []byte("local")

// followerReads is the state of this file in a replica. Any goroutine may use it.
type followerReads struct {
	// isHot is set by the leader's balancer.
	isHot atomic.Bool
	// commitIndex is Raft's. It rises before any message carries it.
	commitIndex atomic.Uint64
	// awaited, if not nil, is a committed entry that reads wait for.
	awaited atomic.Pointer[shard.Position]

	mu sync.Mutex
	// next is the round that has not started, or nil.
	next      *readIndexRound
	isRunning bool
}

// readIndexRound is one request for a read index, and the reads that share it.
type readIndexRound struct {
	call fsm.Call[fsm.ReadIndexRequest, fsm.ReadIndex]
	done chan struct{}
}

// SetHot makes the routers send the shard's reads to its followers, or to the leader again.
func (l *Leader) SetHot(isHot bool) { l.replica.followerReads.isHot.Store(isHot) }

// isHot returns the value of routing.Response.IsHot.
func (r *replica) isHot() bool {
	return (r.followerReads.isHot.Load() || r.store.config.AreAllShardsHot) &&
		r.store.endpoint.Versions().IsActive(core.Version5)
}

func (s *Store) serveFollowerRead(ctx context.Context, received *routing.Request) (*routing.Response, error) {
	reply, r, operations := &routing.Response{}, s.findReplica(received.Shard), received.Operations
	if r == nil || len(operations) == 0 {
		return reply, nil
	}
	registered := &r.machine.Handlers[operations[0].Code]
	if !registered.AllowsFollowerReads {
		return nil, fmt.Errorf(
			"%w: no follower serves %s operation %d",
			core.ErrInvalid,
			r.machine.Kind,
			operations[0].Code,
		)
	}
	if current := r.view.Load(); current.isRecovering || current.needsSnapshot ||
		!current.state.ServesKey(operations[0].Key) {
		return reply, nil
	}
	round := r.joinReadIndexRound(operations[0].Key, len(operations))
	select {
	case <-round.done:
	case <-ctx.Done():
		return reply, nil
	}
	index := &round.call.Response
	if round.call.Err != nil || index.Shard != r.id ||
		!r.waitForState(ctx, followerApplyTimeout, func(applied *fsm.State) bool { return applied.HasReached(index) }) {
		return reply, nil
	}
	coverage.Mark("follower served a linearizable read")
	reply.Results, reply.IsHot = r.runQueries(ctx, registered, operations), s.shards.IsHot(received.Kind, round.call.Key)
	r.attachStripedRanges(reply, operations)
	if clock := round.call.Clock; clock != nil {
		reply.LikelyTime, reply.LatestTime = clock.Likely, clock.ReadLatest()
	}
	return reply, nil
}

// joinReadIndexRound returns a round that starts after the call.
func (r *replica) joinReadIndexRound(key shard.Key, readCount int) *readIndexRound {
	reads := &r.followerReads
	reads.mu.Lock()
	defer reads.mu.Unlock()
	if reads.next == nil {
		reads.next = &readIndexRound{done: make(chan struct{})}
		reads.next.call.Key, reads.next.call.Request.Node = key, r.store.endpoint.Self()
	}
	reads.next.call.Request.ReadCount += readCount
	if !reads.isRunning {
		reads.isRunning = true
		go r.runReadIndexRounds()
	}
	return reads.next
}

func (f *followerReads) takeRound() (round *readIndexRound) {
	f.mu.Lock()
	defer f.mu.Unlock()
	round, f.next, f.isRunning = f.next, nil, f.next != nil
	return round
}

func (r *replica) runReadIndexRounds() {
	for round := r.followerReads.takeRound(); round != nil; round = r.followerReads.takeRound() {
		ctx, cancel := context.WithTimeout(r.ctx, routing.FollowerReadTimeout)
		calls := []fsm.Call[fsm.ReadIndexRequest, fsm.ReadIndex]{round.call}
		fsm.NewReadIndexQuery(r.machine.Kind).CallBatch(ctx, r.store.config.Router, calls)
		cancel()
		round.call = calls[0]
		if index := &round.call.Response; round.call.Err == nil && index.Shard == r.id &&
			!r.view.Load().state.HasReached(index) {
			r.followerReads.awaited.Store(&index.Applied)
			core.Notify(r.wake)
		}
		close(round.done)
	}
}

// commitAwaitedEntries tells Raft of a commit, which the leader would report only with its next append or heartbeat.
// A log whose last entry has the term of the awaited one is a prefix of the log of that term's leader.
func (r *replica) commitAwaitedEntries() error {
	awaited := r.followerReads.awaited.Load()
	if awaited == nil {
		return nil
	}
	if err := r.processReady(); err != nil {
		return err
	}
	commit := min(awaited.Index, r.last.Index)
	if commit > r.hardState.Commit && r.last.Term == awaited.Term && r.hardState.Term == awaited.Term &&
		r.leaderID != 0 && r.leadership == nil && r.recovery.phase == recovered {
		coverage.Mark("follower read advanced the commit index")
		r.stepAll([]*raftpb.Message{{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(r.leaderID)), Term: &awaited.Term, Commit: &commit,
			Context: localHeartbeatContext,
		}})
	}
	if commit == awaited.Index || r.hardState.Term > awaited.Term {
		r.followerReads.awaited.CompareAndSwap(awaited, nil)
	}
	return nil
}

func isLocalHeartbeatResponse(raftMessage *raftpb.Message) bool {
	return raftMessage.GetType() == raftpb.MsgHeartbeatResp && bytes.Equal(raftMessage.GetContext(), localHeartbeatContext)
}

// waitForState reports whether the replica's applied state satisfies isReached within timeout.
func (r *replica) waitForState(ctx context.Context, timeout time.Duration, isReached func(*fsm.State) bool) bool {
	var expired <-chan time.Time
	for current := r.view.Load(); !isReached(&current.state); current = r.view.Load() {
		if expired == nil {
			expired = time.After(timeout)
		}
		select {
		case <-current.replaced:
		case <-expired:
			return false
		case <-ctx.Done():
			return false
		case <-r.ctx.Done():
			return false
		}
	}
	return true
}

// waitUntilCommitApplied keeps the leader from answering with older rows than a follower has served.
func (r *replica) waitUntilCommitApplied(ctx context.Context) bool {
	commitIndex := r.followerReads.commitIndex.Load()
	return r.waitForState(
		ctx,
		routing.AttemptTimeout,
		func(applied *fsm.State) bool { return applied.Applied.Index >= commitIndex },
	)
}

// serveReadIndex sends the follower the entries that its read index covers, and counts its reads as load of the shard.
func (r *replica) serveReadIndex(
	ctx context.Context, registered *fsm.Handler, operations []routing.Operation,
) []routing.Result {
	results := r.runQueries(ctx, registered, operations)
	var request fsm.ReadIndexRequest
	if codec.Decode(operations[0].Payload, &request) == nil { // Otherwise results has the error.
		r.store.deferred.flushAppend(r, request.Node)
		r.load.recordReads(request.ReadCount, request.ReadCount-1)
	}
	return results
}
