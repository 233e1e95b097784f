package admission

import (
	"container/list"
	"context"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// QueueTimeout bounds one wait for a slot or for memory.
const QueueTimeout = 10 * time.Second

var resourceNames = [queuedResourceCount]string{
	concurrency: "processor time", slots: "request slot", memory: "request memory",
}

// queue holds the requests that wait for one resource. Its methods require controller.mu.
type queue struct {
	controller *Controller
	kind       resource
	// waiters holds a nonempty list of *waiter for each account that has any.
	waiters map[*account]*list.List
	// hasTimer is set while a call of checkFairness is scheduled.
	hasTimer bool
	// burstStart and lastWaitEnd serve computeTimeout.
	burstStart, lastWaitEnd time.Time
}

type waiter struct {
	request   *Request
	amount    int64
	start     time.Time
	isGranted bool
	granted   chan struct{}
}

// waitForGrant unlocks controller.mu while it waits.
func (q *queue) waitForGrant(ctx context.Context, r *Request, amount int64) error {
	w := &waiter{request: r, amount: amount, start: time.Now(), granted: make(chan struct{})}
	timeout := q.computeTimeout()
	element := q.addWaiter(w)
	q.grantWaiters()
	q.scheduleFairnessCheck()

	var err error
	q.controller.mu.Unlock()
	select {
	case <-w.granted:
	case <-ctx.Done():
		err = fmt.Errorf("%w: wait for %s: %w", core.ErrUnavailable, resourceNames[q.kind], ctx.Err())
	case <-time.After(timeout):
		err = fmt.Errorf("%w: the node had no free %s for %s", core.ErrOverloaded, resourceNames[q.kind],
			timeout.Round(time.Millisecond))
	}
	q.controller.mu.Lock()

	if w.isGranted {
		return nil
	}
	q.removeWaiter(r.account, element)
	q.grantWaiters() // the next one may need less
	return err
}

func (q *queue) addWaiter(w *waiter) *list.Element {
	waiters := q.waiters[w.request.account]
	if waiters == nil {
		waiters = list.New()
		q.waiters[w.request.account] = waiters
	}
	if w.request.held[q.kind] > 0 {
		return waiters.PushFront(w) // it frees what it holds only by finishing
	}
	return waiters.PushBack(w)
}

func (q *queue) removeWaiter(owner *account, element *list.Element) {
	waiters := q.waiters[owner]
	waiters.Remove(element)
	q.lastWaitEnd = time.Now()
	if waiters.Len() == 0 {
		delete(q.waiters, owner)
	}
}

func (q *queue) countWaiters() (count int64) {
	for _, waiters := range q.waiters {
		count += int64(waiters.Len())
	}
	return count
}

// grantWaiters stops at the first waiter that does not fit, so that small ones cannot starve it.
func (q *queue) grantWaiters() {
	for len(q.waiters) > 0 {
		next := q.selectWaiter()
		if next == nil || next.amount > q.controller.getFree(q.kind) {
			return
		}
		owner := next.request.account
		q.removeWaiter(owner, q.waiters[owner].Front())
		if !next.request.isFinished {
			next.request.addUsage(q.kind, next.amount)
		}
		next.isGranted = true
		close(next.granted)
	}
}

// selectWaiter returns the first waiter of the account that holds the least, or nil if all accounts
// are at their ceilings.
func (q *queue) selectWaiter() (selected *waiter) {
	var leastUsed int64
	for owner, waiters := range q.waiters {
		first, used := waiters.Front().Value.(*waiter), owner.used[q.kind]
		if owner.exceedsCeiling(q.kind, first.amount) {
			continue
		}
		if selected == nil || used < leastUsed || used == leastUsed && first.start.Before(selected.start) {
			selected, leastUsed = first, used
		}
	}
	return selected
}
