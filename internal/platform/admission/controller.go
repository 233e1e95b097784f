// Package admission bounds the requests that a node serves at once and the memory that they hold,
// and shares both fairly between accounts. An account is a token, or a peer that acts for one.
//
// A Request travels in a context, and code reserves memory from it before it allocates. Without a
// Request, as in background work, nothing is limited.
//
// One account may use all slots and all memory. When either runs out, requests wait, and the account
// that holds the least is served first. If that frees nothing in time, the account that holds the
// most is preempted. journal/request-admission.md compares the alternatives.
//
// Requests cannot deadlock: those that wait hold at most half of the memory, so the other half
// returns without their help. A request that would break this invariant is refused.
package admission

import (
	"cmp"
	"container/list"
	"math"
	"sync"
	"time"
)

// Limits holds the capacities of a Controller.
type Limits struct {
	// RequestCount bounds the admitted requests.
	RequestCount int
	// WaitingCount bounds the requests that wait for a slot, for memory or after YieldSlot. Zero
	// leaves them bounded by their memory alone.
	WaitingCount int
	// MemoryBytes bounds the memory that requests wait for. No reservation may exceed half of it.
	MemoryBytes int64
	// SmallBytes is further memory, which keeps small reservations from waiting behind large ones.
	SmallBytes int64
	// OptionalBytes bounds the memory that only makes requests faster, such as readahead.
	OptionalBytes int64
	// IsCongested, if not nil, reports whether requests queue for processors. The concurrency is then
	// limited, to no less than MinConcurrency. It runs under the controller's lock.
	IsCongested    func() bool
	MinConcurrency int
}

type resource int

// Requests wait for the first three resources, and get the others at once or not at all.
const (
	concurrency resource = iota // see concurrency.go
	slots
	memory
	smallMemory
	optionalMemory
	waitingRequests
	waitingMemory // what the waiting requests occupy
	resourceCount

	queuedResourceCount = memory + 1
)

// amounts has an element for each resource.
type amounts [resourceCount]int64

// Of a resource without a queue, an account may hold shareFactor times what it leaves free.
const shareFactor = 3

// Controller admits the requests of one node. It is safe for concurrent use.
type Controller struct {
	// mu also guards the controller's accounts and requests.
	mu          sync.Mutex
	capacity    amounts
	used        amounts
	accounts    map[string]*account
	queues      [queuedResourceCount]queue
	concurrency concurrencyLimit
}

// account exists while it has requests.
type account struct {
	name     string
	used     amounts
	requests list.List // of *Request
	// ceilings keep the account from taking back what was preempted.
	ceilings [queuedResourceCount]ceiling
}

type ceiling struct {
	amount    int64
	expiresAt time.Time
}

// New returns a Controller.
func New(limits Limits) *Controller {
	c := &Controller{accounts: map[string]*account{}}
	c.concurrency = concurrencyLimit{
		isCongested: limits.IsCongested, minCount: int64(limits.MinConcurrency), adjustedAt: time.Now(),
	}
	c.capacity = amounts{
		concurrency:     math.MaxInt32,
		slots:           int64(limits.RequestCount),
		memory:          limits.MemoryBytes,
		smallMemory:     limits.SmallBytes,
		optionalMemory:  limits.OptionalBytes,
		waitingRequests: int64(cmp.Or(limits.WaitingCount, math.MaxInt32)),
		waitingMemory:   limits.MemoryBytes / 2,
	}
	for kind := range queuedResourceCount {
		c.queues[kind] = queue{controller: c, kind: kind, waiters: map[*account]*list.List{}}
	}
	return c
}

// Usage is the state of a Controller at one moment.
type Usage struct {
	AdmittedCount, QueuedCount, ReservedBytes int64
}

// GetUsage returns the totals of all accounts.
func (c *Controller) GetUsage() Usage {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Usage{
		AdmittedCount: c.used[slots],
		QueuedCount:   c.queues[concurrency].countWaiters() + c.queues[slots].countWaiters() + c.queues[memory].countWaiters(),
		ReservedBytes: c.used[memory] + c.used[smallMemory] + c.used[optionalMemory],
	}
}

func (c *Controller) getFree(kind resource) int64 { return c.capacity[kind] - c.used[kind] }

func (a *account) exceedsCeiling(kind resource, amount int64) bool {
	limit := a.ceilings[kind]
	return !limit.expiresAt.IsZero() && a.used[kind]+amount > limit.amount && time.Until(limit.expiresAt) > 0
}
