package multiraft

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A commit needs only a quorum, so the leader of an idle shard sends an entry at once only to the followers that made
// its last commit. The others are surplus, and their appends wait in the node's deferredQueue. If the commit is late,
// the leader hedges: it sends those too, and the first followers to answer are its new quorum. Raft sees only a delay
// in the network. See journal/quorum-first.md.

const (
	// broadcastPeriod is the distance between the entries that go to all followers at once. They select the fastest
	// followers again, and bound the entries that a follower must write before it can join a quorum.
	broadcastPeriod = 16
	// maxDeferredBytes is the data of an append above which its fixed costs no longer matter.
	maxDeferredBytes = 64 << 10
	// A leader hedges after hedgeFactor times the mean latency of its commits, and at least minHedgeDelay.
	hedgeFactor   = 2
	minHedgeDelay = 2 * time.Millisecond
	// commitLatencyWindow is about the number of commits in that mean.
	commitLatencyWindow = 8
)

// deferral is a leader's state for deferring appends.
type deferral struct {
	// lastIndex is the last entry that was deferred for any follower.
	lastIndex uint64
	// watchedIndex, if not zero, is a deferred entry whose commit hedgeTimer has awaited since watchedSince.
	watchedIndex      uint64
	watchedSince      time.Time
	hedgeTimer        *time.Timer
	meanCommitLatency time.Duration
}

// sendAppend sends or defers an append.
func (r *replica) sendAppend(outbound outboundMessage) {
	if r.canDefer(outbound.message) {
		r.leadership.deferral.lastIndex = outbound.message.getLastIndex()
		r.store.deferred.deferAppend(r, outbound)
	} else {
		r.store.deferred.sendAppend(r, outbound)
	}
}

// needsCurrentFollowers reports whether nodes prefer to read the shard's followers: control, and the index if its leader may
// be in a distant site.
func (r *replica) needsCurrentFollowers() bool {
	return r.machine.Kind == shard.Control || r.machine.Kind == shard.Index && r.store.endpoint.Silence().HasDistantSites()
}

func (r *replica) canDefer(sent *message) bool {
	if r.leadership == nil || !r.isIdle.Load() || r.needsCurrentFollowers() || r.state.Descriptor.IsJoint() {
		return false
	}
	// A follower that lacks committed entries is catching up, and gets its next append only for its response.
	return r.getPeer(sent.To).isSurplus && len(sent.Entries) == 1 && sent.Index >= sent.Commit &&
		len(sent.Entries[0].Data) <= maxDeferredBytes && sent.getLastIndex()%broadcastPeriod != 0
}

// trackAcknowledgement must see an append response before Raft does. The followers that made the last commit possible
// are never surplus, so the next commit needs no deferred append.
func (r *replica) trackAcknowledgement(response *message) {
	follower := r.getPeer(response.From)
	position := shard.Position{Term: response.Term, Index: response.Index}
	if response.Reject || position.Compare(follower.acknowledged) <= 0 {
		return
	}
	wasSurplus := follower.isSurplus
	follower.acknowledged, follower.isSurplus = position, response.Index <= r.raft.BasicStatus().GetCommit()
	if wasSurplus && !follower.isSurplus {
		r.store.deferred.flushAppend(r, follower.node)
	}
}

// watchCommit keeps the hedge timer running while a deferred entry is not committed.
func (r *replica) watchCommit() {
	d := &r.leadership.deferral
	if d.watchedIndex > r.hardState.Commit {
		return
	}
	if d.watchedIndex != 0 {
		d.hedgeTimer.Stop()
		// One pause of the process must not delay the hedges of many later entries.
		latency := min(time.Since(d.watchedSince), 2*d.computeHedgeDelay())
		d.watchedIndex, d.meanCommitLatency = 0, d.meanCommitLatency+(latency-d.meanCommitLatency)/commitLatencyWindow
	}
	if d.lastIndex > r.hardState.Commit {
		d.watchedIndex, d.watchedSince = d.lastIndex, time.Now()
		d.hedgeTimer = time.AfterFunc(d.computeHedgeDelay(), func() {
			coverage.Mark("late commit was hedged")
			counters.HedgedCommits.Inc()
			r.store.deferred.flushSender(r)
		})
	}
}

func (d *deferral) computeHedgeDelay() time.Duration {
	return max(hedgeFactor*d.meanCommitLatency, minHedgeDelay)
}

// findSentIndex returns the last index up to lastIndex that is on its way to follower.
func (r *replica) findSentIndex(follower *peer, lastIndex uint64) uint64 {
	if sentIndex, isDeferred := r.store.deferred.findSentIndex(r, follower.node); isDeferred {
		return sentIndex
	}
	return lastIndex
}
