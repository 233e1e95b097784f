package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// The namespace puts a repository's tags, manifests and pins in the trash as it does files. A restore is a push
// that takes its bytes from there, so it keeps the invariants of a push.

// RestoreImage restores a trashed manifest, or a trashed tag and its manifest. Neither counts as created under a
// retention rule. tag describes the save of a trashed tag. A failure that leaves a manifest restored is
// core.ErrOutcomeUnknown.
func RestoreImage(
	ctx context.Context, files access.Volume, policies core.Policies, trashed core.File, tag volume.Target,
) error {
	name, _, _ := trashed.Path.SplitRepository()
	r, manifestDigest := repository{volume: files, name: name}.newRestoration(), getDigest(trashed)
	if trashed.Path == r.getManifestPath(manifestDigest) {
		_, err := r.restoreManifest(ctx, manifestDigest)
		return r.qualifyError(err)
	}
	if _, err := r.checkTagAbsence(ctx, tag); err != nil {
		return err
	}
	tag.Modified, tag.Created = trashed.Modified, core.NeverCreated
	tags := []volume.Target{tag}
	err := r.runWithTagClaims(ctx, policies, tags, &manifest{digest: manifestDigest}, func() error {
		memory := admission.NewReservation(ctx)
		defer memory.Release()
		g, err := r.restoreGeneration(ctx, manifestDigest, &memory)
		if err != nil {
			return err
		}
		g.manifest.restoredTime, g.manifest.isFromTrash = trashed.Modified, true
		return g.addTags(ctx, tags)
	})
	if errors.Is(err, core.ErrPrecondition) {
		if existing, _ := r.checkTagAbsence(ctx, tag); existing == manifestDigest {
			return err // A concurrent restore of the tag has needed the same manifests.
		}
	}
	return r.qualifyError(err)
}

// IsReservation reports whether file only holds the path of a manifest for a push, which may have been abandoned.
func IsReservation(file core.File) bool { return file.Path.IsHidden() && isPlaceholder(file) }

// MayRollBack reports whether file is a manifest that the restore of an index may have stored, and may yet delete.
func MayRollBack(file core.File) bool { return file.Path.IsHidden() && mayRollBack(file) }

// restoreGeneration calls restoreManifest until no delete precedes the load of its result, which it adds to memory.
func (r *restoration) restoreGeneration(
	ctx context.Context, manifestDigest digest.Digest, memory *admission.Reservation,
) (generation, error) {
	for range maxPushAttempts {
		file, err := r.restoreManifest(ctx, manifestDigest)
		if err != nil {
			return generation{}, err
		}
		if g, err := r.loadGeneration(ctx, file, memory); !errors.Is(err, core.ErrNotFound) {
			return g, err
		}
	}
	return generation{}, newRestoreConflictError(manifestDigest.String())
}

func newRestoreConflictError(name string) error {
	return fmt.Errorf("%w: the restore of %s conflicted with other requests %d times",
		core.ErrUnavailable, name, maxPushAttempts)
}

// restoreManifest returns the stored manifest, with a new age. It takes the manifest out of the trash.
func (r *restoration) restoreManifest(ctx context.Context, manifestDigest digest.Digest) (core.File, error) {
	file, err := r.ensureStored(ctx, manifestDigest)
	if err != nil && !access.IsTransient(err) { // For example, a save has taken the quota since checkIndexRestore.
		r.deleteCreated(context.WithoutCancel(ctx))
	}
	for _, purge := range r.purges {
		if err == nil {
			err = access.IgnoreNotFound(purge()) // A manifest that was deleted again keeps its trashed versions.
		}
	}
	r.purges = nil
	return file, err
}

// ensureStored is restoreManifest that only adds the purge to r.purges.
func (r *restoration) ensureStored(ctx context.Context, manifestDigest digest.Digest) (core.File, error) {
	hasMissed := false
	for range maxPushAttempts {
		// A concurrent restore stores the manifest and then purges it, so the reads need this order.
		versions, err := r.listTrashedVersions(ctx, manifestDigest)
		if err != nil {
			return core.File{}, err
		}
		file, err := r.fenceDeletes(ctx, manifestDigest, renewal{cause: causeRestore})
		switch {
		case err == nil:
			r.purges = append(r.purges, func() error { return r.purgeVersions(ctx, file, versions) })
			return file, nil
		case !errors.Is(err, errManifestUnknown):
			return file, err
		case len(versions) == 0 && !hasMissed: // A delete may have trashed it between both reads.
			hasMissed = true
			continue
		case len(versions) == 0:
			return file, fmt.Errorf("%w: %s@%s is neither stored nor in the trash",
				core.ErrNotFound, r.name, manifestDigest)
		}
		newest := slices.MaxFunc(versions, func(a, b core.File) int { return cmp.Compare(a.Modified, b.Modified) })
		if err := r.pushTrashed(ctx, newest); err != nil && !errors.Is(err, core.ErrPrecondition) {
			return file, err
		}
	}
	return core.File{}, newRestoreConflictError(manifestDigest.String())
}

// listTrashedVersions returns one file for each generation of a manifest that is in the trash.
func (r repository) listTrashedVersions(ctx context.Context, manifestDigest digest.Digest) ([]core.File, error) {
	var versions []core.File
	for cursor := (namespace.TrashCursor{}); ; {
		page, next, err := r.volume.ListTrash(ctx, r.getManifestPath(manifestDigest), cursor)
		if cursor = next; err != nil || len(page) == 0 {
			return versions, err
		}
		for _, trashed := range page {
			versions = append(versions, trashed.File)
		}
	}
}

// purgeVersions removes the trashed versions of the manifest that is stored as file, and their pins.
func (r repository) purgeVersions(ctx context.Context, file core.File, versions []core.File) error {
	if len(versions) == 0 {
		return nil
	}
	ctx = context.WithoutCancel(ctx) // Once a version is purged, nothing leads to its pins.
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	g, err := r.loadGeneration(ctx, file, &memory)
	for _, trashed := range versions {
		if err == nil {
			err = r.volume.PurgeTrashed(ctx, trashed.Path, trashed.Ref)
		}
		if g.id = trashed.Attributes.Metadata[keyGeneration]; err == nil {
			err = g.purgePins(ctx)
		}
	}
	return err
}

// purgeUnlessTrashed follows the delete of the generation's pins. Without their manifest in the trash, as after a
// refused push, no listing would show them and no restore would use them.
func (g generation) purgeUnlessTrashed(ctx context.Context) error {
	versions, err := g.listTrashedVersions(ctx, g.manifest.digest)
	isOwn := func(trashed core.File) bool { return trashed.Attributes.Metadata[keyGeneration] == g.id }
	if err != nil || slices.ContainsFunc(versions, isOwn) {
		return err
	}
	return g.purgePins(ctx)
}

func (g generation) purgePins(ctx context.Context) error {
	return runParallel(g.manifest.listBlobs(), func(_ int, blob imagespec.Descriptor) error {
		pin, err := g.volume.StatTrashed(ctx, g.getPinPath(blob.Digest), core.RefID{})
		if err != nil {
			return access.IgnoreNotFound(err)
		}
		return g.volume.PurgeTrashed(ctx, pin.Path, pin.Ref)
	})
}

// loadTrashed parses a trashed manifest for its restore, and adds it to memory.
func (r repository) loadTrashed(
	ctx context.Context, trashed core.File, memory *admission.Reservation,
) (*manifest, error) {
	staging := volume.Target{
		Path: r.joinPath("restores", core.NewID[core.RefID]().String()), Attributes: trashed.Attributes,
	}
	staging.Lifetime = leaseLifetime
	staged, err := r.linkTrashed(ctx, staging, trashed)
	if err != nil {
		return nil, err
	}
	g, err := r.loadGeneration(ctx, staged, memory)
	if err := errors.Join(err, r.deleteIfCurrent(ctx, staged)); err != nil {
		return nil, err
	}
	m := g.manifest
	if m.content == nil {
		return nil, newLostError(m.digest)
	}
	m.isFromTrash = true
	m.restoredTime, m.referrerMark = trashed.Modified, trashed.Attributes.Metadata[keyIsReferrer]
	return m, nil
}

// pushTrashed leaves it to storeManifest to report a blob or a child that is neither stored nor trashed.
func (r *restoration) pushTrashed(ctx context.Context, trashed core.File) error {
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	m, err := r.loadTrashed(ctx, trashed, &memory)
	if err == nil && len(m.children) > 0 {
		err = r.checkIndexRestore(ctx, m.digest)
	}
	if err != nil {
		return err
	}
	for _, child := range m.children {
		if _, err := r.ensureStored(ctx, child.Digest); access.IgnoreNotFound(err) != nil {
			return err
		}
	}
	err = runParallel(m.listBlobs(), func(_ int, blob imagespec.Descriptor) error {
		return r.leaseTrashedBlob(ctx, blob.Digest)
	})
	if err == nil {
		_, err = r.storeManifest(ctx, m)
	}
	return err
}

// linkTrashed saves the content of a file from a listing of the trash. StatTrashed makes it known to the index.
func (r repository) linkTrashed(ctx context.Context, target volume.Target, trashed core.File) (core.File, error) {
	if _, err := r.volume.StatTrashed(ctx, trashed.Path, trashed.Ref); access.IgnoreNotFound(err) != nil {
		return core.File{}, err
	}
	return r.saveLink(ctx, target, trashed)
}

func (r repository) leaseTrashedBlob(ctx context.Context, blobDigest digest.Digest) error {
	target := r.newLeaseTarget(blobDigest, core.Precondition{})
	if blobDigest == blobDigest.Algorithm().FromBytes(nil) { // an empty pin is not trashed
		_, err := access.SaveMarker(ctx, r.volume, target)
		return err
	}
	pins, _, err := r.volume.ListTrash(ctx, r.newLinkListing(blobDigest).Prefix, namespace.TrashCursor{})
	if len(pins) == 0 {
		return err
	}
	_, err = r.linkTrashed(ctx, target, pins[0].File)
	return err
}
