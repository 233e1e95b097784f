package content

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	// avoidDuration is how long a node that was slow, unreachable or full is a last resort.
	avoidDuration = 5 * time.Second
	minHedgeDelay = 50 * time.Millisecond
	maxHedgeDelay = 400 * time.Millisecond
)

// peerState is what this node has observed of a node, possibly itself. It never affects safety.
type peerState struct {
	// load counts this node's attempts and upload sessions in progress there.
	load      int
	slowUntil time.Time
	fullUntil time.Time
	// isProbeExpired holds from the timeout of a probe until the next answer to one.
	isProbeExpired bool
	// rebuildCount counts the rebuilds that run there for this node.
	rebuildCount int
}

func (p peerState) isSlow() bool { return !p.slowUntil.IsZero() && time.Until(p.slowUntil) > 0 }
func (p peerState) isFull() bool { return !p.fullUntil.IsZero() && time.Until(p.fullUntil) > 0 }

type peerTable struct {
	mu     sync.RWMutex
	states map[core.NodeID]peerState
}

func (t *peerTable) getState(node core.NodeID) peerState {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.states[node]
}

func (t *peerTable) updateState(node core.NodeID, update func(*peerState)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.states[node]
	update(&state)
	t.states[node] = state
}

func (t *peerTable) addLoad(node core.NodeID, delta int) {
	t.updateState(node, func(state *peerState) { state.load += delta })
}

func (t *peerTable) addRebuilds(node core.NodeID, delta int) {
	t.updateState(node, func(state *peerState) { state.rebuildCount += delta })
}

func (t *peerTable) markSlow(node core.NodeID) {
	t.updateState(node, func(state *peerState) { state.slowUntil = time.Now().Add(avoidDuration) })
}

func (t *peerTable) markFull(node core.NodeID) {
	t.updateState(node, func(state *peerState) { state.fullUntil = time.Now().Add(avoidDuration) })
}

func (t *peerTable) setProbeExpired(node core.NodeID, isExpired bool) {
	t.updateState(node, func(state *peerState) { state.isProbeExpired = isExpired })
}

// recordFailure avoids node if err is about the node rather than about one blob.
func (t *peerTable) recordFailure(node core.NodeID, err error) {
	if isNoSpace(err) {
		t.markFull(node)
	} else if !blob.IsLost(err) && !errors.Is(err, errNoSource) {
		t.markSlow(node)
	}
}

// latencyEstimator keeps a moving average, so that general overload does not trigger hedging. A
// concurrent update may be lost.
type latencyEstimator struct{ average atomic.Int64 }

func (e *latencyEstimator) recordSince(start time.Time) {
	average := e.average.Load()
	e.average.Store(average + (int64(min(time.Since(start), maxHedgeDelay))-average)/16)
}

func (e *latencyEstimator) getHedgeDelay() time.Duration {
	return min(minHedgeDelay+4*time.Duration(e.average.Load()), maxHedgeDelay)
}
