package fsck

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// shortComparisonPeriod replaces the audit interval once after a finalization, and while a shard has a divergence.
const shortComparisonPeriod = 5 * time.Minute

// NewComparisonTask returns the Task that compares the replicas of a shard once in each audit interval of upkeep.
// It also compares a shard with a recorded divergence after each election and each change of its range or members.
func (c *Checker) NewComparisonTask(mirror *control.Mirror, upkeep *maintenance.Service) multiraft.Task {
	interval := upkeep.GetAuditInterval()
	shortPeriod := min(interval, shortComparisonPeriod)
	return func(ctx context.Context, leader *multiraft.Leader) {
		var comparedGeneration uint64
		previous, isDue := time.Now(), false
		for core.Sleep(ctx, core.ComputeTickDelay(min(interval, recheckInterval))) {
			status, now := leader.GetStatus(), time.Now()
			descriptor, period := status.Descriptor, interval
			isDiverged := len(mirror.ListShardDivergences(&descriptor)) > 0
			if finalized := c.finalizedAt.Load(); isDiverged || finalized != nil && previous.Sub(*finalized) < shortPeriod {
				period = shortPeriod
			}
			isDue = isDue || hasComparisonTime(descriptor.ID, period, previous, now) ||
				isDiverged && descriptor.Generation != comparedGeneration
			previous = now
			if isDue = isDue && !status.IsFrozen && leader.Router().Endpoint().Versions().IsActive(core.Version5); isDue {
				_, err := c.compareReplicas(ctx, descriptor)
				leader.LogFailure(ctx, "compare the replicas", err)
				isDue, comparedGeneration = err != nil, descriptor.Generation
			}
		}
	}
}

// hasComparisonTime reports whether shard id has a comparison after start and up to end. Its random ID is its offset
// within each period, so the comparisons of a cluster spread evenly, and an election does not postpone one.
func hasComparisonTime(id shard.ID, period time.Duration, start, end time.Time) bool {
	offset := time.Duration(uint64(id) % uint64(period))
	return end.Add(-offset).Truncate(period).After(start.Add(-offset).Truncate(period))
}

// watchFinalization sets finalizedAt once the newest version becomes active, unless it is already.
func (c *Checker) watchFinalization() {
	if versions := c.config.Router.Endpoint().Versions(); !versions.IsActive(core.MaxVersion) {
		c.group.Go(func() {
			if versions.WaitUntilActive(c.group.Context(), core.MaxVersion) == nil {
				c.finalizedAt.Store(new(time.Now()))
			}
		})
	}
}
