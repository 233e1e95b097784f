package registry

import (
	"context"
	"errors"
	"slices"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api/registry/descriptor"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// markTrashDependencies sets isNeededByTrash for the manifests that the tags and indexes name which stay in the trash
// beyond trashEnd. A manifest that is deleted now can be restored only until then. Such entries exist after a trash
// was removed or shortened.
func (r repository) markTrashDependencies(ctx context.Context, graph inventory, trashEnd core.Timestamp) error {
	for _, directory := range []string{"manifests", "tags"} {
		for cursor := (namespace.TrashCursor{}); ; {
			page, next, err := r.volume.ListTrash(ctx, r.joinPath(directory, ""), cursor)
			if cursor = next; err != nil {
				return err
			} else if len(page) == 0 {
				break
			}
			needed := make([][]digest.Digest, len(page))
			err = runParallel(page, func(index int, trashed namespace.TrashedFile) (err error) {
				if trashed.Expires > trashEnd {
					needed[index], err = r.listNeededManifests(ctx, trashed.File)
				}
				return err
			})
			if err != nil {
				return err
			}
			for _, manifestDigest := range slices.Concat(needed...) {
				if node := graph[manifestDigest]; node != nil {
					node.isNeededByTrash = true
				}
			}
		}
	}
	return nil
}

// listNeededManifests returns the manifest of a trashed tag, or the children of a trashed manifest.
func (r repository) listNeededManifests(ctx context.Context, trashed core.File) (needed []digest.Digest, _ error) {
	if trashed.Path != r.getManifestPath(getDigest(trashed)) {
		return []digest.Digest{getDigest(trashed)}, nil
	}
	if descriptor.IsImageType(trashed.Attributes.ContentType) {
		return nil, nil
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	m, err := r.loadTrashed(volume.MarkAuxiliary(ctx), trashed, &memory)
	if errors.Is(err, core.ErrContentMissing) { // It was purged meanwhile, or is lost.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, child := range m.children {
		needed = append(needed, child.Digest)
	}
	return needed, nil
}
