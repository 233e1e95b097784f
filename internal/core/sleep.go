package core

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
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

//msgp:ignore Backoff

// Backoff doubles the delay between attempts from Min to Max.
type Backoff struct{ Min, Max time.Duration }

// GetNextDelay returns the delay that follows previous, which is zero before the first.
func (b Backoff) GetNextDelay(previous time.Duration) time.Duration {
	return min(max(2*previous, b.Min), b.Max)
}

// tickPhase is added to the system clock, in nanoseconds.
var tickPhase atomic.Int64

// RandomizeTickPhase shifts the ticks of this process against those of all others. Otherwise the periodic work
// of a whole cluster coincides, and delays requests wherever nodes share a CPU, a peer or a switch.
func RandomizeTickPhase() { tickPhase.Store(int64(rand.N(time.Hour))) }

// ComputeTickDelay returns the time until the process's next tick of interval. Periodic work that waits
// this long shares its wake-ups, which are most of an idle node's CPU time, with the node's other loops.
func ComputeTickDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano()+tickPhase.Load())%interval
}
