package quota

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	pollInterval = time.Second
	// pollTimeout covers the collector's current round and its next.
	pollTimeout = 2*measureTimeout + 400*time.Millisecond
	// maxPollCount bounds the polls for which one save waits.
	maxPollCount = 3
)

// Guard enforces the quotas on one node's saves.
type Guard struct {
	router       *shard.Router
	namespace    namespace.Client
	listPolicies func() core.Policies
	polls        *rounds

	mu       sync.Mutex
	accounts map[core.Path]*account
}

// account is the node's estimate of the usage of a prefix, in bytes. It counts a save twice if that
// overlapped the last poll.
type account struct {
	wasPolled bool
	measured  int64
	// added is the growth from the saves that have ended since the poll of measured began.
	added int64
	// reserved is the size of the saves in progress.
	reserved int64
}

// NewGuard returns a Guard for the quotas among the result of listPolicies.
func NewGuard(router *shard.Router, listPolicies func() core.Policies) *Guard {
	g := &Guard{router: router, namespace: namespace.NewClient(router), listPolicies: listPolicies}
	g.polls, g.accounts = newRounds(pollTimeout, g.pollUsage), map[core.Path]*account{}
	return g
}

// Run polls until ctx ends. It sends nothing while there is no quota.
func (g *Guard) Run(ctx context.Context) {
	for core.Sleep(ctx, core.ComputeTickDelay(pollInterval)) {
		_ = g.polls.awaitRound(ctx) // fails only if ctx ends
	}
}

// Reservation holds bytes of the quotas that cover one save. The zero value holds none.
type Reservation struct {
	guard     *Guard
	accounts  []*account
	byteCount int64
}

// Reserve makes room for a file of size bytes at path, or returns core.ErrQuotaExceeded. It refuses only after
// a new measurement, so a delete makes room at once. If the usage cannot be measured, the last figure applies.
func (g *Guard) Reserve(ctx context.Context, path core.Path, size int64) (Reservation, error) {
	reservation, refused := g.tryReserve(path, size)
	if refused == nil {
		return reservation, nil
	}
	replaced, err := g.namespace.Resolve(ctx, path)
	if err != nil && !errors.Is(err, core.ErrNotFound) {
		return Reservation{}, err
	}
	growth := size - replaced.File.GetLogicalSize()
	for pollCount := 0; ; pollCount++ {
		if reservation, refused = g.tryReserve(path, growth); refused == nil {
			return reservation, nil
		}
		if pollCount == maxPollCount || pollCount > 0 && refused.isMeasured {
			return Reservation{}, fmt.Errorf("%w: prefix %q holds %d of at most %d bytes, and the save needs %d more",
				core.ErrQuotaExceeded, refused.policy.Prefix, refused.usedBytes, refused.policy.QuotaBytes, growth)
		}
		if err := g.polls.awaitRound(ctx); err != nil {
			return Reservation{}, err
		}
	}
}

// Finish ends the reservation. mayHaveLinked keeps its bytes counted until the next measurement.
func (r Reservation) Finish(mayHaveLinked bool) {
	if r.guard == nil {
		return
	}
	r.guard.mu.Lock()
	defer r.guard.mu.Unlock()
	for _, charged := range r.accounts {
		charged.reserved -= r.byteCount
		if mayHaveLinked {
			charged.added += r.byteCount
		}
	}
}

// refusal names a quota that a save does not fit.
type refusal struct {
	policy    *core.Policy
	usedBytes int64
	// isMeasured means that the save does not fit even without the node's recent saves.
	isMeasured bool
}

// tryReserve decides by the node's estimates, and refuses a prefix that was never polled.
func (g *Guard) tryReserve(path core.Path, byteCount int64) (Reservation, *refusal) {
	var quotas []*core.Policy
	for policy := range g.listPolicies().Match(path) {
		if policy.HasQuota() {
			quotas = append(quotas, policy)
		}
	}
	if len(quotas) == 0 || byteCount <= 0 {
		return Reservation{}, nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	reservation := Reservation{guard: g, byteCount: byteCount}
	for _, policy := range quotas {
		usage, limit := g.getAccount(policy.Prefix), policy.QuotaBytes-byteCount
		if used := usage.measured + usage.added + usage.reserved; used > limit || !usage.wasPolled {
			return Reservation{}, &refusal{policy: policy, usedBytes: used, isMeasured: usage.measured > limit}
		}
		reservation.accounts = append(reservation.accounts, usage)
	}
	for _, charged := range reservation.accounts {
		charged.reserved += byteCount
	}
	return reservation, nil
}

// getAccount requires mu.
func (g *Guard) getAccount(prefix core.Path) *account {
	if g.accounts[prefix] == nil {
		g.accounts[prefix] = &account{}
	}
	return g.accounts[prefix]
}

func (g *Guard) pollUsage(ctx context.Context) {
	addedBefore, newQuotas := g.resetAccounts()
	if len(addedBefore) == 0 {
		return
	}
	// The collector may not know of a new quota yet. The status reports an unavailable shard.
	newTotals, _ := g.namespace.PollUsage(ctx, newQuotas)
	response, _ := measureQuery.Call(ctx, g.router, shard.Header{}, &codec.Empty{})
	g.mu.Lock()
	defer g.mu.Unlock()
	for prefix, added := range addedBefore {
		polled := g.accounts[prefix]
		polled.wasPolled = true
		if measured, isMeasured := response.BytesByPrefix[string(prefix)]; isMeasured {
			polled.measured, polled.added = measured, polled.added-added
		} else if total, isNew := newTotals[prefix]; isNew {
			polled.measured = total.LogicalBytes
		}
	}
}

// resetAccounts keeps an account for exactly the prefixes with a quota. It returns account.added of each, and
// the quotas whose first poll a save is waiting for.
func (g *Guard) resetAccounts() (added map[core.Path]int64, newQuotas core.Policies) {
	g.mu.Lock()
	defer g.mu.Unlock()
	accounts, added := map[core.Path]*account{}, map[core.Path]int64{}
	for _, policy := range g.listPolicies().Select((*core.Policy).HasQuota) {
		if awaited := g.accounts[policy.Prefix]; awaited != nil && !awaited.wasPolled {
			newQuotas = append(newQuotas, policy)
		}
		accounts[policy.Prefix] = g.getAccount(policy.Prefix)
		added[policy.Prefix] = accounts[policy.Prefix].added
	}
	g.accounts = accounts
	return added, newQuotas
}
