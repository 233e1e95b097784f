package fsck

import (
	"context"
	"slices"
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

// NewRecheckTask returns the Task that keeps the damage that RunAudits has recorded current.
func (c *Checker) NewRecheckTask(mirror *control.Mirror) multiraft.Task {
	return func(ctx context.Context, leader *multiraft.Leader) {
		t := &damageFinder{Checker: c, kind: leader.GetStatus().Descriptor.Kind, readRows: leader.Read}
		for t.kind != shard.Control && core.Sleep(ctx, core.ComputeTickDelay(recheckInterval)) {
			leader.LogFailure(ctx, "check damaged metadata", t.recheckDamage(ctx, mirror, leader.GetStatus().Descriptor))
		}
	}
}

// damageFinder checks the rows of one local replica.
type damageFinder struct {
	*Checker
	kind     shard.Kind
	readRows func(visit func(*fsm.Reader)) error
}

// recheckDamage replaces each recorded key that is intact again by the next damaged one, if any.
func (t *damageFinder) recheckDamage(ctx context.Context, mirror *control.Mirror, descriptor shard.Descriptor) error {
	for _, recorded := range mirror.ListDamage(t.kind) {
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
			err = t.config.Control.SetDamage(ctx, t.kind, damaged, true)
		}
		if err == nil {
			err = t.config.Control.SetDamage(ctx, t.kind, recorded, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findDamage returns the first damaged key of the shard from first onward, or "".
func (t *damageFinder) findDamage(ctx context.Context, first shard.Key) (shard.Key, error) {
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
func (t *damageFinder) checkPage(ctx context.Context, first shard.Key) (damaged []shard.Key, next shard.Key, err error) {
	if t.kind == shard.Index {
		err = t.readRows(func(reader *fsm.Reader) {
			damaged, next = index.FindWrongRefCounts(reader, first, pageSize)
			damaged = append(damaged, index.FindDamagedSubtrees(reader, first, next)...)
			slices.Sort(damaged)
		})
		return damaged, next, err
	}
	var links []fsm.Record[core.File]
	err = t.readRows(func(reader *fsm.Reader) { links, next = namespace.ReadLinks(reader, first, pageSize) })
	if err != nil {
		return nil, "", err
	}
	dangling, err := maintenance.FindDanglingRefs(ctx, t.config.Router, maintenance.ListLinkedRefs(links))
	for _, ref := range dangling {
		damaged = append(damaged, shard.Key(ref.Path))
	}
	return damaged, next, err
}
