package reapi

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// maxDelayedCount bounds the refused calls that are still open, each of which occupies about 30 KiB.
	maxDelayedCount = 4096
	// maxRefusalDelay is half of Bazel's timeout for a call.
	maxRefusalDelay     = 30 * time.Second
	refusalPollInterval = time.Second
)

// refusalQueue paces the retries of the transfers that admission has refused. Bazel starts the transfers of all outputs of
// an action at once, and gives up on each after 5 retries within 3 s. A refused transfer therefore gets its status only
// when another has ended, and so has left memory for the retry.
type refusalQueue struct {
	runningCount, delayedCount atomic.Int64
	// ended passes the end of a transfer to the call that is delayed.
	ended chan struct{}
}

func newRefusalQueue() *refusalQueue { return &refusalQueue{ended: make(chan struct{})} }

func (q *refusalQueue) beginTransfer() { q.runningCount.Add(1) }

// endTransfer delays a refused transfer, which must hold no resources, while others are running.
func (q *refusalQueue) endTransfer(ctx context.Context, isRefused bool) {
	if q.runningCount.Add(-1); !isRefused {
		select {
		case q.ended <- struct{}{}:
		default:
		}
		return
	}
	defer q.delayedCount.Add(-1)
	if q.delayedCount.Add(1) > maxDelayedCount {
		return
	}
	for start := time.Now(); q.runningCount.Load() > 0 && time.Since(start) < maxRefusalDelay; {
		select {
		case <-q.ended:
			return
		case <-ctx.Done():
			return
		case <-time.After(refusalPollInterval):
		}
	}
}
