package fsck

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	pageSize  = 256
	pageDelay = 20 * time.Millisecond
	// recheckInterval separates the checks of a damaged key, and the attempts of an audit that fails.
	recheckInterval = 10 * time.Second
	// confirmationCount is the number of consecutive reads that must find a key damaged, since none of
	// them sees a snapshot.
	confirmationCount = 5
)

// NewTask returns the Task that audits the metadata on the schedule of upkeep.ScheduleAudits. It looks for the
// damage that nothing repairs, DanglingLinks and WrongRefCounts, and keeps the first damaged key of each shard in
// the control state, where the status finds it. It also releases OrphanedRefs.
func (c *Checker) NewTask(mirror *control.Mirror, service *control.Service, upkeep *maintenance.Service) multiraft.Task {
	return func(ctx context.Context, leader *multiraft.Leader) {
		t := &task{Checker: c, mirror: mirror, control: service, maintenance: upkeep, leader: leader}
		if t.kind = leader.GetStatus().Descriptor.Kind; t.kind == shard.Control {
			return
		}
		var rechecks sync.WaitGroup
		defer rechecks.Wait()
		rechecks.Go(func() {
			for core.Sleep(ctx, core.ComputeTickDelay(recheckInterval)) {
				leader.LogFailure(ctx, "check damaged metadata", t.recheckDamage(ctx))
			}
		})
		if t.kind == shard.Namespace && leader.GetStatus().Descriptor.Start != "" {
			return // The leader of the first shard compares all links.
		}
		for isScrub := range upkeep.ScheduleAudits(ctx) {
			if t.kind == shard.Namespace {
				t.auditRefs(ctx, isScrub)
			} else if isScrub { // One command writes a count and its refs, so only a damaged row separates them.
				for err := t.auditShard(ctx); err != nil && t.waitForRetry(ctx, err); {
					err = t.auditShard(ctx)
				}
			}
		}
	}
}

// task audits one shard for one leadership term.
type task struct {
	*Checker
	mirror      *control.Mirror
	control     *control.Service
	maintenance *maintenance.Service
	leader      *multiraft.Leader
	kind        shard.Kind
	// auditedImbalance is the refsum.MeasureImbalance from before the last compareRefs.
	auditedImbalance uint64
}

// waitForRetry logs err, and returns false if ctx ends first.
func (t *task) waitForRetry(ctx context.Context, err error) bool {
	t.leader.LogFailure(ctx, "audit the metadata", err)
	return core.Sleep(ctx, recheckInterval)
}

func (t *task) auditShard(ctx context.Context) error {
	damaged, err := t.findDamage(ctx, t.leader.GetStatus().Descriptor.Start)
	if err != nil || damaged == "" {
		return err
	}
	return t.control.SetDamage(ctx, t.kind, damaged, true)
}

// recheckDamage replaces each recorded key that is intact again by the next damaged one, if any.
func (t *task) recheckDamage(ctx context.Context) error {
	descriptor := t.leader.GetStatus().Descriptor
	for _, recorded := range t.mirror.ListDamage(t.kind) {
		if !descriptor.Contains(recorded) {
			continue
		}
		if group := core.Path(recorded); t.kind == shard.Namespace && namespace.IsGroup(group) {
			if dangling, err := maintenance.FindDanglingGroupRefs(ctx, t.config.Router, group); err != nil {
				return err
			} else if len(dangling) > 0 {
				continue
			}
		}
		damaged, err := t.findDamage(ctx, recorded)
		if damaged == recorded {
			continue
		}
		if damaged != "" {
			err = t.control.SetDamage(ctx, t.kind, damaged, true)
		}
		if err == nil {
			err = t.control.SetDamage(ctx, t.kind, recorded, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findDamage returns the first damaged key of the shard from first onward, or "".
func (t *task) findDamage(ctx context.Context, first shard.Key) (shard.Key, error) {
	for readCount := 0; readCount < confirmationCount; {
		damaged, next, err := t.checkPage(ctx, first)
		switch {
		case err != nil:
			return "", err
		case len(damaged) > 0 && damaged[0] == first:
			readCount++
		case len(damaged) > 0:
			first, readCount = damaged[0], 1
		case next == "":
			return "", nil
		default:
			first, readCount = next, 0
		}
		if !core.Sleep(ctx, pageDelay) {
			return "", ctx.Err()
		}
	}
	return first, nil
}

// checkPage returns the damaged keys of one page in order, and the start of the next page or "".
func (t *task) checkPage(ctx context.Context, first shard.Key) (damaged []shard.Key, next shard.Key, err error) {
	if t.kind == shard.Index {
		err = t.leader.Read(func(reader *fsm.Reader) {
			damaged, next = index.FindWrongRefCounts(reader, first, pageSize)
			damaged = append(damaged, index.FindDamagedSubtrees(reader, first, next)...)
			slices.Sort(damaged)
		})
		return damaged, next, err
	}
	var links []fsm.Record[core.File]
	err = t.leader.Read(func(reader *fsm.Reader) { links, next = namespace.ReadLinks(reader, first, pageSize) })
	if err != nil {
		return nil, "", err
	}
	dangling, err := maintenance.FindDanglingRefs(ctx, t.config.Router, maintenance.ListLinkedRefs(links))
	for _, ref := range dangling {
		damaged = append(damaged, shard.Key(ref.Path))
	}
	return damaged, next, err
}
