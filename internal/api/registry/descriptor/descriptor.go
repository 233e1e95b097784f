// Package descriptor classifies the references of a manifest, for the registry and for its clients.
package descriptor

import (
	"slices"
	"strings"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
)

var (
	imageTypes = []string{imagespec.MediaTypeImageManifest, "application/vnd.docker.distribution.manifest.v2+json"}
	indexTypes = []string{imagespec.MediaTypeImageIndex, "application/vnd.docker.distribution.manifest.list.v2+json"}
)

// IsImageType reports whether mediaType is that of a manifest which lists no other manifests.
func IsImageType(mediaType string) bool { return slices.Contains(imageTypes, mediaType) }

// HasManifestType reports whether clients transfer an item of an index as a manifest, and not as a blob.
func HasManifestType(item imagespec.Descriptor) bool {
	return IsImageType(item.MediaType) || slices.Contains(indexTypes, item.MediaType)
}

// IsForeign reports whether clients may omit a layer from a push.
func IsForeign(layer imagespec.Descriptor) bool {
	return len(layer.URLs) > 0 || strings.Contains(layer.MediaType, ".nondistributable.")
}
