package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api/registry/descriptor"
	"github.com/wutong-build/dedupvol/internal/core"
)

// classifyItems returns a copy of m whose children and indexedBlobs reflect what the repository stores.
func (r repository) classifyItems(ctx context.Context, m *manifest) (*manifest, error) {
	isChild, isBlob := make([]bool, len(m.Manifests)), make([]bool, len(m.Manifests))
	err := runParallel(m.Manifests, func(index int, item imagespec.Descriptor) (err error) {
		if slices.Contains(m.absentChildren, item.Digest) {
			isChild[index] = true
			return nil
		}
		isChild[index], isBlob[index], err = r.classifyItem(ctx, item)
		return err
	})
	if err != nil {
		return nil, err
	}
	classified := *m
	classified.children, classified.indexedBlobs = nil, nil
	for index, item := range m.Manifests {
		if isChild[index] {
			classified.children = append(classified.children, item)
		}
		if isBlob[index] {
			classified.indexedBlobs = append(classified.indexedBlobs, item)
		}
	}
	return &classified, nil
}

// classifyItem looks up an item of unknown media type, because a manifest can be pushed with any type.
func (r repository) classifyItem(ctx context.Context, item imagespec.Descriptor) (isChild, isBlob bool, err error) {
	if descriptor.HasManifestType(item) {
		return true, false, nil
	}
	if _, err := r.statManifest(ctx, item.Digest); errors.Is(err, errManifestUnknown) {
		return false, true, nil
	} else if err != nil {
		return false, false, err
	}
	if _, err = r.findBlob(ctx, item.Digest); errors.Is(err, errBlobUnknown) {
		return true, false, nil
	}
	return true, true, err
}

func (g generation) getParentEntryPath(childDigest digest.Digest) core.Path {
	return g.joinPath("parents", childDigest.String(), g.id)
}

// retainChildren follows the writes of the parent entries. A delete that missed a child's entry read the
// child before that. So it has either happened, and the index is refused, or it is fenced here.
func (g generation) retainChildren(ctx context.Context) error {
	return runParallel(g.manifest.children, func(_ int, child imagespec.Descriptor) error {
		file, err := g.fenceDeletes(ctx, child.Digest, g.manifest.newRenewal())
		if errors.Is(err, errManifestUnknown) && slices.Contains(g.manifest.absentChildren, child.Digest) {
			return nil
		}
		return wrapLostReference(checkReference(child, file, err))
	})
}

// checkNoParent returns errManifestInUse if a manifest has a parent entry.
func (r repository) checkNoParent(ctx context.Context, manifestDigest digest.Digest) error {
	request := core.ListRequest{Prefix: r.joinPath("parents", manifestDigest.String(), ""), Limit: 8}
	for entry, err := range walkFiles(ctx, r.volume, request) {
		if err != nil {
			return err
		}
		if !isPlaceholder(entry) {
			return fmt.Errorf("%w: %s is listed by index %s", errManifestInUse, manifestDigest, getDigest(entry))
		}
	}
	return nil
}
