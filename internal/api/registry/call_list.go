package registry

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// responseCopyCount covers the items of a response, and the growing buffer that encodes them.
const responseCopyCount = 3

// ListTags returns up to limit tags above last, in order. memory covers them and their encoding.
func (c *Call) ListTags(
	ctx context.Context, last string, limit int, memory *admission.Reservation,
) (_ []string, hasMore bool, _ error) {
	return c.listTags(ctx, last, limit, memory)
}

// ListReferrers returns the encoded descriptors of the manifests whose subject has the digest reference. The page
// starts after the cursor last, and ends near MaxManifestSize; next is empty if it is the last. memory is as for ListTags.
func (c *Call) ListReferrers(
	ctx context.Context, reference, artifactType, last string, memory *admission.Reservation,
) (_ []json.RawMessage, next string, _ error) {
	subject, err := parseDigest(reference)
	if err != nil {
		return nil, "", err
	}
	after, err := core.ParsePrefix(last)
	if err != nil {
		return nil, "", err
	}
	const envelopeSize = 256
	prefix, descriptors, responseSize := c.joinPath("referrers", subject.String(), ""), []json.RawMessage{}, envelopeSize
	for entry, err := range walkFiles(ctx, c.volume, core.ListRequest{Prefix: prefix, After: prefix + after}) {
		if err != nil {
			return nil, "", err
		}
		descriptor, err := c.encodeReferrer(ctx, entry, artifactType)
		if err != nil && !errors.Is(err, core.ErrNotFound) {
			return nil, "", err
		} else if descriptor == nil {
			continue
		}
		if responseSize += len(descriptor) + len(","); responseSize > MaxManifestSize && len(descriptors) > 0 {
			return descriptors, string(after), nil
		}
		if err := memory.Grow(ctx, responseCopyCount*int64(len(descriptor))); err != nil {
			return nil, "", err
		}
		descriptors, after = append(descriptors, descriptor), entry.Path[len(prefix):]
	}
	return descriptors, "", nil
}

// encodeReferrer returns the descriptor for a referrer entry. It returns nil if the entry's
// generation is not live, or if a non-empty artifactType does not match.
func (r repository) encodeReferrer(ctx context.Context, entry core.File, artifactType string) ([]byte, error) {
	if isPlaceholder(entry) {
		return nil, nil
	}
	file, err := r.statManifest(ctx, getDigest(entry))
	if err != nil {
		return nil, err
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	g, err := r.loadGeneration(ctx, file, &memory)
	if err != nil || g.id != entry.Attributes.Metadata[keyGeneration] {
		return nil, err
	}
	if g.manifest.content == nil {
		return nil, fmt.Errorf("%w: the bytes of referrer %s are lost; push it again or delete it",
			core.ErrCorrupt, g.manifest.digest)
	}
	descriptor := g.manifest.buildDescriptor()
	if artifactType != "" && artifactType != descriptor.ArtifactType {
		return nil, nil
	}
	return json.Marshal(descriptor)
}
