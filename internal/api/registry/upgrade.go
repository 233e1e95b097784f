package registry

import (
	"context"
	"errors"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api/registry/descriptor"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// upgradeIndexes writes the parent entries that the indexes of disk format 1 lack. No such index can
// appear afterwards. An interrupted call keeps its progress.
func (r repository) upgradeIndexes(ctx context.Context) error {
	markerPath := r.joinPath("upgraded")
	if _, err := r.volume.Stat(ctx, markerPath); !errors.Is(err, core.ErrNotFound) {
		return err
	}
	var indexes []core.File
	for file, err := range walkFiles(ctx, r.volume, core.ListRequest{Prefix: r.joinPath("manifests", "")}) {
		if err != nil {
			return err
		}
		if needsUpgrade(file) {
			indexes = append(indexes, file)
		}
	}
	if len(indexes) == 0 {
		// The marker only saves the listing. It expires, so that an emptied repository leaves nothing.
		_, err := r.putPlaceholder(ctx, markerPath, core.Precondition{})
		return err
	}
	return runParallel(indexes, func(_ int, file core.File) error { return r.upgradeIndex(ctx, file.Path) })
}

func needsUpgrade(file core.File) bool {
	isImage := descriptor.IsImageType(file.Attributes.ContentType)
	return !isImage && !isPlaceholder(file) && file.Attributes.Metadata[keyHasParentEntries] == ""
}

// upgradeIndex repeats addParentEntries after each conflict with another request.
func (r repository) upgradeIndex(ctx context.Context, path core.Path) error {
	for {
		file, err := r.volume.Stat(ctx, path)
		if err != nil || !needsUpgrade(file) {
			return ignoreConflict(err)
		}
		if err := r.addParentEntries(ctx, file); !isConflict(err) {
			return err
		}
	}
}

// addParentEntries completes a live generation. It writes in the order of a push, so that neither
// a crash nor a concurrent delete of the index leaves an entry behind.
func (r repository) addParentEntries(ctx context.Context, file core.File) error {
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	g, err := r.loadGeneration(ctx, file, &memory)
	if err != nil || g.manifest.content == nil { // A lost index is upgraded after a push has restored it.
		return err
	}
	err = runParallel(g.manifest.children, func(_ int, child imagespec.Descriptor) error {
		_, err := r.putPlaceholder(ctx, g.getParentEntryPath(child.Digest), core.Precondition{MustNotExist: true})
		return ignoreConflict(err)
	})
	if err != nil {
		return err
	}
	return g.runWithIntent(ctx, func(intent core.File) error {
		err := runParallel(g.manifest.children, func(_ int, child imagespec.Descriptor) error {
			return g.fillPath(ctx, g.getParentEntryPath(child.Digest), nil)
		})
		if err != nil {
			return err
		}
		return g.commitManifest(ctx, file, intent)
	})
}
