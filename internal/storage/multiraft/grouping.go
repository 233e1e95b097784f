package multiraft

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A batch of files sends one or two commands to each index shard, so a busy shard would write an entry for every batch of
// the cluster. With HostedMachine.HasScatteredKeys, requests instead wait for the entries in flight, and share the next.
// See journal/scattered-batches.md.

const (
	// minGroupingRequests is the number of unapplied requests from which further ones wait. Two that overlap by chance do not.
	minGroupingRequests = 2
	// maxGroupingDelay bounds that wait, for voters that are far apart.
	maxGroupingDelay = 20 * time.Millisecond
)

// commandGrouping is the part of a commandQueue that belongs to this file.
type commandGrouping struct {
	// unappliedRequestCount is countAwaitedRequests of leadership.proposed.
	unappliedRequestCount int
	// timer, if not nil, wakes the replica after the maxGroupingDelay of the first queued submission.
	timer *time.Timer
}

// countAwaitedRequests omits gathered submissions.
func countAwaitedRequests(batch []*submission) (count int) {
	for _, submitted := range batch {
		if submitted.maxDelay == 0 {
			count++
		}
	}
	return count
}

func (r *replica) queueCommands(submitted *submission) {
	if r.machine.HasScatteredKeys { // A deliberate wait must not make the node seem hot.
		r.recordQueueing(submitted)
		submitted.arrivedAt = time.Time{}
	}
	r.leadership.commands.addSubmission(submitted)
}

// postponeCommands reports whether the queued submissions wait for the entries in flight.
func (r *replica) postponeCommands() (isPostponed bool) {
	queue := &r.leadership.commands
	grouping := &queue.grouping
	isPostponed = r.machine.HasScatteredKeys && grouping.unappliedRequestCount >= minGroupingRequests &&
		len(queue.submissions) > 0 && time.Since(queue.submissions[0].queuedAt) < maxGroupingDelay
	if isPostponed && grouping.timer == nil {
		grouping.timer = time.AfterFunc(maxGroupingDelay-time.Since(queue.submissions[0].queuedAt), func() { core.Notify(r.wake) })
	} else if !isPostponed && grouping.timer != nil {
		grouping.timer.Stop()
		grouping.timer = nil
	}
	return isPostponed
}
