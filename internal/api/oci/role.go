package oci

import (
	"context"
	"regexp"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api"
)

// manifestRole decides whether core.Policy.KeepLastCount counts an untagged manifest as an image.
type manifestRole int

const (
	roleUnknown manifestRole = iota
	roleImage
	roleReferrer
	// roleAmbiguous is kept as an image would be, but displaces no manifest with roleImage.
	roleAmbiguous
)

const signatureMediaType = "application/vnd.dev.cosign.simplesigning.v1+json"

var rolesByReferrerMark = map[string]manifestRole{"true": roleReferrer, "false": roleImage}

// documentTypePattern matches the media types of attestations and SBOMs. Independent artifacts can have them too.
var documentTypePattern = regexp.MustCompile(`^text/|json|xml|spdx|cyclonedx`)

// assignRoles reads the ranked manifests among nodes that have roleUnknown, and sets their roles.
func (r repository) assignRoles(ctx context.Context, nodes []*manifestNode) error {
	return runParallel(nodes, func(_ int, node *manifestNode) error {
		if node.role != roleUnknown || node.getRankedFile() == nil {
			return nil
		}
		node.role = roleAmbiguous // It may have been deleted since the inventory.
		file, err := r.statManifest(ctx, node.digest)
		if err == nil {
			err = r.visitManifest(ctx, file, func(m *manifest) { node.role = inferRole(node, m) })
		}
		return api.IgnoreNotFound(err)
	})
}

// inferRole returns the role of a manifest without keyIsReferrer. m is its parsed content.
func inferRole(node *manifestNode, m *manifest) manifestRole {
	hasOnlySignatures, hasOnlyDocuments := len(m.Layers) > 0, len(m.Layers) > 0
	for _, layer := range m.Layers {
		hasOnlySignatures = hasOnlySignatures && layer.MediaType == signatureMediaType
		hasOnlyDocuments = hasOnlyDocuments && documentTypePattern.MatchString(layer.MediaType)
	}
	lacksSubject := func(child *manifestNode) bool { return child.subjectDigest == "" }
	listsOnlyReferrers := len(node.children) > 0 && !slices.ContainsFunc(node.children, lacksSubject)
	isEmptyOrLost := len(m.Manifests) == 0 && len(m.listBlobs()) == 0
	switch {
	case hasOnlySignatures:
		return roleReferrer
	case hasOnlyDocuments, listsOnlyReferrers, isEmptyOrLost:
		return roleAmbiguous
	}
	return roleImage
}
