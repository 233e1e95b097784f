package shard

import (
	"slices"
	"time"
)

// A commit needs only a quorum, so a busy leader sends each entry at once only to the followers that
// made up the last one. It defers the appends for the others and merges them, which saves those
// followers a message, a response and an fsync for each entry. Raft sees only a delay in the network.
//
// Every tick releases the deferred appends, and the next entries go to all followers. That selects
// the fastest followers again, and leaves a lightly loaded shard unaffected. A late commit has the
// same effect, so a follower that stops delays the shard once, by the hedge delay.

const (
	// broadcastEntryCount is the number of entries after a release that go to all followers at once.
	broadcastEntryCount = 4
	// maxDeferredEntries and maxDeferredBytes bound what a follower must write before it can join a quorum.
	maxDeferredEntries = 32
	maxDeferredBytes   = 128 << 10
	minHedgeDelay      = 2 * time.Millisecond
)

// replication is a leader's state for deferring appends.
type replication struct {
	followers []*followerAppends
	// broadcastIndex is the last entry that no follower gets late.
	broadcastIndex uint64
	// watchedIndex, if not zero, is a deferred entry that has awaited its commit since watchedSince.
	watchedIndex uint64
	watchedSince time.Time
	// commitLatency is a moving average of those waits.
	commitLatency time.Duration
	hedgeTimer    *time.Timer
}

// followerAppends describes the appends for one follower.
type followerAppends struct {
	id ReplicaID
	// isSurplus means that the follower's last acknowledgement was for entries that were already committed.
	isSurplus         bool
	acknowledgedIndex uint64
	// sentCommit is the commit index of the last append that was not deferred.
	sentCommit uint64
	// deferred has a nil message if no append is deferred.
	deferred      outboundMessage
	deferredBytes int
}

func (p *replication) getFollower(id ReplicaID) *followerAppends {
	index := slices.IndexFunc(p.followers, func(follower *followerAppends) bool { return follower.id == id })
	if index < 0 {
		index = len(p.followers)
		p.followers = append(p.followers, &followerAppends{id: id})
	}
	return p.followers[index]
}

// sendAppend sends or defers an append of the leader.
func (r *replica) sendAppend(outbound outboundMessage) {
	l, next := r.leadership, outbound.message
	follower := l.getFollower(next.To)
	if !follower.mergeAppend(outbound) {
		r.sendDeferred(follower)
		follower.mergeAppend(outbound)
	}
	entryCount := len(follower.deferred.message.Entries)
	isFull := entryCount >= maxDeferredEntries || follower.deferredBytes >= maxDeferredBytes
	lacksDescriptor := follower.sentCommit < max(l.changeIndex, l.resizeIndex)
	if !follower.isSurplus || next.Index < l.broadcastIndex || entryCount == 0 || isFull || lacksDescriptor {
		r.sendDeferred(follower)
	}
}

// mergeAppend adds outbound to the deferred append. It returns false if outbound does not continue that.
func (f *followerAppends) mergeAppend(outbound outboundMessage) bool {
	previous, next := f.deferred.message, outbound.message
	if previous != nil && (previous.Term != next.Term || previous.getLastIndex() != next.Index) {
		return false
	}
	for _, added := range next.Entries {
		f.deferredBytes += len(added.Data)
	}
	if previous != nil {
		next.Index, next.LogTerm = previous.Index, previous.LogTerm
		next.Entries = append(previous.Entries, next.Entries...)
	}
	f.deferred = outbound
	return true
}

func (m *message) getLastIndex() uint64 { return m.Index + uint64(len(m.Entries)) }

func (r *replica) sendDeferred(follower *followerAppends) {
	if follower.deferred.message != nil {
		follower.sentCommit = follower.deferred.message.Commit
		r.store.sendMessages(follower.deferred)
		follower.deferred, follower.deferredBytes = outboundMessage{}, 0
	}
}

// releaseAppends sends all deferred appends, and lets the next entries go to every follower.
func (r *replica) releaseAppends() {
	if l := r.leadership; l != nil {
		l.broadcastIndex = l.lastIndex + broadcastEntryCount
		for _, follower := range l.followers {
			r.sendDeferred(follower)
		}
	}
}

// trackAcknowledgement must see an append response before Raft does. The followers that made the last
// commit possible are never surplus, so the next commit needs no deferred append.
func (r *replica) trackAcknowledgement(response *message) {
	switch follower := r.leadership.getFollower(response.From); {
	case response.Term != r.leadership.term:
	case response.Reject:
		follower.isSurplus = false
	case response.Index > follower.acknowledgedIndex:
		follower.acknowledgedIndex = response.Index
		follower.isSurplus = response.Index <= r.raft.BasicStatus().GetCommit()
	}
}

// watchCommit keeps a timer running while a deferred entry is not committed.
func (r *replica) watchCommit() {
	l := r.leadership
	if l.watchedIndex > r.hardState.Commit {
		return
	}
	if l.watchedIndex != 0 {
		l.hedgeTimer.Stop()
		l.commitLatency += (time.Since(l.watchedSince) - l.commitLatency) / 8
		l.watchedIndex = 0
	}
	isUncommitted := func(follower *followerAppends) bool {
		return follower.deferred.message != nil && follower.deferred.message.getLastIndex() > r.hardState.Commit
	}
	if slices.ContainsFunc(l.followers, isUncommitted) {
		l.watchedIndex, l.watchedSince = r.last.Index, time.Now()
		l.hedgeTimer = time.AfterFunc(max(2*l.commitLatency, minHedgeDelay), func() { r.postFunction(r.releaseAppends) })
	}
}
