package registry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// deletesPerConfirmation bounds the deletes that can follow the removal of their rule.
const deletesPerConfirmation = 256

var errNewestChanged = errors.New("one of the newest tags or images was removed during a pass")

// retentionPass applies a rule to one repository, once.
type retentionPass struct {
	repository
	rule *core.Policy
	now  core.Timestamp
	// leaderClock continues now. The pass goes by the slowest of it and the clocks of the repository's shards.
	leaderClock shard.TimeSample
	// trashAge is that of the repository, or zero.
	trashAge time.Duration
	// confirmRule fails if rule or trashAge no longer applies to the repository.
	confirmRule func(context.Context) error
	logger      *slog.Logger

	graph inventory
	plan  retentionPlan

	mu        sync.Mutex
	isDeleted map[core.Path]bool
}

// expiredItem is a tag or a manifest, and the function that deletes it unless it has changed.
type expiredItem struct {
	file       core.File
	deleteFile func(context.Context, core.File) error
	// holders are the other manifests whose push or pull would keep the item. They may be empty.
	holders []digest.Digest
}

// planDeletes sets graph and plan.
func (p *retentionPass) planDeletes(ctx context.Context) (err error) {
	if p.graph, err = p.loadInventory(ctx, &admission.Reservation{}); err == nil {
		p.plan, err = p.buildPlan(ctx, p.graph, p.rule, p.now-p.graph.measureClockLag(p.leaderClock), p.trashAge)
	}
	return err
}

func (p *retentionPass) applyRule(ctx context.Context) error {
	if err := p.planDeletes(ctx); err != nil {
		return err
	}
	p.isDeleted = map[core.Path]bool{}
	for {
		ready := p.plan.takeReady(p.isDeleted)
		var items []expiredItem
		for _, tag := range ready.tags {
			holders := []digest.Digest{tag.subjectDigest}
			if p.rule.IsSinceRead {
				holders = append(holders, tag.manifest.digest)
			}
			items = append(items, expiredItem{tag.file, p.deleteIfUnused, holders})
		}
		for _, node := range ready.manifests {
			holders := []digest.Digest{node.subjectDigest}
			items = append(items, expiredItem{node.file, p.chooseManifestDelete(node), holders})
		}
		if len(items) == 0 {
			return nil
		}
		for batch := range slices.Chunk(items, deletesPerConfirmation) {
			if err := p.deleteItems(ctx, batch); errors.Is(err, errNewestChanged) {
				return nil // The next pass plans again.
			} else if err != nil {
				return err
			}
		}
	}
}

// buildPlan is planRetention that deletes no manifest before each of the newest untagged ones has a role, and none
// that an entry of the trash needs for longer than trashAge.
func (r repository) buildPlan(
	ctx context.Context, graph inventory, rule *core.Policy, now core.Timestamp, trashAge time.Duration,
) (retentionPlan, error) {
	plan := planRetention(graph, rule, now)
	if len(plan.manifests) > 0 {
		if err := r.markTrashDependencies(ctx, graph, now.Add(trashAge)); err != nil {
			return retentionPlan{}, err
		}
		plan = planRetention(graph, rule, now)
	}
	if len(plan.manifests) == 0 || len(plan.unclassified) == 0 {
		return plan, nil
	}
	// The newest manifests are usually images, and then no other is read.
	for _, nodes := range [][]*manifestNode{plan.unclassified, graph.listNodes()} {
		if err := r.assignRoles(ctx, nodes); err != nil {
			return retentionPlan{}, err
		}
		if plan = planRetention(graph, rule, now); len(plan.unclassified) == 0 {
			break
		}
	}
	return plan, nil
}

// confirmNewest returns errNewestChanged unless all of plan.newest still count. A manifest with another time of
// creation may have gained a tag or a parent.
func (p *retentionPass) confirmNewest(ctx context.Context) error {
	paths := batching.Map(p.plan.newest, func(file core.File) core.Path { return file.Path })
	for index, current := range p.volume.StatAll(ctx, paths) {
		if err := access.IgnoreNotFound(current.Err); err != nil {
			return err
		}
		if current.Err != nil || p.rule.IsUntaggedOnly && current.File.GetCreated() != p.plan.newest[index].GetCreated() {
			return errNewestChanged
		}
	}
	return nil
}

// deleteItem returns core.ErrPrecondition if item, or one of its holders, was written or read since the inventory.
func (p *retentionPass) deleteItem(ctx context.Context, item expiredItem) error {
	for _, holder := range item.holders {
		if holder == "" {
			continue
		}
		current, err := p.statManifest(ctx, holder)
		if errors.Is(err, errManifestUnknown) {
			continue
		} else if err != nil {
			return err
		}
		if listed := p.graph[holder]; listed == nil || listed.file.Ref != current.Ref ||
			listed.file.GetLastUse() != current.GetLastUse() {
			return fmt.Errorf("%w: manifest %s was used during the pass", core.ErrPrecondition, holder)
		}
	}
	return item.deleteFile(volume.MarkAuxiliary(ctx), item.file)
}

// chooseManifestDelete makes the delete of a manifest with referrer tags leave a record. If this pass then fails,
// or they are too young, a later one can tell those tags from the ones whose subject is in another repository.
func (p *retentionPass) chooseManifestDelete(node *manifestNode) func(context.Context, core.File) error {
	if !p.rule.IsUntaggedOnly || len(node.referrerTags) == 0 {
		return p.expireManifest
	}
	return func(ctx context.Context, listed core.File) error {
		record := volume.Target{Path: p.joinPath("removed", node.digest.String()), Lifetime: leaseLifetime + p.rule.MaxAge}
		record.Attributes.Metadata = map[string]string{keyDigest: node.digest.String()}
		if _, err := access.SaveMarker(ctx, p.volume, record); err != nil {
			return err
		}
		return p.expireManifest(ctx, listed)
	}
}

func (p *retentionPass) deleteItems(ctx context.Context, items []expiredItem) error {
	if err := p.confirmRule(ctx); err != nil {
		return err
	}
	if err := p.confirmNewest(ctx); err != nil {
		return err
	}
	return runParallel(items, func(_ int, item expiredItem) error {
		switch err := p.deleteItem(ctx, item); {
		case isConflict(err), errors.Is(err, errManifestInUse), errors.Is(err, core.ErrImmutable):
			return nil
		case err != nil:
			return err
		}
		p.logger.Info("image expired", "image", item.file.Path.GetImageReference(), "rule_prefix", p.rule.Prefix)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.isDeleted[item.file.Path] = true
		return nil
	})
}

// deleteIfUnused fails with core.ErrPrecondition if the path was written or read since file was.
func (r repository) deleteIfUnused(ctx context.Context, file core.File) error {
	precondition := core.Precondition{Ref: file.Ref, MaxLastUse: file.GetLastUse()}
	return r.volume.Delete(ctx, volume.DeleteRequest{Path: file.Path, Precondition: precondition})
}

// expireManifest deletes the version of a manifest that an inventory listed. A push rewrites the manifest
// after each tag or parent entry that it writes, so one that the inventory missed fails this delete, or
// is not acknowledged.
func (r repository) expireManifest(ctx context.Context, listed core.File) error {
	file, err := r.volume.Stat(ctx, listed.Path)
	if err != nil {
		return err
	}
	if err := (&core.Precondition{Ref: listed.Ref}).Check(&file); err != nil {
		return err
	}
	if err := r.checkNoParent(ctx, getDigest(file)); err != nil {
		return err
	}
	g, err := r.loadGeneration(ctx, file, &admission.Reservation{})
	if err != nil {
		return err
	}
	g.isUntagged = true
	if err := g.runWithIntent(ctx, func(core.File) error { return r.deleteIfUnused(ctx, listed) }); err != nil {
		return err
	}
	return runParallel(g.manifest.listBlobs(), func(_ int, blob imagespec.Descriptor) error {
		// A lease that is newer than the manifest belongs to a later push.
		lease, err := r.volume.Stat(ctx, r.getLeasePath(blob.Digest))
		if err != nil || isPlaceholder(lease) || lease.Modified > file.GetLastWrite() {
			return access.IgnoreNotFound(err)
		}
		return r.deleteIfCurrent(ctx, lease)
	})
}
