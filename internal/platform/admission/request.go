package admission

import (
	"container/list"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

// requestBytes is what every request is assumed to occupy. The slots bound it for admitted requests,
// which therefore reserve only an overhead above it.
const requestBytes = 12 << 10

var errQueueFull = fmt.Errorf("%w: too many requests of this token are waiting", core.ErrOverloaded)

// Client is the remote end of a Request.
type Client interface {
	// AbortTransfer makes the pending read from or write to the client fail. It runs under the
	// controller's lock, and never after Request.Finish.
	AbortTransfer()
}

// Request holds the slot and the memory of one request. It is safe for concurrent use.
type Request struct {
	controller *Controller
	client     Client
	// transferStart is the Unix time in nanoseconds at which the pending transfer began, or zero.
	transferStart atomic.Int64

	account *account
	element *list.Element // in account.requests
	held    amounts
	// overheadBytes is occupied already, and is not reserved.
	overheadBytes int64
	// unreadBytes counts only while the request waits.
	unreadBytes  int64
	waitCount    int
	responseHeld amounts // the part of held that KeepForResponse has moved here
	isFinished   bool
	// countedElement is in concurrencyLimit.counted since countedAt, or nil.
	countedElement *list.Element
	countedAt      time.Time
}

type requestKey struct{}

// StartRequest returns a Request and a context that carries it. overheadBytes is what the request
// occupies before it is admitted, such as its headers. The caller must call Finish.
func (c *Controller) StartRequest(ctx context.Context, client Client, overheadBytes int64) (context.Context, *Request) {
	r := &Request{controller: c, client: client, overheadBytes: overheadBytes}
	return context.WithValue(ctx, requestKey{}, r), r
}

func getRequest(ctx context.Context) *Request {
	r, _ := ctx.Value(requestKey{}).(*Request)
	return r
}

// Admit assigns the request in ctx to an account, and waits for a slot. The error is
// core.ErrOverloaded, or core.ErrUnavailable if ctx ends.
func Admit(ctx context.Context, accountName string) error {
	r := getRequest(ctx)
	if r == nil {
		return nil
	}
	r.controller.mu.Lock()
	defer r.controller.mu.Unlock()
	r.joinAccount(accountName)
	if err := r.acquireConcurrency(ctx); err != nil {
		return err
	}
	if err := r.acquire(ctx, slots, 1); err != nil || r.overheadBytes <= requestBytes {
		return err
	}
	_, err := r.acquireMemory(ctx, r.overheadBytes, r.overheadBytes <= maxSmallBytes)
	r.overheadBytes = 0
	return err
}

// SetUnreadBytes states how much the client of the request in ctx can make the node buffer while the request waits. It
// suits a request that otherwise reads its body at once, and so needs no reservation for that.
func SetUnreadBytes(ctx context.Context, byteCount int64) {
	if r := getRequest(ctx); r != nil {
		r.controller.mu.Lock()
		defer r.controller.mu.Unlock()
		r.unreadBytes = byteCount
	}
}

// GetAccountName returns the name under which the request in ctx was admitted, or an empty string.
func GetAccountName(ctx context.Context) string {
	r := getRequest(ctx)
	if r == nil {
		return ""
	}
	r.controller.mu.Lock()
	defer r.controller.mu.Unlock()
	if r.account == nil {
		return ""
	}
	return r.account.name
}

// YieldSlot gives up the slot of a request that is about to wait for another one, which may need
// that slot. From then on the request counts as waiting, so the error is core.ErrOverloaded.
func YieldSlot(ctx context.Context) error {
	r := getRequest(ctx)
	if r == nil {
		return nil
	}
	r.controller.mu.Lock()
	defer r.controller.mu.Unlock()
	if r.held[slots] == 0 {
		return nil
	}
	if err := r.beginWait(); err != nil {
		return err
	}
	r.release(amounts{slots: 1})
	return nil
}

// BeginTransfer marks the request as dependent on its client, and so as preemptible.
func (r *Request) BeginTransfer() { r.transferStart.Store(time.Now().UnixNano()) }

// EndTransfer reverses BeginTransfer.
func (r *Request) EndTransfer() { r.transferStart.Store(0) }

// Finish releases all that the request holds. Later reservations and releases have no effect.
func (r *Request) Finish() {
	r.controller.mu.Lock()
	defer r.controller.mu.Unlock()
	if r.account != nil && !r.isFinished {
		r.isFinished = true // first, so that release grants nothing to this request
		r.controller.concurrency.stopCounting(r)
		r.release(r.held)
		r.account.requests.Remove(r.element)
		if r.account.requests.Len() == 0 {
			delete(r.controller.accounts, r.account.name)
		}
	}
	r.isFinished = true
}

// FinishRequest calls Finish for the request in ctx, before its response is complete.
func FinishRequest(ctx context.Context) {
	if r := getRequest(ctx); r != nil {
		r.Finish()
	}
}

// The remaining methods require controller.mu.

// joinAccount does nothing if the request has an account.
func (r *Request) joinAccount(name string) {
	if r.account != nil {
		return
	}
	if r.account = r.controller.accounts[name]; r.account == nil {
		r.account = &account{name: name}
		r.controller.accounts[name] = r.account
	}
	r.element = r.account.requests.PushBack(r)
}

func (r *Request) addUsage(kind resource, amount int64) {
	r.held[kind] += amount
	r.account.used[kind] += amount
	r.controller.used[kind] += amount
}

// acquire takes a resource that has a queue. It unlocks controller.mu while it waits.
func (r *Request) acquire(ctx context.Context, kind resource, amount int64) error {
	queue := &r.controller.queues[kind]
	if len(queue.waiters) == 0 && amount <= r.controller.getFree(kind) && !r.account.exceedsCeiling(kind, amount) {
		r.addUsage(kind, amount)
		return nil
	}
	if err := r.beginWait(); err != nil {
		return err
	}
	defer r.endWait()
	defer tracing.StartStep(ctx, "admission").End()
	return queue.waitForGrant(ctx, r, amount)
}

// tryAcquire takes a resource that has no queue, within the account's share.
func (r *Request) tryAcquire(kind resource, amount int64) bool {
	if r.account.used[kind]+amount > shareFactor*(r.controller.getFree(kind)-amount) {
		return false
	}
	r.addUsage(kind, amount)
	return true
}

func (r *Request) release(released amounts) {
	for kind := range resourceCount {
		r.addUsage(kind, -released[kind])
	}
	for kind := range queuedResourceCount {
		if released[kind] > 0 {
			r.controller.queues[kind].grantWaiters()
		}
	}
}

// beginWait counts the request as waiting once, however many of its goroutines wait.
func (r *Request) beginWait() error {
	r.waitCount++
	isCounted := r.waitCount > 1 || r.tryAcquire(waitingRequests, 1)
	uncharged := requestBytes + r.overheadBytes + r.unreadBytes + r.held[memory] - r.held[waitingMemory]
	if !isCounted || uncharged > 0 && !r.tryAcquire(waitingMemory, uncharged) {
		r.endWait()
		return errQueueFull
	}
	return nil
}

func (r *Request) endWait() {
	if r.waitCount--; r.waitCount == 0 {
		r.release(amounts{waitingRequests: r.held[waitingRequests], waitingMemory: r.held[waitingMemory]})
	}
}
