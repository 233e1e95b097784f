package oci

import (
	"context"
	"errors"
	"fmt"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// The namespace puts a repository's tags, manifests and pins in the trash as it does files. A restore is a push
// that takes its bytes from there, so it keeps the invariants of a push.

// RestoreImage restores a trashed manifest, or a trashed tag and its manifest. precondition applies to the tag.
func RestoreImage(ctx context.Context, files api.Volume, trashed core.File, precondition core.Precondition) error {
	name, _, _ := trashed.Path.SplitRepository()
	r, manifestDigest := repository{volume: files, name: name}, getDigest(trashed)
	if err := r.restoreManifest(ctx, manifestDigest); err != nil || trashed.Path == r.getManifestPath(manifestDigest) {
		return err
	}
	tag := volume.Target{Path: trashed.Path, Attributes: trashed.Attributes, Precondition: precondition}
	if _, err := api.SaveMarker(ctx, files, tag); err != nil {
		return err
	}
	_, err := r.fenceDeletes(ctx, manifestDigest) // as in addTags
	return err
}

// restoreManifest does nothing if the manifest exists.
func (r repository) restoreManifest(ctx context.Context, manifestDigest digest.Digest) error {
	for range maxPushAttempts {
		// A concurrent restore stores the manifest and then purges it, so the reads need this order.
		trashed, trashErr := r.volume.StatTrashed(ctx, r.getManifestPath(manifestDigest), core.RefID{})
		_, err := r.statManifest(ctx, manifestDigest)
		switch {
		case err == nil && trashErr == nil:
			return r.volume.PurgeTrashed(ctx, trashed.Path, trashed.Ref)
		case !errors.Is(err, errManifestUnknown):
			return err
		case trashErr != nil:
			return trashErr
		}
		if err := r.pushTrashed(ctx, trashed); err != nil && !errors.Is(err, core.ErrPrecondition) {
			return err
		}
	}
	return fmt.Errorf("%w: the restore of %s conflicted with other requests %d times",
		core.ErrUnavailable, manifestDigest, maxPushAttempts)
}

// pushTrashed leaves it to storeManifest to report a blob or a child that is neither stored nor trashed.
func (r repository) pushTrashed(ctx context.Context, trashed core.File) error {
	staging := volume.Target{
		Path: r.joinPath("restores", core.NewID[core.RefID]().String()), Attributes: trashed.Attributes,
	}
	staging.Attributes.Expires = computeExpiry(leaseLifetime)
	staged, err := r.volume.Link(ctx, volume.LinkRequest{
		Target: staging, Fingerprint: trashed.Fingerprint, Size: trashed.Size,
	})
	if err != nil {
		return err
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	g, err := r.loadGeneration(ctx, staged.File, &memory)
	if err := errors.Join(err, r.deleteIfCurrent(ctx, staged.File)); err != nil {
		return err
	}
	for _, child := range g.manifest.children {
		if err := api.IgnoreNotFound(r.restoreManifest(ctx, child.Digest)); err != nil {
			return err
		}
	}
	err = runParallel(g.manifest.listBlobs(), func(_ int, blob imagespec.Descriptor) error {
		return r.leaseTrashedBlob(ctx, blob.Digest)
	})
	if err != nil {
		return err
	}
	return r.storeManifest(ctx, g.manifest)
}

func (r repository) leaseTrashedBlob(ctx context.Context, blobDigest digest.Digest) error {
	target := r.newLeaseTarget(blobDigest, core.Precondition{})
	if blobDigest == blobDigest.Algorithm().FromBytes(nil) { // an empty pin is not trashed
		_, err := api.SaveMarker(ctx, r.volume, target)
		return err
	}
	pins, _, err := r.volume.ListTrash(ctx, r.newLinkListing(blobDigest).Prefix, namespace.TrashCursor{})
	if len(pins) == 0 {
		return err
	}
	return r.linkContent(ctx, target, pins[0].File)
}
