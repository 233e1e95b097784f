package registry

import (
	"context"
	"regexp"
	"slices"
	"strconv"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api/access"
)

// manifestRole decides whether core.Policy.KeepLastCount counts an untagged manifest as an image.
type manifestRole int

const (
	roleUnknown manifestRole = iota
	roleImage
	roleReferrer
	// roleUncertain may be an image or a referrer. It is kept as an image would be, but is not counted.
	roleUncertain
)

// neverTaggedMark is the keyIsReferrer of a manifest that was pushed by digest, and has had no tag since.
const neverTaggedMark = "untagged"

var rolesByReferrerMark = map[string]manifestRole{
	"true": roleReferrer, "false": roleImage, neverTaggedMark: roleUnknown, "": roleUncertain,
}

// documentTypePattern matches the media types of signatures, attestations and SBOMs. Independent artifacts can have
// them too.
var documentTypePattern = regexp.MustCompile(`^text/|json|xml|spdx|cyclonedx`)

// formatReferrerMark returns the keyIsReferrer of a manifest that gains or loses tags, which must not be empty.
func formatReferrerMark(tags []string, manifestDigest digest.Digest) string {
	isImageTag := func(tag string) bool { return parseSubject(tag, manifestDigest) == "" }
	return strconv.FormatBool(!slices.ContainsFunc(tags, isImageTag))
}

// assignRoles reads the untagged images among nodes that have roleUnknown, and sets their roles.
func (r repository) assignRoles(ctx context.Context, nodes []*manifestNode) error {
	return runParallel(nodes, func(_ int, node *manifestNode) error {
		if node.role != roleUnknown || !node.mayBeUntaggedImage() {
			return nil
		}
		node.role = roleUncertain // It may have been deleted since the inventory.
		file, err := r.statManifest(ctx, node.digest)
		if err == nil {
			err = r.visitManifest(ctx, file, func(m *manifest) { node.role = inferRole(node, m) })
		}
		return access.IgnoreNotFound(err)
	})
}

// inferRole returns the role of a manifest that has never had a tag. m is its parsed content.
func inferRole(node *manifestNode, m *manifest) manifestRole {
	hasOnlyDocuments := len(m.Layers) > 0
	for _, layer := range m.Layers {
		hasOnlyDocuments = hasOnlyDocuments && documentTypePattern.MatchString(layer.MediaType)
	}
	lacksSubject := func(child *manifestNode) bool { return child.subjectDigest == "" }
	listsOnlyReferrers := len(node.children) > 0 && !slices.ContainsFunc(node.children, lacksSubject)
	isEmptyOrLost := len(m.Manifests) == 0 && len(m.listBlobs()) == 0
	if hasOnlyDocuments || listsOnlyReferrers || isEmptyOrLost {
		return roleUncertain
	}
	return roleImage
}
