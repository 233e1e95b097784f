package multiraft

import (
	"context"
	"hash/maphash"
	"time"

	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// maxRecentKeys is the size of one generation of recentWrites.
const maxRecentKeys = 4096

var recentKeySeed = maphash.MakeSeed()

// awaitedCommands is the part of a submission that belongs to a request with a CallerTime.
type awaitedCommands struct {
	callerTime routing.WriteTime
	// filterCommands sets leaderTime, and lists the indexes of the operations that it keeps.
	leaderTime      routing.WriteTime
	proposedIndexes []int
}

// executeAwaitedCommands is executeOperations for a request with a CallerTime. Returned commands count as misrouted.
func (r *replica) executeAwaitedCommands(
	ctx context.Context, received *routing.Request,
) ([]routing.Result, *routing.WriteTime) {
	r.recordLoad(received.Operations)
	awaited := &awaitedCommands{callerTime: *received.CallerTime}
	submitted := &submission{operations: received.Operations, awaited: awaited}
	if !r.executeCommands(ctx, submitted) {
		return nil, nil
	}
	results := make([]routing.Result, len(received.Operations))
	for index := range results {
		results[index].IsMisrouted = true
	}
	for itemIndex, index := range awaited.proposedIndexes {
		results[index] = submitted.results[itemIndex]
	}
	return results, &awaited.leaderTime
}

// readWriteTime returns nil unless the replica leads.
func (r *replica) readWriteTime(ctx context.Context) *routing.WriteTime {
	current, _ := callReplica(ctx, r, func() *routing.WriteTime {
		if r.leadership == nil {
			return nil
		}
		return new(r.leadership.advanceWriteTime())
	})
	return current
}

// advanceWriteTime returns a time after all earlier proposals, and before that of its next call.
func (l *leadership) advanceWriteTime() routing.WriteTime {
	l.writes.advanceTime(shard.Position{Term: l.term, Index: l.resizeIndex})
	return l.writes.latest
}

// recentWrites bounds the time at which a leader last proposed an awaited command for each key.
type recentWrites struct {
	start time.Time
	// latest increases strictly with each submission.
	latest routing.WriteTime
	// current and previous map the hashes of keys to times. Any other key was last written at or before
	// forgottenNanoseconds.
	current, previous                         map[uint64]int64
	rotationNanoseconds, forgottenNanoseconds int64
}

// filterCommands removes the operations of submitted whose keys were written after its callerTime, and reports whether
// any remain.
func (l *leadership) filterCommands(submitted *submission) bool {
	writes, awaited := &l.writes, submitted.awaited
	awaited.leaderTime = l.advanceWriteTime()
	kept := make([]routing.Operation, 0, len(submitted.operations))
	for index, command := range submitted.operations {
		if !writes.mayBeWrittenAfter(command.Key, awaited.callerTime) {
			kept, awaited.proposedIndexes = append(kept, command), append(awaited.proposedIndexes, index)
		}
	}
	for index := range kept {
		writes.recordWrite(kept[index].Key)
	}
	submitted.operations = kept
	return len(kept) > 0
}

func (w *recentWrites) advanceTime(origin shard.Position) {
	if w.latest.Origin != origin {
		*w = recentWrites{start: time.Now(), latest: routing.WriteTime{Origin: origin}, current: map[uint64]int64{}}
	}
	w.latest.Nanoseconds = max(w.latest.Nanoseconds+1, time.Since(w.start).Nanoseconds())
}

func (w *recentWrites) mayBeWrittenAfter(key shard.Key, bound routing.WriteTime) bool {
	hash := maphash.String(recentKeySeed, string(key))
	return bound.Origin != w.latest.Origin ||
		max(w.current[hash], w.previous[hash], w.forgottenNanoseconds) > bound.Nanoseconds
}

func (w *recentWrites) recordWrite(key shard.Key) {
	if len(w.current) == maxRecentKeys {
		w.previous, w.current = w.current, map[uint64]int64{}
		w.forgottenNanoseconds, w.rotationNanoseconds = w.rotationNanoseconds, w.latest.Nanoseconds
	}
	w.current[maphash.String(recentKeySeed, string(key))] = w.latest.Nanoseconds
}
