package registry

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	retentionCheckInterval = 2 * time.Second
	// A rule is applied at most passesPerMaxAge times within its MaxAge, or once per maxPassSpacing.
	passesPerMaxAge = 100
	maxPassSpacing  = time.Hour
)

var errRuleChanged = errors.New("the retention rule changed during a pass")

// PolicySource is a node's copy of the cluster's policies.
type PolicySource interface {
	ListPolicies() core.Policies
	// Refresh returns once the copy has every change that was acknowledged before the call.
	Refresh(ctx context.Context) error
}

// findRule returns the retention rule that can delete the repository's images, or nil.
func (r repository) findRule(policies core.Policies) *core.Policy {
	rule := policies.FindRetention(r.joinPath())
	if rule == nil || !rule.CoversImages || policies.FindProtection(r.joinPath()).ImmutablePolicy != nil {
		return nil
	}
	return rule
}

func (r repository) findTrashAge(policies core.Policies) time.Duration {
	return policies.FindProtection(r.joinPath()).TrashAge
}

func (r repository) isGovernedBy(rule *core.Policy, policies core.Policies) bool {
	found := r.findRule(policies)
	return found != nil && *found == *rule
}

// NewRetentionTask returns the Task that applies the retention rules to the repositories whose manifests
// start in the shard that it leads.
func NewRetentionTask(volume access.Volume, policies PolicySource, logger *slog.Logger) multiraft.Task {
	return func(ctx context.Context, leader *multiraft.Leader) {
		if leader.GetStatus().Descriptor.Kind != shard.Namespace {
			return
		}
		task := retentionTask{volume: volume, source: policies, leader: leader, logger: logger}
		for core.Sleep(ctx, core.ComputeTickDelay(retentionCheckInterval)) {
			if end := leader.GetStatus().Descriptor.End; end == "" || core.Path(end) > rootPrefix {
				leader.LogFailure(ctx, "apply retention rules to images", task.applyDueRules(ctx))
			}
		}
	}
}

type retentionTask struct {
	volume access.Volume
	source PolicySource
	leader *multiraft.Leader
	logger *slog.Logger

	// dueTimes holds the time of the next pass for each of policies.
	dueTimes []time.Time
	policies core.Policies
}

func (t *retentionTask) applyDueRules(ctx context.Context) (lastErr error) {
	if policies := t.source.ListPolicies(); !slices.Equal(policies, t.policies) {
		t.policies, t.dueTimes = policies, make([]time.Time, len(policies))
	}
	version := t.leader.Router().Endpoint().Versions().GetActive()
	for index := range t.policies {
		rule := &t.policies[index]
		if !rule.IsRuleActive(version) || !rule.CoversImages || time.Now().Before(t.dueTimes[index]) {
			continue
		}
		now, err := t.leader.ReadQuorumTime(ctx)
		if err != nil || now == 0 {
			return err
		}
		if err := t.applyRule(ctx, rule, now); err != nil {
			lastErr = err
		}
		t.dueTimes[index] = time.Now().Add(min(rule.MaxAge/passesPerMaxAge, maxPassSpacing))
	}
	return lastErr
}

// applyRule continues after the failure of one repository.
func (t *retentionTask) applyRule(ctx context.Context, rule *core.Policy, now core.Timestamp) (lastErr error) {
	descriptor, leaderClock := t.leader.GetStatus().Descriptor, shard.NewTimeSample(now)
	for r, err := range walkRepositories(ctx, t.volume, []core.Path{rule.Prefix}, "") {
		if err != nil {
			return err
		}
		if !descriptor.Contains(shard.Key(r.joinPath("manifests"))) || !r.isGovernedBy(rule, t.policies) {
			continue
		}
		confirmRule := func(ctx context.Context) error { return t.confirmRule(ctx, r, rule) }
		pass := retentionPass{
			repository: r, rule: rule, now: now, leaderClock: leaderClock, trashAge: r.findTrashAge(t.policies),
			confirmRule: confirmRule, logger: t.logger,
		}
		if err := pass.applyRule(ctx); err != nil && !errors.Is(err, errRuleChanged) {
			lastErr = err
		}
	}
	return lastErr
}

// confirmRule asks the control shard, so that a node with a stale copy cannot apply a rule that was removed.
func (t *retentionTask) confirmRule(ctx context.Context, r repository, rule *core.Policy) error {
	if err := t.source.Refresh(ctx); err != nil {
		return err
	}
	current := t.source.ListPolicies()
	if !r.isGovernedBy(rule, current) || r.findTrashAge(current) != r.findTrashAge(t.policies) {
		return errRuleChanged
	}
	return nil
}

// PreviewRetention yields the tags ("NAME:TAG") and manifests ("NAME@DIGEST") that rule would delete at the
// time now if it were added to policies. An error is the last item.
func PreviewRetention(
	ctx context.Context, volume access.Volume, policies core.Policies, rule *core.Policy, now core.Timestamp,
) iter.Seq2[string, error] {
	isGoverned := func(r repository) bool {
		other := policies.FindRetention(r.joinPath())
		isOverridden := other != nil && len(other.Prefix) > len(rule.Prefix)
		return rule.CoversImages && !isOverridden && policies.FindProtection(r.joinPath()).ImmutablePolicy == nil
	}
	return func(yield func(string, error) bool) {
		for r, err := range walkRepositories(ctx, volume, []core.Path{rule.Prefix}, "") {
			var references []string
			if err == nil && isGoverned(r) {
				references, err = r.listExpiredReferences(ctx, rule, now, r.findTrashAge(policies))
			}
			if err != nil {
				yield("", err)
				return
			}
			for _, reference := range references {
				if !yield(reference, nil) {
					return
				}
			}
		}
	}
}

func (r repository) listExpiredReferences(
	ctx context.Context, rule *core.Policy, now core.Timestamp, trashAge time.Duration,
) (references []string, _ error) {
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	graph, err := r.loadInventory(ctx, &memory)
	if err != nil {
		return nil, err
	}
	plan, err := r.buildPlan(ctx, graph, rule, now, trashAge)
	for _, tag := range plan.tags {
		references = append(references, tag.file.Path.GetImageReference())
	}
	for _, node := range plan.manifests {
		references = append(references, node.file.Path.GetImageReference())
	}
	return references, err
}
