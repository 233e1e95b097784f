package quota

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// noTicket is later than the ticket of any waiter.
const noTicket = math.MaxUint64

// waiter is a save that did not fit at once. It can get priority by its ticket, because each poll would otherwise admit
// later saves, whose estimated bytes keep it from fitting.
type waiter struct {
	guard  *Guard
	ticket uint64
	// awaited has an element for each increment of account.waiterCount.
	awaited []*account
	queued  []*account

	pollCount int
	// previousPollNumber is that of the last poll that began before the waiter's latest wait.
	previousPollNumber uint64
	// replacedRef is the link that the path had before that wait.
	replacedRef core.RefID
	// failedPollCount and exceededPollCount count consecutive polls.
	failedPollCount, exceededPollCount, pathChangeCount int
}

func (w *waiter) awaitPoll(ctx context.Context) error {
	w.pollCount++
	w.previousPollNumber = w.guard.polls.startedCount.Load()
	return w.guard.polls.awaitRound(ctx)
}

// evaluateRefusal returns the error that ends the save, or nil if it must wait for another poll.
func (w *waiter) evaluateRefusal(ctx context.Context, charge Charge, replaced replacement, refused *refusal) error {
	isPathChanged, exceededPollCount := replaced.ref != w.replacedRef, w.exceededPollCount
	w.replacedRef, w.exceededPollCount = replaced.ref, 0
	// Such a save fits no measurement.
	isOversized := refused.isMeasured && charge.Size > refused.policy.QuotaBytes
	if w.pollCount > 0 && !refused.isQueued && !isOversized && refused.pollNumber <= w.previousPollNumber {
		if w.failedPollCount++; w.failedPollCount < maxPollCount {
			return nil
		}
		return fmt.Errorf("%w: the usage of prefix %q is unknown, so its quota cannot be checked",
			core.ErrUnavailable, refused.policy.Prefix)
	}
	switch w.failedPollCount = 0; {
	case w.pollCount == 0 || !refused.isMeasured:
	case isPathChanged && !isOversized: // The measurement may include another size than replaced.size.
		if w.pathChangeCount++; w.pathChangeCount >= maxPathChangeCount {
			return fmt.Errorf("%w: path %q kept changing during %d measurements of its quota",
				core.ErrUnavailable, charge.Path, maxPathChangeCount)
		}
	default:
		// reserveWithinOwner may have counted a concurrent part twice.
		w.exceededPollCount = exceededPollCount + 1
		if charge.Size > replaced.ownerSize || w.exceededPollCount >= maxPollCount {
			return refused.buildError(ctx, charge.Size-replaced.size)
		}
	}
	return nil
}

// queueEntry is a waiter with priority in one account.
type queueEntry struct {
	ticket uint64
	// spareBytes is what saves with later tickets may still add before they must wait.
	spareBytes int64
}

func (w *waiter) joinAccount(usage *account) {
	w.guard.mu.Lock()
	defer w.guard.mu.Unlock()
	usage.waiterCount++
	w.awaited = append(w.awaited, usage)
}

// joinQueue limits the logical bytes that later saves add to usage. A repeated call changes nothing.
func (w *waiter) joinQueue(usage *account, spareBytes int64) {
	w.guard.mu.Lock()
	defer w.guard.mu.Unlock()
	if !slices.Contains(w.queued, usage) {
		usage.queue, w.queued = append(usage.queue, queueEntry{w.ticket, spareBytes}), append(w.queued, usage)
	}
}

func (w *waiter) leaveAccounts() {
	w.guard.mu.Lock()
	defer w.guard.mu.Unlock()
	for _, usage := range w.awaited {
		usage.waiterCount--
	}
	for _, usage := range w.queued {
		usage.queue = slices.DeleteFunc(usage.queue, func(entry queueEntry) bool { return entry.ticket == w.ticket })
	}
}

// mayOvertake reports whether a save that adds growth bytes leaves room for all waiters before ticket.
func (a *account) mayOvertake(ticket uint64, growth int64) bool {
	return !slices.ContainsFunc(a.queue, func(entry queueEntry) bool {
		return entry.ticket < ticket && entry.spareBytes < growth
	})
}

func (a *account) recordOvertaking(ticket uint64, growth int64) {
	for index := range a.queue {
		if entry := &a.queue[index]; entry.ticket < ticket {
			entry.spareBytes -= growth
		}
	}
}
