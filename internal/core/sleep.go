package core

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// ComputeTickDelay returns the time until the system clock's next multiple of interval. Periodic
// work that waits this long shares its wake-ups, which are most of an idle node's CPU time, with
// the node's other loops and with the messages of its peers.
func ComputeTickDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}
