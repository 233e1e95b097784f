package routing

import (
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A client that disconnects may then write its path through another node, while its first command is delayed in a
// socket or a paused process. A request therefore carries a time of the leader's clock that the router knew before it
// last found the client connected. If the leader has proposed a command for the same key after that time, it returns
// the command unproposed, with its current time. The router then checks the client again.
//
// The state is only in the leader's memory: a new term, a split or a merge invalidates all earlier times.

// maxFirstTolerance keeps one slow round trip from causing a long tolerance. Each further return quadruples the limit.
const maxFirstTolerance = 20 * time.Millisecond

// checkCallers fails the calls whose clients have disconnected. It returns the others, and their request.CallerTime.
// It makes one system call for each run of calls with the same caller.
func checkCallers(target *route, calls []*Call) ([]*Call, *WriteTime) {
	if calls[0].Caller == nil {
		return calls, nil
	}
	var callerTime WriteTime
	if known := target.leaderTime.Load(); known != nil {
		callerTime = *known
	}
	awaited, tolerance := make([]*Call, 0, len(calls)), calls[0].tolerance
	var err error
	for index, call := range calls {
		if index == 0 || call.Caller != calls[index-1].Caller {
			err = core.CheckCaller(call.Caller)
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
func recordContention(returned []*Call, roundTripTime time.Duration) {
	for _, call := range returned {
		if call.isContended {
			call.tolerance = min(2*roundTripTime+time.Millisecond, max(4*call.tolerance, maxFirstTolerance))
		}
		call.isContended = true
	}
}
