package quota

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

const (
	pollInterval = time.Second
	// pollTimeout covers the collector's current round and its next.
	pollTimeout = 2*measureTimeout + 400*time.Millisecond
	// After maxPollCount polls, a save that fits only without the node's other saves gets priority over later ones.
	// It also bounds the consecutive polls that fail to measure the prefix of a save.
	maxPollCount = 3
	// maxPathChangeCount bounds the polls that a save does not fit, but during which its path has changed.
	maxPathChangeCount = 20
	// contentionTimeout bounds the wait for other saves. A request may wait twice, and clients time out after a minute.
	contentionTimeout = 25 * time.Second
)

// Guard enforces the quotas on one node's saves.
type Guard struct {
	router       *routing.Router
	namespace    namespace.Client
	listPolicies func() core.Policies
	polls        *rounds
	lastTicket   atomic.Uint64
	// abandonedSignal has an element if abandoned has gained one.
	abandonedSignal chan struct{}

	mu       sync.Mutex
	accounts map[core.Path]*account
	// reservedByPath sums the reservations by Charge.Path, because the saves of one path replace each other.
	// reservedByOwner sums them by Charge.UploadOwner.
	reservedByPath, reservedByOwner byteCounts
	abandoned                       []abandonedSave
	changes                         changeSet
	// waitersByPath counts the saves that wait for a poll, by Charge.getCoveredPath.
	waitersByPath byteCounts
}

// byteCounts has no zero values.
type byteCounts map[core.Path]int64

func (c byteCounts) addBytes(path core.Path, byteCount int64) {
	if c[path] += byteCount; c[path] == 0 {
		delete(c, path)
	}
}

// account is the node's estimate of the usage of a prefix.
type account struct {
	// pollNumber is that of the poll that has last measured the prefix, or zero if none has.
	pollNumber       uint64
	logical, uploads meter
	// waiterCount counts the saves that wait for others. Meanwhile an overwrite reserves only its growth.
	waiterCount int
	// isAwaited means that a save has not fitted since the last poll began.
	isAwaited bool
	// isOmitted means that the collector has not measured the prefix in the last poll.
	isOmitted bool
	queue     []queueEntry
}

// applyMeasurement takes the result of a poll that began when a was before.
func (a *account) applyMeasurement(pollNumber uint64, logicalBytes, uploadBytes int64, before *account) {
	a.pollNumber = pollNumber
	a.logical.applyMeasurement(logicalBytes, before.logical)
	a.uploads.applyMeasurement(uploadBytes, before.uploads)
}

// meter estimates a number of bytes. It counts a save twice if that overlapped the last poll.
type meter struct {
	measured int64
	// added is the growth from the saves that have ended since the poll of measured began.
	added int64
	// reserved is the size of the saves in progress.
	reserved int64
}

func (m meter) estimateBytes() int64 { return m.measured + m.added + m.reserved }

// applyMeasurement takes the result of a poll that began when m was before.
func (m *meter) applyMeasurement(measured int64, before meter) {
	m.measured, m.added = measured, m.added-before.added
}

// NewGuard returns a Guard for the quotas among the result of listPolicies.
func NewGuard(router *routing.Router, listPolicies func() core.Policies) *Guard {
	g := &Guard{router: router, namespace: namespace.NewClient(router), listPolicies: listPolicies}
	g.polls, g.accounts = newRounds(pollTimeout, g.pollUsage), map[core.Path]*account{}
	g.reservedByPath, g.reservedByOwner = byteCounts{}, byteCounts{}
	g.changes, g.waitersByPath = newChangeSet(), byteCounts{}
	g.abandonedSignal = make(chan struct{}, 1)
	return g
}

// Run polls until ctx ends. It sends nothing while there is no quota.
func (g *Guard) Run(ctx context.Context) {
	var fencing sync.WaitGroup
	defer fencing.Wait()
	fencing.Go(func() { g.runFences(ctx) })
	for core.Sleep(ctx, core.ComputeTickDelay(pollInterval)) {
		_ = g.polls.awaitRound(ctx) // fails only if ctx ends
	}
}

// Reservation holds bytes of the quotas that cover one save. The zero value holds none.
type Reservation struct {
	// ReplacedSize is the size that the replaced file must still have at the link. Those bytes are not reserved.
	ReplacedSize int64
	charge       Charge
	guard        *Guard
	meters       []*meter
	byteCount    int64
}

// Charge is a save as the quotas see it.
type Charge struct {
	Path core.Path
	Size int64
	// UploadOwner, if not empty, means that Path is a temporary link with an upload mark. The quotas that cover
	// UploadOwner apply to it.
	UploadOwner core.Path
}

// getCoveredPath returns the path whose quotas apply.
func (c Charge) getCoveredPath() core.Path { return cmp.Or(c.UploadOwner, c.Path) }

// Reserve makes room for a save. It returns core.ErrQuotaExceeded only if the save does not fit a measurement that began
// after the call, so a delete makes room at once. The node's estimates may count a save twice or a deleted file, so they
// only delay it. If it gets no such measurement and no room, the error is core.ErrUnavailable.
func (g *Guard) Reserve(ctx context.Context, charge Charge) (Reservation, error) {
	if reservation, isReserved := g.TryReserve(charge); isReserved {
		return reservation, nil
	}
	waiting := waiter{guard: g, ticket: g.lastTicket.Add(1)}
	defer waiting.leaveAccounts()
	g.addWaiterCount(charge, 1)
	defer g.addWaiterCount(charge, -1)
	deadline := time.Now().Add(contentionTimeout)
	for {
		replaced, err := g.measureReplaced(ctx, charge)
		if err != nil {
			return Reservation{}, err
		}
		reservation, refused := g.tryReserve(charge, replaced, waiting.ticket)
		if refused == nil {
			return reservation, nil
		}
		if reservation, isReserved, err := g.reserveWithinOwner(ctx, charge, replaced); isReserved || err != nil {
			return reservation, err
		}
		if err := waiting.evaluateRefusal(ctx, charge, replaced, refused); err != nil {
			return Reservation{}, err
		}
		if time.Now().After(deadline) {
			return Reservation{}, fmt.Errorf("%w: other saves have held the quota of prefix %q for %s",
				core.ErrUnavailable, refused.policy.Prefix, contentionTimeout)
		}
		if !refused.isMeasured {
			waiting.joinAccount(refused.account)
			if waiting.pollCount >= maxPollCount && charge.UploadOwner == "" && refused.pollNumber != 0 {
				waiting.joinQueue(refused.account, refused.spareBytes)
			}
		}
		if err := waiting.awaitPoll(ctx); err != nil {
			return Reservation{}, err
		}
	}
}

// TryReserve is Reserve without a wait. It fails unless the save fits the node's present estimates.
func (g *Guard) TryReserve(charge Charge) (_ Reservation, isReserved bool) {
	reservation, refused := g.tryReserve(charge, replacement{}, noTicket)
	return reservation, refused == nil
}

// replacement describes the counted bytes that a save replaces, and those that the completion of its upload will.
type replacement struct {
	ref             core.RefID
	size, ownerSize int64
	// isResolved is false if the path was not read.
	isResolved bool
	// isWithinOwner lets the uploads hold as many bytes as the objects could that they replace.
	isWithinOwner bool
}

func (g *Guard) measureReplaced(ctx context.Context, charge Charge) (replacement, error) {
	file, err := g.findFile(ctx, charge.Path)
	replaced := replacement{ref: file.Ref, size: file.GetLogicalSize(), isResolved: true}
	if err != nil || charge.UploadOwner == "" {
		return replaced, err
	}
	replaced.size = namespace.GetUploadSize(&file)
	owner, err := g.findFile(ctx, charge.UploadOwner)
	replaced.ownerSize = owner.GetTotalSize()
	return replaced, err
}

// reserveWithinOwner admits a part if all parts for its object fit that object's size.
func (g *Guard) reserveWithinOwner(
	ctx context.Context, charge Charge, replaced replacement,
) (_ Reservation, isReserved bool, _ error) {
	if charge.Size > replaced.ownerSize || !charge.Path.HasPrefix(namespace.FormatPartPrefix(charge.UploadOwner)) {
		return Reservation{}, false, nil
	}
	// The reservation precedes the measurement, so that a concurrent part is in at least one of the two sums.
	replaced.isWithinOwner = true
	reservation, refused := g.tryReserve(charge, replaced, noTicket)
	if refused != nil {
		return Reservation{}, false, nil
	}
	g.mu.Lock()
	reservedBytes := g.reservedByOwner[charge.UploadOwner] - g.reservedByPath[charge.Path] + reservation.byteCount
	g.mu.Unlock()
	storedBytes, err := g.namespace.MeasureParts(ctx, charge.UploadOwner)
	if err != nil || storedBytes+reservedBytes > replaced.ownerSize {
		reservation.Finish(false)
		return Reservation{}, false, err
	}
	return reservation, true, nil
}

// findFile returns the zero value for an absent path.
func (g *Guard) findFile(ctx context.Context, path core.Path) (core.File, error) {
	resolved, err := g.namespace.Resolve(ctx, path)
	if errors.Is(err, core.ErrNotFound) {
		return core.File{}, nil
	}
	return resolved.File, err
}

// Finish ends the reservation. mayHaveLinked keeps its bytes counted until the next measurement.
func (r Reservation) Finish(mayHaveLinked bool) {
	if r.guard == nil {
		return
	}
	r.guard.mu.Lock()
	defer r.guard.mu.Unlock()
	r.guard.addReservedBytes(r.charge, -r.byteCount)
	if mayHaveLinked {
		r.guard.recordChange(r.charge)
	}
	for _, charged := range r.meters {
		charged.reserved -= r.byteCount
		if mayHaveLinked {
			charged.added += r.byteCount
		}
	}
}

// refusal names a quota that a save does not fit.
type refusal struct {
	policy                    *core.Policy
	logicalBytes, uploadBytes int64
	// isMeasured means that the save does not fit even without the node's recent saves.
	isMeasured bool
	// isQueued means that the save fits, but an earlier one has priority.
	isQueued bool
	// spareBytes is what the quota would have left after the save, by the last measurement of the logical bytes.
	spareBytes int64
	// pollNumber is that of account. It is not set with isQueued.
	pollNumber uint64
	account    *account
}

func (r *refusal) buildError(ctx context.Context, growth int64) error {
	withoutUsage := fmt.Errorf("%w: prefix %q may hold at most %d bytes, which the save would exceed",
		core.ErrQuotaExceeded, r.policy.Prefix, r.policy.QuotaBytes)
	if !tracing.GetTrace(ctx).MayRead(r.policy.Prefix) {
		return withoutUsage
	}
	uploads := ""
	if r.uploadBytes > 0 {
		uploads = fmt.Sprintf(" plus %d in unfinished uploads", r.uploadBytes)
	}
	return usageError{withoutUsage: withoutUsage, error: fmt.Errorf(
		"%w: prefix %q holds %d of at most %d bytes%s, and the save needs %d more",
		core.ErrQuotaExceeded, r.policy.Prefix, r.logicalBytes, r.policy.QuotaBytes, uploads, growth)}
}

// tryReserve decides by the node's estimates, and refuses a prefix that was never measured. Uploads may exceed a
// quota, or a usage that is above it, by replaced.ownerSize.
func (g *Guard) tryReserve(charge Charge, replaced replacement, ticket uint64) (Reservation, *refusal) {
	var quotas []*core.Policy
	for policy := range g.listPolicies().Match(charge.getCoveredPath()) {
		if policy.HasQuota() {
			quotas = append(quotas, policy)
		}
	}
	growth := charge.Size - replaced.size
	switch {
	case len(quotas) == 0 || charge.Size <= 0:
		return Reservation{}, nil
	case growth <= 0:
		return Reservation{ReplacedSize: charge.Size}, nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	reservation := Reservation{ReplacedSize: replaced.size, charge: charge, guard: g, byteCount: growth}
	// The replaced file may be that of a save which has linked and still has its reservation.
	supersededBytes := max(g.reservedByPath[charge.Path]-replaced.size, 0)
	var queued *refusal
	for _, policy := range quotas {
		usage := g.getAccount(policy.Prefix)
		charged, uploads := &usage.logical, meter{}
		if charge.UploadOwner != "" {
			charged, uploads = &usage.uploads, usage.uploads
		}
		exceedsQuota := func(logicalBytes, otherBytes int64) bool {
			if replaced.isWithinOwner {
				return otherBytes > max(logicalBytes, policy.QuotaBytes)-growth
			}
			if charge.UploadOwner != "" {
				logicalBytes = min(logicalBytes, policy.QuotaBytes)
			}
			return logicalBytes+otherBytes-replaced.ownerSize > policy.QuotaBytes-growth
		}
		if usage.pollNumber == 0 || usage.waiterCount > 0 && !replaced.isResolved ||
			exceedsQuota(usage.logical.estimateBytes(), uploads.estimateBytes()-supersededBytes) {
			usage.isAwaited = true
			return Reservation{}, &refusal{
				policy: policy, logicalBytes: usage.logical.estimateBytes(), uploadBytes: uploads.estimateBytes(),
				isMeasured: exceedsQuota(usage.logical.measured, uploads.measured),
				account:    usage, pollNumber: usage.pollNumber,
				spareBytes: policy.QuotaBytes - usage.logical.measured - growth,
			}
		}
		if charge.UploadOwner == "" && !usage.mayOvertake(ticket, growth) {
			queued = &refusal{policy: policy, account: usage, isQueued: true}
		}
		reservation.meters = append(reservation.meters, charged)
	}
	if queued != nil {
		return Reservation{}, queued
	}
	for _, charged := range reservation.meters {
		charged.reserved += growth
	}
	if charge.UploadOwner == "" {
		for _, policy := range quotas {
			g.getAccount(policy.Prefix).recordOvertaking(ticket, growth)
		}
	}
	g.addReservedBytes(charge, growth)
	return reservation, nil
}

// addReservedBytes requires mu.
func (g *Guard) addReservedBytes(charge Charge, byteCount int64) {
	g.reservedByPath.addBytes(charge.Path, byteCount)
	g.reservedByOwner.addBytes(charge.UploadOwner, byteCount)
}

// getAccount requires mu.
func (g *Guard) getAccount(prefix core.Path) *account {
	if g.accounts[prefix] == nil {
		g.accounts[prefix] = &account{}
	}
	return g.accounts[prefix]
}

func (g *Guard) pollUsage(ctx context.Context) {
	accountsBefore, directQuotas, request := g.resetAccounts()
	if len(accountsBefore) == 0 {
		return
	}
	// The collector may be unavailable or slow, or not know of a new quota yet. The status reports an unavailable shard.
	var directTotals map[core.Path]namespace.Usage
	var directPoll sync.WaitGroup
	directPoll.Go(func() { directTotals, _ = g.namespace.MeasureQuotas(ctx, directQuotas) })
	response := g.callCollector(ctx, &request)
	directPoll.Wait()
	g.mu.Lock()
	defer g.mu.Unlock()
	pollNumber := g.polls.startedCount.Load()
	for prefix, before := range accountsBefore {
		polled := g.accounts[prefix]
		if measured, isMeasured := response.BytesByPrefix[string(prefix)]; isMeasured {
			polled.applyMeasurement(pollNumber, measured, response.UploadBytesByPrefix[string(prefix)], &before)
			polled.isOmitted = false
			continue
		}
		polled.isOmitted = true
		if total, isMeasured := directTotals[prefix]; isMeasured {
			polled.applyMeasurement(pollNumber, total.LogicalBytes, total.UploadBytes, &before)
		}
	}
}

// resetAccounts keeps an account for exactly the prefixes with a quota. It returns a copy of each, the quotas for which
// a save cannot rely on the collector, and a request that covers all that the copies have added.
func (g *Guard) resetAccounts() (copies map[core.Path]account, directQuotas core.Policies, _ pollRequest) {
	g.mu.Lock()
	defer g.mu.Unlock()
	accounts, copies := map[core.Path]*account{}, map[core.Path]account{}
	for _, policy := range g.listPolicies().Select((*core.Policy).HasQuota) {
		usage := g.getAccount(policy.Prefix)
		if usage.isAwaited && (usage.pollNumber == 0 || usage.isOmitted) {
			directQuotas = append(directQuotas, policy)
		}
		usage.isAwaited = false
		accounts[policy.Prefix], copies[policy.Prefix] = usage, *usage
	}
	g.accounts = accounts
	return copies, directQuotas, g.takeChanges()
}
