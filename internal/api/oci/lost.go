package oci

import (
	"context"
	"errors"
	"fmt"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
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

// needsUpload reports whether a HEAD must miss file because its bytes are lost. A client skips
// whatever a HEAD finds, so no push could otherwise restore them.
func (c *call) needsUpload(ctx context.Context, file core.File) bool {
	return c.hasGrant(auth.Write) && c.isLost(ctx, file)
}

// confirmManifest completes a repeated push of m, which is committed as file. It restores the bytes
// of m if they are lost, and fails if those of a blob or a child are.
func (r repository) confirmManifest(ctx context.Context, m *manifest, file core.File) error {
	if r.volume.CheckContent(ctx, file.Fingerprint) != nil {
		// The save of the intent replaces the replicas.
		g := generation{repository: r, id: file.Attributes.Metadata[keyGeneration], manifest: m}
		if err := g.runWithIntent(ctx, func(core.File) error { return nil }); err != nil {
			return err
		}
	}
	m, err := r.classifyItems(ctx, m)
	if err != nil {
		return err
	}
	err = runParallel(m.children, func(_ int, descriptor imagespec.Descriptor) error {
		child, err := r.statManifest(ctx, descriptor.Digest)
		if err := checkReference(descriptor, child, err); err != nil {
			return err
		}
		return wrapLostReference(r.volume.CheckContent(ctx, child.Fingerprint))
	})
	if err != nil {
		return err
	}
	return runParallel(m.listBlobs(), func(_ int, descriptor imagespec.Descriptor) error {
		blob, err := r.findBlob(ctx, descriptor.Digest)
		if errors.Is(err, errBlobUnknown) { // an omitted foreign layer, or a delete that follows this push
			return nil
		} else if err != nil {
			return err
		}
		return wrapLostReference(r.checkContent(ctx, blob))
	})
}

// wrapLostReference turns the loss of content that a manifest references into the refusal of its push.
func wrapLostReference(err error) error {
	if errors.Is(err, core.ErrContentMissing) {
		return fmt.Errorf("%w: %w", errManifestBlobUnknown, err)
	}
	return err
}
