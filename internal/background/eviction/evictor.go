package eviction

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/quota"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// A round follows checkInterval after the last, or busyInterval if that has evicted a file.
	checkInterval = 5 * time.Second
	busyInterval  = 500 * time.Millisecond
	// A rule is oversized once its files have exceeded MaxBytes by over a headroomDivisor-th for oversizeDelay.
	oversizeDelay = time.Minute
)

// Evictor is a node's part in the eviction of all prefixes.
type Evictor struct {
	router    *routing.Router
	namespace namespace.Client
	mirror    *control.Mirror
	files     *volume.Volume
	quotas    *quota.Guard

	oversizedCount atomic.Int64
}

// CountOversizedRules returns the number of rules that the node applies, and whose files stay well above their size.
func (e *Evictor) CountOversizedRules() int64 { return e.oversizedCount.Load() }

// task is the state of RunRounds.
type task struct {
	*Evictor
	leader *multiraft.Leader
	// oversizeStarts has, by prefix, the first of the consecutive rounds in which a rule was well above its size.
	oversizeStarts map[core.Path]time.Time
	// reportedCount is the task's share of oversizedCount.
	reportedCount int64
}

// reportOversized replaces oversizeStarts.
func (t *task) reportOversized(prefixes []core.Path) {
	starts, count := map[core.Path]time.Time{}, int64(0)
	for _, prefix := range prefixes {
		if starts[prefix] = cmp.Or(t.oversizeStarts[prefix], time.Now()); time.Since(starts[prefix]) >= oversizeDelay {
			count++
		}
	}
	t.oversizedCount.Add(count - t.reportedCount)
	t.oversizeStarts, t.reportedCount = starts, count
}

// New returns an Evictor that serves its peers.
func New(router *routing.Router, mirror *control.Mirror, files *volume.Volume, quotas *quota.Guard) *Evictor {
	e := &Evictor{router: router, namespace: namespace.NewClient(router), mirror: mirror, files: files, quotas: quotas}
	relayMethod.Handle(router.Endpoint(), e.serveRelay)
	return e
}

// RunRounds is the multiraft.Task that applies the rules whose prefixes lie in the namespace shard that it leads.
func (e *Evictor) RunRounds(ctx context.Context, leader *multiraft.Leader) {
	if leader.GetStatus().Descriptor.Kind != shard.Namespace {
		return
	}
	t := &task{Evictor: e, leader: leader}
	defer t.reportOversized(nil)
	for delay := core.ComputeTickDelay(checkInterval); core.Sleep(ctx, delay); {
		hasEvicted, err := t.runRound(ctx)
		leader.LogFailure(ctx, "evict files", err)
		if delay = core.ComputeTickDelay(checkInterval); hasEvicted {
			delay = busyInterval
		}
	}
}

func (t *task) runRound(ctx context.Context) (hasEvicted bool, _ error) {
	policies, version := t.mirror.GetVersionedPolicies()
	descriptor, active := t.leader.GetStatus().Descriptor, t.router.Endpoint().Versions().GetActive()
	var oversized []core.Path
	var failures []error // a limit that fails must not delay the others
	for index := range policies {
		rule := &policies[index]
		if rule.MaxBytes == 0 || !rule.IsRuleActive(active) || !descriptor.Contains(shard.Key(rule.Prefix)) {
			continue
		}
		for _, next := range listLimits(policies, rule) {
			// A quota can be much larger than the rule, so it is measured only once it is nearly full.
			headroom := next.maxBytes / headroomDivisor
			if next.quota != nil && t.quotas.EstimateBytes(next.quota.Prefix) <= next.maxBytes-headroom {
				continue
			}
			if next.addOtherRules(policies); next.prefixes[0] != rule.Prefix {
				continue
			}
			evicted, excessBytes, err := t.enforceLimit(ctx, &next, version)
			hasEvicted, failures = hasEvicted || evicted.FileCount > 0, append(failures, err)
			if next.quota == nil && excessBytes-evicted.Bytes > headroom {
				oversized = append(oversized, rule.Prefix)
			}
		}
	}
	t.reportOversized(oversized)
	return hasEvicted, errors.Join(failures...)
}

// enforceLimit also returns the bytes that it has found beyond the limit.
func (t *task) enforceLimit(
	ctx context.Context, enforced *limit, version core.PolicyVersion,
) (evicted relayResponse, excessBytes int64, _ error) {
	targetBytes, excessBytes, measureErr := t.measureExcess(ctx, enforced, pollPhase)
	if excessBytes > 0 && enforced.quota != nil { // Its target depends on the measurement.
		targetBytes, excessBytes, measureErr = t.measureExcess(ctx, enforced, measurePhase)
	}
	if excessBytes <= 0 {
		return evicted, excessBytes, measureErr
	}
	now, err := t.leader.ReadQuorumTime(ctx)
	if err != nil || now == 0 {
		return evicted, excessBytes, err
	}
	// A quota refuses saves, so later files must go in place of the kept ones.
	ranked, rankErr := t.runPhase(ctx, relayRequest{
		Phase: rankPhase, Ranges: enforced.ranges, ExcessBytes: excessBytes, Now: now, RanksKeptLast: enforced.quota != nil,
	})
	evicted, err = t.evictFiles(ctx, enforced.ranges, ranked.Histogram.FindCutoff(targetBytes), version)
	return evicted, excessBytes, cmp.Or(err, rankErr)
}

// evictFiles first confirms version with the control shard, so that a node with a stale mirror cannot apply a rule that
// was changed.
func (t *task) evictFiles(
	ctx context.Context, ranges []shard.KeyRange, cutoff namespace.UseRank, version core.PolicyVersion,
) (evicted relayResponse, _ error) {
	if cutoff == 0 {
		return evicted, nil
	}
	// The time is zero while a forced recovery may have rolled back a shard or the policies.
	now, err := t.leader.ReadQuorumTime(ctx)
	if err == nil {
		err = t.mirror.Refresh(ctx)
	}
	if _, confirmed := t.mirror.GetVersionedPolicies(); err != nil || now == 0 || confirmed != version {
		return evicted, err
	}
	return t.runPhase(ctx, relayRequest{Phase: evictPhase, Ranges: ranges, Cutoff: cutoff, Now: now, PolicyVersion: version})
}

// measureExcess returns the target of measured, and the bytes beyond it. After an error, it omits some shards.
func (e *Evictor) measureExcess(ctx context.Context, measured *limit, by phase) (targetBytes, excessBytes int64, _ error) {
	others, err := e.runPhase(ctx, relayRequest{Phase: by, Ranges: measured.otherRanges})
	targetBytes, hasTarget := measured.computeTarget(others.Bytes)
	if !hasTarget {
		return 0, 0, err
	}
	own, ownErr := e.runPhase(ctx, relayRequest{Phase: by, Ranges: measured.ranges})
	return targetBytes, own.Bytes - targetBytes, cmp.Or(err, ownErr)
}

// MeasureRule returns the logical bytes that count for the MaxBytes of rule, as one of policies.
func (e *Evictor) MeasureRule(ctx context.Context, policies core.Policies, rule *core.Policy) (int64, error) {
	measured, err := e.runPhase(ctx, relayRequest{Phase: measurePhase, Ranges: listRuleRanges(policies, rule)})
	return measured.Bytes, err
}
