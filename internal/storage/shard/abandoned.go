package shard

import (
	"context"
	"fmt"
	"hash/maphash"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A client that disconnects may then write its path through another node, while its first command is delayed in a
// socket or a paused process. A request therefore carries a time of the leader's clock that the router knew before it
// last found the client connected. If the leader has proposed a command for the same key after that time, it returns
// the command unproposed, with its current time. The router then checks the client again.
//
// The state is only in the leader's memory: a new term, a split or a merge invalidates all earlier times.

// maxRecentKeys is the size of one generation of recentWrites.
const maxRecentKeys = 4096

// maxFirstTolerance keeps one slow round trip from causing a long tolerance. Each further return quadruples the limit.
const maxFirstTolerance = 20 * time.Millisecond

var recentKeySeed = maphash.MakeSeed()

// checkCallers fails the calls whose clients have disconnected. It returns the others, and their request.CallerTime.
// It makes one system call for each run of calls with the same caller.
func checkCallers(target *route, calls []*routedCall) ([]*routedCall, *writeTime) {
	if calls[0].caller == nil {
		return calls, nil
	}
	var callerTime writeTime
	if known := target.leaderTime.Load(); known != nil {
		callerTime = *known
	}
	awaited, tolerance := make([]*routedCall, 0, len(calls)), calls[0].tolerance
	var err error
	for index, call := range calls {
		if index == 0 || call.caller != calls[index-1].caller {
			err = core.CheckCaller(call.caller)
		}
		if err == nil {
			awaited, tolerance = append(awaited, call), min(tolerance, call.tolerance)
		} else {
			failCalls(target.descriptor.Kind, calls[index:index+1], fmt.Errorf("the request has ended: %w", err))
		}
	}
	callerTime.Nanoseconds += tolerance.Nanoseconds()
	return awaited, &callerTime
}

// recordContention takes the calls that the leader has returned after roundTripTime. A key that is written during
// every round trip would starve them. After the second return, they therefore tolerate the commands that the leader
// proposes within two round trips of the check, however long they are delayed themselves.
func recordContention(returned []*routedCall, roundTripTime time.Duration) {
	for _, call := range returned {
		if call.isContended {
			call.tolerance = min(2*roundTripTime+time.Millisecond, max(4*call.tolerance, maxFirstTolerance))
		}
		call.isContended = true
	}
}

// awaitedCommands is the part of a submission that belongs to a request with a CallerTime.
type awaitedCommands struct {
	callerTime writeTime
	// filterCommands sets leaderTime, and lists the indexes of the operations that it keeps.
	leaderTime      writeTime
	proposedIndexes []int
}

// executeAwaitedCommands is executeOperations for a request with a CallerTime. Returned commands count as misrouted.
func (r *replica) executeAwaitedCommands(ctx context.Context, received *request) ([]result, *writeTime) {
	r.recordLoad(received.Operations)
	awaited := &awaitedCommands{callerTime: *received.CallerTime}
	submitted := &submission{operations: received.Operations, awaited: awaited}
	if !r.executeCommands(ctx, submitted) {
		return nil, nil
	}
	results := make([]result, len(received.Operations))
	for index := range results {
		results[index].IsMisrouted = true
	}
	for rank, index := range awaited.proposedIndexes {
		results[index] = submitted.results[rank]
	}
	return results, &awaited.leaderTime
}

// recentWrites bounds the time at which a leader last proposed an awaited command for each key.
type recentWrites struct {
	start time.Time
	// latest increases strictly with each submission.
	latest writeTime
	// current and previous map the hashes of keys to times. Any other key was last written at or before
	// forgottenNanoseconds.
	current, previous                         map[uint64]int64
	rotationNanoseconds, forgottenNanoseconds int64
}

// filterCommands removes the operations of submitted whose keys were written after its callerTime, and reports whether
// any remain.
func (l *leadership) filterCommands(submitted *submission) bool {
	writes, awaited := &l.writes, submitted.awaited
	writes.advanceTime(Position{Term: l.term, Index: l.resizeIndex})
	awaited.leaderTime = writes.latest
	kept := make([]operation, 0, len(submitted.operations))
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

func (w *recentWrites) advanceTime(origin Position) {
	if w.latest.Origin != origin {
		*w = recentWrites{start: time.Now(), latest: writeTime{Origin: origin}, current: map[uint64]int64{}}
	}
	w.latest.Nanoseconds = max(w.latest.Nanoseconds+1, time.Since(w.start).Nanoseconds())
}

func (w *recentWrites) mayBeWrittenAfter(key Key, bound writeTime) bool {
	hash := maphash.String(recentKeySeed, string(key))
	return bound.Origin != w.latest.Origin ||
		max(w.current[hash], w.previous[hash], w.forgottenNanoseconds) > bound.Nanoseconds
}

func (w *recentWrites) recordWrite(key Key) {
	if len(w.current) == maxRecentKeys {
		w.previous, w.current = w.current, map[uint64]int64{}
		w.forgottenNanoseconds, w.rotationNanoseconds = w.rotationNanoseconds, w.latest.Nanoseconds
	}
	w.current[maphash.String(recentKeySeed, string(key))] = w.latest.Nanoseconds
}
