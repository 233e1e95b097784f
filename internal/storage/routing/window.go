package routing

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A leader that refused requests itself would spend about half as long on each as on a read, and its peers' messages
// would wait behind them. It therefore only reports its overload. Each router then limits its requests in flight, and
// refuses the others. See journal/leader-overload.md.

const (
	// OverloadLatency is the latency of an overloaded leader's answers above which a router sends it less.
	OverloadLatency = 500 * time.Millisecond
	// WindowLifetime is the time without such an answer after which the limit ends.
	WindowLifetime = 3 * time.Second
	// minTotalLimit is the lowest sum of the limits of all routers. Few routers keep below it by batching, and their
	// refusals would only add retries.
	minTotalLimit = 1024
	// windowIncrement is the growth of the limit for each other answer.
	windowIncrement = 0.25
	// A request waits for the window the longer, the more work its refusal would discard.
	minWindowTimeout          = 50 * time.Millisecond
	windowTimeoutPerOperation = 10 * time.Millisecond
)

var errOverloaded = errors.New("its leader is overloaded")

// isExemptFromWindow is true for the requests that their senders bound, and for a repeated attempt, whose refusal would
// have an unknown outcome.
func isExemptFromWindow(ctx context.Context, kind shard.Kind, calls []*Call) bool {
	return kind == shard.Control || GetMaxDelay(ctx) > 0 || getTaskOrigin(ctx) != nil ||
		slices.ContainsFunc(calls, func(call *Call) bool { return call.wasSent })
}

type windowWaitKey struct{}

// WithWindowWait makes the requests of ctx wait for an overloaded leader for callTimeout. It is for a stream of many
// steps that its client cannot resume: a refusal of any step would discard all others, so no stream would finish.
func WithWindowWait(ctx context.Context) context.Context {
	return context.WithValue(ctx, windowWaitKey{}, true)
}

func computeWindowTimeout(ctx context.Context, operationCount int) time.Duration {
	if ctx.Value(windowWaitKey{}) != nil {
		return callTimeout
	}
	return minWindowTimeout + time.Duration(operationCount)*windowTimeoutPerOperation
}

// window limits the requests that a router has in flight to one shard. The zero value has no limit. It is safe for
// concurrent use.
type window struct {
	mu            sync.Mutex
	inFlightCount int
	// limit is zero or at least 1.
	limit float64
	// congestedAt is the time of the last late answer with IsOverloaded, and reactedAt that of the first such answer or
	// the last decrease of limit.
	congestedAt, reactedAt time.Time
	// released, if not nil, is closed when a request ends.
	released chan struct{}
}

// acquireSlot reports whether a request of operationCount operations may start. If so, releaseSlot must follow.
func (w *window) acquireSlot(ctx context.Context, operationCount int) bool {
	var timeout <-chan time.Time
	for released := w.tryAcquire(); released != nil; released = w.tryAcquire() {
		if timeout == nil {
			timeout = time.After(computeWindowTimeout(ctx, operationCount))
		}
		select {
		case <-released:
		case <-timeout:
			coverage.Mark("request for an overloaded leader was refused")
			counters.ShedRequests.Inc()
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// tryAcquire returns nil if it has taken a slot.
func (w *window) tryAcquire() (released <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.limit != 0 && time.Since(w.congestedAt) > WindowLifetime {
		w.limit = 0
	}
	if w.limit == 0 || w.inFlightCount < int(w.limit) {
		w.inFlightCount++
		return nil
	}
	if w.released == nil {
		w.released = make(chan struct{})
	}
	return w.released
}

func (w *window) releaseSlot() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inFlightCount--
	if w.released != nil {
		close(w.released)
		w.released = nil
	}
}

// recordAnswer halves the limit at most once for each round trip. The first late answers change nothing, because a
// pause of the leader causes those too.
func (w *window) recordAnswer(sentAt time.Time, isOverloaded bool, routerCount int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !isOverloaded || time.Since(sentAt) <= OverloadLatency {
		if w.limit != 0 {
			w.limit += windowIncrement
		}
		return
	}
	now := time.Now()
	if sentAt.Sub(w.congestedAt) > WindowLifetime {
		w.reactedAt = now
	} else if sentAt.After(w.reactedAt) {
		w.reactedAt, w.limit = now, float64(max(w.inFlightCount/2, minTotalLimit/max(routerCount, 1), 1))
	}
	w.congestedAt = now
}
