package registry

import (
	"context"
	"errors"
	"math"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api/registry/descriptor"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// checkIndexRestore refuses the restore of an index before any of its children is stored, if one of them has left
// the trash, or if they exceed a quota together.
func (r repository) checkIndexRestore(ctx context.Context, indexDigest digest.Digest) (quotaErr error) {
	// A concurrent restore moves bytes from this sum to the usage, so a refusal counts only if the sum has not fallen.
	for refusedSize := int64(math.MaxInt64); ; {
		size, err := r.measureRestore(ctx, imagespec.Descriptor{Digest: indexDigest}, map[digest.Digest]bool{})
		if err != nil {
			return err
		} else if size >= refusedSize {
			return quotaErr
		}
		quotaErr = r.volume.CheckQuota(ctx, r.getManifestPath(indexDigest), size)
		if refusedSize = size; !errors.Is(quotaErr, core.ErrQuotaExceeded) {
			return quotaErr
		}
	}
}

// measureRestore returns the logical bytes that the restore of item and its children adds. It omits the manifests in
// isCounted, and those that are stored or being stored.
func (r repository) measureRestore(
	ctx context.Context, item imagespec.Descriptor, isCounted map[digest.Digest]bool,
) (int64, error) {
	if isCounted[item.Digest] {
		return 0, nil
	}
	isCounted[item.Digest] = true
	versions, err := r.listTrashedVersions(ctx, item.Digest)
	if err == nil {
		_, err = r.volume.Stat(ctx, r.getManifestPath(item.Digest))
	}
	switch {
	case !errors.Is(err, core.ErrNotFound):
		return 0, err
	case len(versions) == 0 && descriptor.HasManifestType(item):
		return 0, checkReference(item, core.File{}, errManifestUnknown)
	case len(versions) == 0:
		return 0, nil
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	m, err := r.loadTrashed(ctx, versions[0], &memory)
	if err != nil {
		return 0, err
	}
	size := versions[0].Size
	for _, blobs := range (generation{repository: r, manifest: m}).mapOwnedPaths() {
		if blobs != nil && !descriptor.IsForeign(blobs[0]) {
			size += blobs[0].Size
		}
	}
	for _, child := range m.children {
		childSize, err := r.measureRestore(ctx, child, isCounted)
		if size += childSize; err != nil {
			return 0, err
		}
	}
	return size, nil
}
