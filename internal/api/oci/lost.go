package oci

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// checkContent is Volume.CheckContent for a file that may come from a listing.
func (r repository) checkContent(ctx context.Context, file core.File) error {
	return api.UseListedContent(ctx, r.volume, []core.File{file}, func() error {
		return r.volume.CheckContent(ctx, file.Fingerprint)
	})
}

func (r repository) isLost(ctx context.Context, file core.File) bool {
	return errors.Is(r.checkContent(ctx, file), core.ErrContentMissing)
}

// findLostContent returns core.ErrContentMissing if the bytes of the manifest in file are lost, or those of a blob
// or a manifest that it references at any depth. Content that cannot be checked now does not count as lost.
func (r repository) findLostContent(ctx context.Context, file core.File) error {
	isVisited := map[digest.Digest]bool{}
	for level := []digest.Digest{getDigest(file)}; len(level) > 0; {
		var mu sync.Mutex
		var nextLevel []digest.Digest
		err := runParallel(level, func(_ int, manifestDigest digest.Digest) error {
			children, err := r.checkOwnContent(ctx, manifestDigest)
			mu.Lock()
			defer mu.Unlock()
			for _, child := range children {
				if !isVisited[child.Digest] {
					isVisited[child.Digest], nextLevel = true, append(nextLevel, child.Digest)
				}
			}
			return err
		})
		if level = nextLevel; err != nil {
			return err
		}
	}
	return nil
}

// checkOwnContent is findLostContent for one manifest and its blobs. It returns the children.
func (r repository) checkOwnContent(ctx context.Context, manifestDigest digest.Digest) ([]imagespec.Descriptor, error) {
	file, err := r.statManifest(ctx, manifestDigest)
	if err != nil {
		return nil, nil
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	g, err := r.loadGeneration(ctx, file, &memory)
	if err != nil {
		return nil, nil
	}
	if g.manifest.content == nil {
		return nil, newLostError(manifestDigest)
	}
	return g.manifest.children, runParallel(g.manifest.listBlobs(), func(_ int, blob imagespec.Descriptor) error {
		if link, err := r.findBlob(ctx, blob.Digest); err == nil && r.isLost(ctx, link) {
			return newLostError(blob.Digest)
		}
		return nil
	})
}

func newLostError(lost digest.Digest) error {
	return fmt.Errorf("%w: the bytes of %s are lost", core.ErrContentMissing, lost)
}

// confirmManifest continues a repeated push of the manifest, which is committed as file. It restores the bytes
// of the manifest if they are lost, and fails if those of a blob or a child are.
func (g generation) confirmManifest(ctx context.Context, file core.File) error {
	if g.volume.CheckContent(ctx, file.Fingerprint) != nil {
		// The save of the intent replaces the replicas.
		if err := g.runWithIntent(ctx, func(core.File) error { return nil }); err != nil {
			return err
		}
	}
	err := runParallel(g.manifest.children, func(_ int, descriptor imagespec.Descriptor) error {
		child, lookupErr := g.statManifest(ctx, descriptor.Digest)
		if err := g.manifest.checkChild(descriptor, child, lookupErr); err != nil || lookupErr != nil {
			return err
		}
		return wrapLostReference(g.volume.CheckContent(ctx, child.Fingerprint))
	})
	if err != nil {
		return err
	}
	return runParallel(g.manifest.listBlobs(), func(_ int, descriptor imagespec.Descriptor) error {
		blob, err := g.findBlob(ctx, descriptor.Digest)
		if errors.Is(err, errBlobUnknown) { // an omitted foreign layer, or a delete that follows this push
			return nil
		} else if err != nil {
			return err
		}
		return wrapLostReference(g.checkContent(ctx, blob))
	})
}

// wrapLostReference turns the loss of content that a manifest references into the refusal of its push.
func wrapLostReference(err error) error {
	if errors.Is(err, core.ErrContentMissing) {
		return fmt.Errorf("%w: %w", errManifestBlobUnknown, err)
	}
	return err
}
