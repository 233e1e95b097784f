// Package tracing records where a request spends its time: in which steps, and in calls to which peers.
// A Trace travels in a context. It holds totals and no events, so its size is bounded.
package tracing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// maxTimerCount exceeds what a save or a read needs. A request to all nodes keeps its longest calls.
const maxTimerCount = 96

// Key names a step, or the calls of one method to one peer.
type Key struct {
	// Step is empty for a call that the request made outside a batch.
	Step string
	// Method and Node are zero for a step.
	Method string
	Node   core.NodeID
}

// Timing is the time during which at least one step or call of Key was in progress.
type Timing struct {
	Key
	Duration time.Duration
	// IsUnanswered means that a call failed in the transport, or that its caller continued without the response.
	IsUnanswered bool
}

// timer accumulates a Timing. Its times are offsets from Trace.start.
type timer struct {
	Timing
	runningCount          int32
	runningSince, lastEnd time.Duration
}

// addInterval counts no time twice. It is exact unless the interval spans a gap between earlier ones.
func (t *timer) addInterval(start, end time.Duration) {
	t.Duration = max(t.Duration+max(end-max(start, t.lastEnd), 0), end-start)
	t.lastEnd = max(t.lastEnd, end)
}

// stopAt returns t as if its running intervals had ended at now.
func (t timer) stopAt(now time.Duration) timer {
	if t.runningCount > 0 {
		t.addInterval(t.runningSince, now)
		t.IsUnanswered = t.Method != ""
	}
	return t
}

// Trace is safe for concurrent use, also after its request has ended. A nil Trace records nothing.
type Trace struct {
	start time.Time

	mu      sync.Mutex
	timers  []timer
	summary Summary
	mayRead func(prefix core.Path) bool
}

// Summary is what the front ends and the coordinator know of a request, and its HTTP exchange does not show.
type Summary struct {
	TokenID, TokenName string
	// SavedCount and SavedBytes cover the acknowledged saves, whether or not their bytes were uploaded.
	SavedCount, SavedBytes int64
}

type traceKey struct{}

// StartTrace returns an empty Trace with memory for timerCount keys, and a context that carries it.
func StartTrace(ctx context.Context, timerCount int) (context.Context, *Trace) {
	t := &Trace{start: time.Now(), timers: make([]timer, 0, timerCount)}
	return context.WithValue(ctx, traceKey{}, t), t
}

// GetTrace returns the Trace in ctx, or nil.
func GetTrace(ctx context.Context) *Trace {
	t, _ := ctx.Value(traceKey{}).(*Trace)
	return t
}

// findTimer adds a missing timer. It requires mu, and returns nil if maxTimerCount others are running.
func (t *Trace) findTimer(key Key) *timer {
	var shortest *timer
	for index := range t.timers {
		current := &t.timers[index]
		if current.Key == key {
			return current
		}
		if current.runningCount == 0 && current.Method != "" &&
			(shortest == nil || current.Duration < shortest.Duration) {
			shortest = current
		}
	}
	if len(t.timers) < maxTimerCount {
		t.timers = append(t.timers, timer{Timing: Timing{Key: key}})
		return &t.timers[len(t.timers)-1]
	}
	if shortest != nil {
		*shortest = timer{Timing: Timing{Key: key}}
	}
	return shortest
}

// Span is a step or a call in progress. The caller must end it once.
type Span struct {
	trace *Trace
	key   Key
}

// StartStep starts a step of the request in ctx.
func StartStep(ctx context.Context, step string) Span {
	return GetTrace(ctx).StartSpan(Key{Step: step})
}

// StartSpan starts a step or a call.
func (t *Trace) StartSpan(key Key) Span {
	if t == nil {
		return Span{}
	}
	now := time.Since(t.start)
	t.mu.Lock()
	defer t.mu.Unlock()
	found := t.findTimer(key)
	if found == nil {
		return Span{}
	}
	if found.runningCount++; found.runningCount == 1 {
		found.runningSince = now
	}
	return Span{t, key}
}

// End ends a step.
func (s Span) End() { s.EndCall(nil) }

// EndCall ends a call with the error of its transport.
func (s Span) EndCall(err error) {
	if s.trace == nil {
		return
	}
	now := time.Since(s.trace.start)
	s.trace.mu.Lock()
	defer s.trace.mu.Unlock()
	found := s.trace.findTimer(s.key) // A running timer is never replaced.
	found.IsUnanswered = found.IsUnanswered || err != nil
	if found.runningCount--; found.runningCount == 0 {
		found.addInterval(found.runningSince, now)
	}
}

// Batch is the state of the Trace of a step that several requests share.
type Batch struct {
	step       string
	start, end time.Time
	calls      []timer
}

// CaptureBatch returns the calls of t so far, as those of step.
func (t *Trace) CaptureBatch(step string) Batch {
	now := time.Since(t.start)
	t.mu.Lock()
	defer t.mu.Unlock()
	batch := Batch{step: step, start: t.start, end: t.start.Add(now), calls: slices.Clone(t.timers)}
	for index := range batch.calls {
		batch.calls[index] = batch.calls[index].stopAt(now)
		batch.calls[index].Step = step
	}
	return batch
}

// AddBatch records a step for which the request was queued at queuedAt, and which batch has performed.
func (t *Trace) AddBatch(batch *Batch, queuedAt time.Time) {
	if t == nil {
		return
	}
	offset := batch.start.Sub(t.start)
	t.mu.Lock()
	defer t.mu.Unlock()
	if step := t.findTimer(Key{Step: batch.step}); step != nil {
		step.addInterval(queuedAt.Sub(t.start), batch.end.Sub(t.start))
	}
	for index := range batch.calls {
		call := &batch.calls[index]
		if found := t.findTimer(call.Key); found != nil {
			found.addInterval(offset+call.lastEnd-call.Duration, offset+call.lastEnd)
			found.IsUnanswered = found.IsUnanswered || call.IsUnanswered
		}
	}
}

// SetToken records the token that authenticated the request.
func (t *Trace) SetToken(id, name string) {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.summary.TokenID, t.summary.TokenName = id, name
	}
}

// AddSaves records acknowledged saves.
func (t *Trace) AddSaves(fileCount, byteCount int64) {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.summary.SavedCount += fileCount
		t.summary.SavedBytes += byteCount
	}
}

// GetSavedBytes returns the bytes that AddSaves has recorded.
func (t *Trace) GetSavedBytes() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.summary.SavedBytes
}

// VisitTimings passes each Timing to visit, in the order of first use. visit must not use t.
func (t *Trace) VisitTimings(visit func(Timing)) Summary {
	now := time.Since(t.start)
	t.mu.Lock()
	defer t.mu.Unlock()
	for index := range t.timers {
		visit(t.timers[index].stopAt(now).Timing)
	}
	return t.summary
}
