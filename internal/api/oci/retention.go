package oci

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// deletesPerConfirmation bounds the deletes that can follow the removal of their rule.
const deletesPerConfirmation = 256

// retentionPass applies a rule to one repository, once.
type retentionPass struct {
	repository
	rule *core.Policy
	now  core.Timestamp
	// confirmRule fails if rule no longer applies to the repository.
	confirmRule func(context.Context) error
	logger      *slog.Logger

	mu        sync.Mutex
	isDeleted map[core.Path]bool
}

// expiredItem is a tag or a manifest, and the function that deletes it unless it has changed.
type expiredItem struct {
	file       core.File
	deleteFile func(context.Context, core.File) error
}

func (p *retentionPass) applyRule(ctx context.Context) error {
	graph, err := p.loadInventory(ctx, &admission.Reservation{})
	if err != nil {
		return err
	}
	plan := planRetention(graph, p.rule, p.now)
	p.isDeleted = map[core.Path]bool{}
	for {
		ready := plan.takeReady(p.isDeleted)
		var items []expiredItem
		for _, tag := range ready.tags {
			items = append(items, expiredItem{tag.file, p.deleteIfUnused})
		}
		for _, node := range ready.manifests {
			items = append(items, expiredItem{node.file, p.chooseManifestDelete(node)})
		}
		if len(items) == 0 {
			return nil
		}
		for batch := range slices.Chunk(items, deletesPerConfirmation) {
			if err := p.deleteItems(ctx, batch); err != nil {
				return err
			}
		}
	}
}

// chooseManifestDelete makes the delete of a manifest with referrer tags leave a record. If this pass then fails,
// the next can tell those tags from the ones whose subject is in another repository.
func (p *retentionPass) chooseManifestDelete(node *manifestNode) func(context.Context, core.File) error {
	if !p.rule.IsUntaggedOnly || len(node.referrerTags) == 0 {
		return p.expireManifest
	}
	return func(ctx context.Context, listed core.File) error {
		record := volume.Target{Path: p.joinPath("removed", node.digest.String()), Attributes: core.Attributes{
			Metadata: map[string]string{keyDigest: node.digest.String()}, Expires: computeExpiry(leaseLifetime),
		}}
		if _, err := api.SaveMarker(ctx, p.volume, record); err != nil {
			return err
		}
		return p.expireManifest(ctx, listed)
	}
}

func (p *retentionPass) deleteItems(ctx context.Context, items []expiredItem) error {
	if err := p.confirmRule(ctx); err != nil {
		return err
	}
	return runParallel(items, func(_ int, item expiredItem) error {
		switch err := item.deleteFile(ctx, item.file); {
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
		if err != nil || isPlaceholder(lease) || lease.Modified > file.Modified {
			return api.IgnoreNotFound(err)
		}
		return r.deleteIfCurrent(ctx, lease)
	})
}
