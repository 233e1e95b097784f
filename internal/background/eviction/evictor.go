package eviction

import (
	"cmp"
	"context"
	"errors"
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
)

// Evictor is a node's part in the eviction of all prefixes.
type Evictor struct {
	router    *routing.Router
	namespace namespace.Client
	mirror    *control.Mirror
	files     *volume.Volume
	quotas    *quota.Guard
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
	for delay := core.ComputeTickDelay(checkInterval); core.Sleep(ctx, delay); {
		hasEvicted, err := e.runRound(ctx, leader)
		leader.LogFailure(ctx, "evict files", err)
		if delay = core.ComputeTickDelay(checkInterval); hasEvicted {
			delay = busyInterval
		}
	}
}

func (e *Evictor) runRound(ctx context.Context, leader *multiraft.Leader) (hasEvicted bool, _ error) {
	policies, version := e.mirror.GetVersionedPolicies()
	descriptor, active := leader.GetStatus().Descriptor, e.router.Endpoint().Versions().GetActive()
	var failures []error // a limit that fails must not delay the others
	for index := range policies {
		rule := &policies[index]
		if rule.MaxBytes == 0 || !rule.IsRuleActive(active) || !descriptor.Contains(shard.Key(rule.Prefix)) {
			continue
		}
		for _, next := range listLimits(policies, rule) {
			// A quota can be much larger than the rule, so it is measured only once it is nearly full.
			if next.quota == nil || e.quotas.EstimateBytes(next.quota.Prefix) > next.maxBytes-next.maxBytes/headroomDivisor {
				evicted, err := e.enforceLimit(ctx, leader, &next, version)
				hasEvicted, failures = hasEvicted || evicted.FileCount > 0, append(failures, err)
			}
		}
	}
	return hasEvicted, errors.Join(failures...)
}

func (e *Evictor) enforceLimit(
	ctx context.Context, leader *multiraft.Leader, enforced *limit, version core.PolicyVersion,
) (evicted relayResponse, _ error) {
	targetBytes, excessBytes, measureErr := e.measureExcess(ctx, enforced, pollPhase)
	if excessBytes > 0 && enforced.quota != nil { // Its target depends on the measurement.
		targetBytes, excessBytes, measureErr = e.measureExcess(ctx, enforced, measurePhase)
	}
	if excessBytes <= 0 {
		return evicted, measureErr
	}
	ranked, rankErr := e.runPhase(ctx, relayRequest{Phase: rankPhase, Ranges: enforced.ranges, ExcessBytes: excessBytes})
	cutoff := ranked.Histogram.FindCutoff(targetBytes)
	if cutoff == 0 {
		return evicted, rankErr
	}
	// The time is zero while a forced recovery may have rolled back a shard or the policies.
	now, err := leader.ReadQuorumTime(ctx)
	if err == nil {
		err = e.mirror.Refresh(ctx)
	}
	if _, confirmed := e.mirror.GetVersionedPolicies(); err != nil || now == 0 || confirmed != version {
		return evicted, err
	}
	evicted, err = e.runPhase(ctx, relayRequest{
		Phase: evictPhase, Ranges: enforced.ranges, Cutoff: cutoff, Now: now, PolicyVersion: version,
	})
	return evicted, cmp.Or(err, rankErr)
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
