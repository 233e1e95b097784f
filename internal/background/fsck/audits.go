package fsck

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// RunAudits audits the metadata on the schedule of upkeep.ScheduleAudits, until ctx ends. It looks for the damage that
// nothing repairs, DanglingLinks and WrongRefCounts, and keeps the first damaged key of each shard in the control state,
// where the status finds it. It also releases OrphanedRefs.
//
// A scrub can take days, so it belongs to a node and not to a leader: no election postpones or interrupts it.
func (c *Checker) RunAudits(ctx context.Context, upkeep *maintenance.Service, shards *multiraft.Store) {
	var scrubs sync.WaitGroup
	defer scrubs.Wait()
	scrubs.Go(func() {
		for isScrub := range upkeep.ScheduleAudits(ctx) {
			if isScrub { // One command writes a count and its refs, so only a damaged row separates them.
				c.scrubRefCounts(ctx, shards)
			}
		}
	})
	comparer := &refComparer{Checker: c, maintenance: upkeep}
	schedule := upkeep.ScheduleAudits(ctx) // notices a forced recovery during the resumed comparison
	comparer.resumeComparison(ctx)
	for isScrub := range schedule {
		if c.isRefAuditor() {
			comparer.auditRefs(ctx, isScrub)
		}
	}
}

// isRefAuditor selects the member with the highest ID that needs no replacement, which relays no heartbeats.
func (c *Checker) isRefAuditor() bool {
	members, _ := c.config.Members.ListMembers()
	for _, member := range slices.Backward(members) {
		if !member.NeedsReplacement() {
			return member.ID == c.config.Router.Endpoint().Self()
		}
	}
	return false
}

// scrubRefCounts reads the index shards that this node leads now, each for as long as it has a replica.
func (c *Checker) scrubRefCounts(ctx context.Context, shards *multiraft.Store) {
	for _, status := range shards.ListStatuses() {
		if !status.IsLeader || status.Descriptor.Kind != shard.Index {
			continue
		}
		finder := &damageFinder{Checker: c, kind: shard.Index, readRows: func(visit func(*fsm.Reader)) error {
			return shards.ReadReplica(status.Descriptor.ID, visit)
		}}
		for {
			damaged, err := finder.findDamage(ctx, status.Descriptor.Start)
			if err == nil && damaged != "" {
				err = c.config.Control.SetDamage(ctx, shard.Index, damaged, true)
			}
			if err == nil || errors.Is(err, core.ErrNotFound) || !c.waitForRetry(ctx, err) {
				break
			}
		}
	}
}

// waitForRetry logs err, and returns false if ctx ends first.
func (c *Checker) waitForRetry(ctx context.Context, err error) bool {
	if ctx.Err() == nil {
		c.config.Logger.Warn("background action failed", "action", "audit the metadata", "error", err)
	}
	return core.Sleep(ctx, recheckInterval)
}
