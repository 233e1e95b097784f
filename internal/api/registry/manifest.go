package registry

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"slices"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api/registry/descriptor"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// MaxManifestSize is in bytes.
	MaxManifestSize = 4 << 20
	// maxDescriptorCount limits the layers or children of a manifest, and so the writes of one push.
	maxDescriptorCount = 1000
	maxMediaTypeLength = 255
)

// manifest is an image manifest or an image index, in the OCI or the Docker schema 2 format.
type manifest struct {
	imagespec.Manifest
	Manifests []imagespec.Descriptor `json:"manifests"`

	digest  digest.Digest
	content []byte
	// children and indexedBlobs are the items of Manifests that may be manifests and that may be blobs.
	// An item of unknown media type is in both until classifyItems has looked it up.
	children, indexedBlobs []imagespec.Descriptor

	// restoredTime, if nonzero, makes the push of the manifest a restore, which creates nothing under a retention rule.
	// It is the modification time of the manifest if that is not stored yet.
	restoredTime core.Timestamp
	// absentChildren may be missing from the repository. Disk format 1 permitted the delete of a listed manifest.
	absentChildren []digest.Digest
	// referrerMark, if not empty, is the keyIsReferrer of a new generation.
	referrerMark string
	// isFromTrash marks a restore from the trash. It gives a new generation keyMayRollBack.
	isFromTrash bool
}

// elementCount sums the lengths of the JSON arrays that are decoded into it: a key may be repeated.
type elementCount int

func (c *elementCount) UnmarshalJSON(data []byte) error {
	var elements []struct{}
	err := json.Unmarshal(data, &elements)
	*c += elementCount(len(elements))
	return err
}

// parseManifest validates content. contentType applies if the manifest declares no media type.
func parseManifest(content []byte, manifestDigest digest.Digest, contentType string) (*manifest, error) {
	// A descriptor of 3 bytes decodes to over 100, so a first pass only counts them.
	var counts struct{ Layers, Manifests elementCount }
	if err := json.Unmarshal(content, &counts); err != nil {
		return nil, fmt.Errorf("%w: %w", errManifestInvalid, err)
	}
	if count := counts.Layers + counts.Manifests; count > maxDescriptorCount {
		return nil, fmt.Errorf("%w: %d descriptors exceed the limit of %d",
			errManifestInvalid, count, maxDescriptorCount)
	}
	m := &manifest{digest: manifestDigest, content: content}
	if err := json.Unmarshal(content, m); err != nil {
		return nil, fmt.Errorf("%w: %w", errManifestInvalid, err)
	}
	if m.SchemaVersion != 2 {
		return nil, fmt.Errorf("%w: schemaVersion is %d, expected 2", errManifestInvalid, m.SchemaVersion)
	}
	m.MediaType = cmp.Or(m.MediaType, contentType)
	if _, _, err := mime.ParseMediaType(m.MediaType); err != nil || len(m.MediaType) > maxMediaTypeLength {
		return nil, fmt.Errorf("%w: mediaType or Content-Type %.80q is not a media type",
			errManifestInvalid, m.MediaType)
	}
	descriptors := slices.Concat(m.Layers, m.Manifests)
	if m.Config.Digest != "" {
		descriptors = append(descriptors, m.Config)
	}
	if m.Subject != nil {
		descriptors = append(descriptors, *m.Subject)
	}
	for _, descriptor := range descriptors {
		if err := descriptor.Digest.Validate(); err != nil {
			return nil, fmt.Errorf("%w: descriptor digest %.200q: %w", errManifestInvalid, descriptor.Digest, err)
		}
	}
	m.children = m.Manifests
	m.indexedBlobs = slices.DeleteFunc(slices.Clone(m.Manifests), descriptor.HasManifestType)
	return m, nil
}

// listBlobs returns the config, the layers and the blobs that an index lists.
func (m *manifest) listBlobs() []imagespec.Descriptor {
	blobs := slices.Concat(m.Layers, m.indexedBlobs)
	if m.Config.Digest != "" {
		blobs = append(blobs, m.Config)
	}
	return blobs
}

// buildDescriptor returns the manifest's entry in a list of referrers.
func (m *manifest) buildDescriptor() imagespec.Descriptor {
	return imagespec.Descriptor{
		MediaType:    m.MediaType,
		Digest:       m.digest,
		Size:         int64(len(m.content)),
		ArtifactType: cmp.Or(m.ArtifactType, m.Config.MediaType),
		Annotations:  m.Annotations,
	}
}

// getDigest returns the digest of the manifest that file holds or belongs to.
func getDigest(file core.File) digest.Digest {
	return digest.Digest(file.Attributes.Metadata[keyDigest])
}

func (r repository) getManifestPath(manifestDigest digest.Digest) core.Path {
	return r.joinPath("manifests", manifestDigest.String())
}

// statManifest returns a committed manifest, or errManifestUnknown.
func (r repository) statManifest(ctx context.Context, manifestDigest digest.Digest) (core.File, error) {
	file, err := r.volume.Stat(ctx, r.getManifestPath(manifestDigest))
	if errors.Is(err, core.ErrNotFound) || isPlaceholder(file) {
		return core.File{}, fmt.Errorf("%w: %s in repository %s", errManifestUnknown, manifestDigest, r.name)
	}
	return file, err
}

// readManifest parses a committed manifest or an intent, or returns core.ErrNotFound.
func (r repository) readManifest(ctx context.Context, file core.File) (*manifest, error) {
	_, reader, err := fileView{r.volume, file}.Get(ctx, file.Path, nil)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	if err != nil {
		return nil, err
	}
	return parseManifest(content, getDigest(file), file.Attributes.ContentType)
}
