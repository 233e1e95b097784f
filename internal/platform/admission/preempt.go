package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	// preemptionDelay is how long a request waits for others to finish before it preempts them.
	preemptionDelay = 200 * time.Millisecond
	// An account preempts only one that holds imbalanceFactor times as much as it asks to hold, so
	// two busy accounts never abort each other's requests in turn.
	imbalanceFactor = 2
	// A preemption frees at least the capacity divided by minPreemptionDivisor, for ceilingDuration.
	// The next requests of the other accounts then need not wait.
	minPreemptionDivisor = 64
	ceilingDuration      = 5 * time.Second
)

func (q *queue) scheduleFairnessCheck() {
	if !q.hasTimer && len(q.waiters) > 0 {
		q.hasTimer = true
		time.AfterFunc(preemptionDelay, q.checkFairness)
	}
}

// checkFairness runs on a timer, and takes controller.mu itself.
func (q *queue) checkFairness() {
	q.controller.mu.Lock()
	defer q.controller.mu.Unlock()
	q.grantWaiters() // a ceiling may have expired
	if q.kind == concurrency {
		q.controller.adjustConcurrency() // Its holders expire.
	} else {
		q.preemptLargestAccount()
	}
	q.hasTimer = false
	q.scheduleFairnessCheck()
}

// preemptLargestAccount aborts only requests that wait for their clients, and the longest waits
// first. All other requests end by themselves.
func (q *queue) preemptLargestAccount() {
	var largest *account
	var transfers []transfer
	for _, candidate := range q.controller.accounts {
		if largest != nil && candidate.used[q.kind] <= largest.used[q.kind] {
			continue
		}
		if pending := candidate.listTransfers(q.kind); len(pending) > 0 {
			largest, transfers = candidate, pending
		}
	}
	if largest == nil {
		return
	}
	used := largest.used[q.kind]
	demand := q.sumOverdueDemand(used / imbalanceFactor)
	if demand == 0 {
		return
	}
	demand = max(demand, q.controller.capacity[q.kind]/minPreemptionDivisor)
	target := max(used-demand, used/imbalanceFactor)
	largest.ceilings[q.kind] = ceiling{amount: target, expiresAt: time.Now().Add(ceilingDuration)}
	slices.SortFunc(transfers, func(a, b transfer) int { return cmp.Compare(a.start, b.start) })
	for _, pending := range transfers {
		if used <= target {
			break
		}
		used -= pending.request.held[q.kind]
		pending.request.client.AbortTransfer()
	}
}

// sumOverdueDemand adds what has been awaited for preemptionDelay, as far as it leaves each account
// with at most maxUsed.
func (q *queue) sumOverdueDemand(maxUsed int64) (demand int64) {
	for owner, waiters := range q.waiters {
		var requested int64
		for element := waiters.Front(); element != nil; element = element.Next() {
			w := element.Value.(*waiter)
			requested += w.amount
			if owner.used[q.kind]+requested > maxUsed || owner.exceedsCeiling(q.kind, requested) {
				break
			}
			if time.Since(w.start) >= preemptionDelay {
				demand += w.amount
			}
		}
	}
	return demand
}

// transfer is a read from or a write to the client of request that has not returned.
type transfer struct {
	request *Request
	start   int64
}

func (a *account) listTransfers(kind resource) (transfers []transfer) {
	for element := a.requests.Front(); element != nil; element = element.Next() {
		r := element.Value.(*Request)
		if start := r.transferStart.Load(); start != 0 && r.held[kind] > 0 {
			transfers = append(transfers, transfer{request: r, start: start})
		}
	}
	return transfers
}
