package retention

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	checkInterval = 5 * time.Second
	// A rule is scanned at most scansPerMaxAge times within its MaxAge, or once per maxScanSpacing.
	scansPerMaxAge = 100
	maxScanSpacing = time.Hour
	// These pace one shard.
	pageDelay        = 50 * time.Millisecond
	deletesPerSecond = 1000
	deleteBatchSize  = 64
)

var errRulesChanged = errors.New("the retention rules changed during a scan")

// NewTask returns the Task that applies the rules in mirror to the namespace shard that it leads.
func NewTask(mirror *control.Mirror, files *volume.Volume) multiraft.Task {
	return func(ctx context.Context, leader *multiraft.Leader) {
		if leader.GetStatus().Descriptor.Kind != shard.Namespace {
			return
		}
		t := &task{
			mirror: mirror, files: files, leader: leader, limiter: rate.NewLimiter(deletesPerSecond, deleteBatchSize),
		}
		for core.Sleep(ctx, core.ComputeTickDelay(checkInterval)) {
			if err := t.applyDueRules(ctx); !errors.Is(err, errRulesChanged) {
				leader.LogFailure(ctx, "apply retention rules", err)
			}
		}
	}
}

type task struct {
	mirror  *control.Mirror
	files   *volume.Volume
	leader  *multiraft.Leader
	limiter *rate.Limiter

	// dueTimes holds the time of the next scan for each of rules, while the shard ends at end.
	dueTimes []core.Timestamp
	rules    core.Policies
	end      shard.Key
	// lastTime is the time of the last check.
	lastTime core.Timestamp
}

func (t *task) applyDueRules(ctx context.Context) error {
	descriptor := t.leader.GetStatus().Descriptor
	if rules := t.mirror.ListPolicies(); !slices.Equal(rules, t.rules) || descriptor.End != t.end {
		t.rules, t.end, t.dueTimes = rules, descriptor.End, make([]core.Timestamp, len(rules))
	}
	var failures []error // a rule that fails must not delay the others
	for index, rule := range t.rules {
		if rule.MaxAge == 0 || !rule.IsRuleActive(t.leader.Router().Endpoint().Versions().GetActive()) {
			continue
		}
		now, err := t.leader.ReadQuorumTime(ctx)
		if err != nil || now == 0 {
			return err
		}
		if now.Add(checkInterval) < t.lastTime { // The clocks were set back.
			clear(t.dueTimes)
		}
		if t.lastTime = now; now >= t.dueTimes[index] {
			t.dueTimes[index], err = t.applyRule(ctx, &descriptor, rule, now)
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

// applyRule deletes the files that have expired by now, and returns when the next scan is due.
func (t *task) applyRule(
	ctx context.Context, descriptor *shard.Descriptor, rule core.Policy, now core.Timestamp,
) (core.Timestamp, error) {
	scan := &Scan{Namespace: namespace.NewClient(t.leader.Router()), Policies: t.rules, Rule: rule, Now: now}
	for expired, err := range scan.FindExpired(ctx, core.Path(descriptor.Start), core.Path(descriptor.End)) {
		if len(expired) > 0 {
			err = t.deleteFiles(ctx, expired)
		}
		if err != nil || !core.Sleep(ctx, pageDelay) {
			return 0, err
		}
	}
	return max(scan.nextExpiry, now.Add(min(rule.MaxAge/scansPerMaxAge, maxScanSpacing))), nil
}

// deleteFiles first confirms the rules with the control shard, so that a node with a stale mirror
// cannot apply a rule that was removed.
func (t *task) deleteFiles(ctx context.Context, files []core.File) error {
	if err := t.mirror.Refresh(ctx); err != nil {
		return err
	}
	if !slices.Equal(t.mirror.ListPolicies(), t.rules) {
		return errRulesChanged
	}
	for batch := range slices.Chunk(files, deleteBatchSize) {
		if err := t.limiter.WaitN(ctx, len(batch)); err != nil {
			return err
		}
		for _, err := range t.files.DeleteAll(ctx, batching.Map(batch, buildDeleteRequest)) {
			// A path may have been read, overwritten, deleted or protected meanwhile.
			if err != nil && !errors.Is(err, core.ErrPrecondition) && !errors.Is(err, core.ErrImmutable) {
				return err
			}
		}
	}
	return nil
}

// buildDeleteRequest deletes file unless it has been used since it was listed.
func buildDeleteRequest(file core.File) volume.DeleteRequest {
	isUnused := core.Precondition{Ref: file.Ref, MaxLastUse: file.GetLastUse()}
	return volume.DeleteRequest{Path: file.Path, Precondition: isUnused}
}
