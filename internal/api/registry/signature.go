package registry

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Without the referrers API, cosign keeps all signatures of an image as the layers of one manifest, and adds one by
// moving that manifest's tag. Under an immutable prefix, such a tag may move only to a manifest that keeps every layer.

// checkSignaturesKept returns core.ErrImmutable unless next has each layer of the manifest that tagFile names.
func (r repository) checkSignaturesKept(ctx context.Context, tagFile core.File, next *manifest) error {
	file, err := r.statManifest(ctx, getDigest(tagFile))
	if err != nil {
		return err
	}
	current, err := r.readManifest(ctx, file)
	if err != nil {
		return err
	}
	// The annotations of a layer hold its signature and certificate, so the digest alone is not enough.
	isEqual := func(a, b imagespec.Descriptor) bool { return reflect.DeepEqual(a, b) }
	layerCount := len(current.Layers)
	isExtension := layerCount > 0 && len(next.Layers) > layerCount &&
		slices.EqualFunc(current.Layers, next.Layers[:layerCount], isEqual)
	if !isExtension || next.MediaType != current.MediaType || len(current.Manifests)+len(next.Manifests) > 0 {
		return fmt.Errorf("%w: tag %s is immutable, and can only move to a manifest that appends to its %d layers",
			core.ErrImmutable, tagFile.Path.GetImageReference(), layerCount)
	}
	return nil
}
