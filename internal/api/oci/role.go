package oci

import (
	"context"
	"regexp"
	"slices"
	"strconv"

	"github.com/opencontainers/go-digest"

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
	// roleUnproven may be a superseded referrer with the bytes of an image. It is kept as an image would be, but
	// displaces no manifest.
	roleUnproven
)

// neverTaggedMark is the keyIsReferrer of a manifest that was pushed by digest, and has had no tag since.
const neverTaggedMark = "untagged"

const signatureMediaType = "application/vnd.dev.cosign.simplesigning.v1+json"

var rolesByReferrerMark = map[string]manifestRole{
	"true": roleReferrer, "false": roleImage, neverTaggedMark: roleUnknown,
}

// documentTypePattern matches the media types of attestations and SBOMs. Independent artifacts can have them too.
var documentTypePattern = regexp.MustCompile(`^text/|json|xml|spdx|cyclonedx`)

// formatReferrerMark returns the keyIsReferrer of a manifest that gains or loses tags, which must not be empty.
func formatReferrerMark(tags []string, manifestDigest digest.Digest) string {
	isImageTag := func(tag string) bool { return parseSubject(tag, manifestDigest) == "" }
	return strconv.FormatBool(!slices.ContainsFunc(tags, isImageTag))
}

// assignRoles reads the ranked manifests among nodes that have roleUnknown, and sets their roles.
func (r repository) assignRoles(ctx context.Context, nodes []*manifestNode) error {
	return runParallel(nodes, func(_ int, node *manifestNode) error {
		if node.role != roleUnknown || node.getRankTime() == 0 {
			return nil
		}
		node.role = roleUnproven // It may have been deleted since the inventory.
		file, err := r.statManifest(ctx, node.digest)
		if err == nil {
			err = r.visitManifest(ctx, file, func(m *manifest) { node.role = inferRole(node, m) })
		}
		return api.IgnoreNotFound(err)
	})
}

// inferRole returns the role of a manifest whose last tag is unknown or absent. m is its parsed content.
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
	case node.referrerMark == "":
		return roleUnproven
	case hasOnlyDocuments, listsOnlyReferrers, isEmptyOrLost:
		return roleAmbiguous
	}
	return roleImage
}
