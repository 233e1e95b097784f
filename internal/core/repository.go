package core

import (
	"regexp"
	"strings"
)

// RegistryPrefix starts the hidden paths of the registry. Those of one repository continue with
// "NAME:", and no name contains a colon.
const RegistryPrefix = HiddenPrefix + "oci/1/"

// DigestKey is the key in Attributes.Metadata by which a path of the registry names a manifest.
const DigestKey = "digest"

// SplitRepository returns the parts of the path RegistryPrefix + "NAME:REST".
func (p Path) SplitRepository() (name, rest string, isInRepository bool) {
	suffix, isInRegistry := strings.CutPrefix(string(p), string(RegistryPrefix))
	if !isInRegistry {
		return "", "", false
	}
	name, rest, hasName := strings.Cut(suffix, ":")
	return name, rest, hasName && name != ""
}

// GetPolicyPath returns the path by which prefixes cover p: p itself, or "NAME/" for the hidden paths of
// a repository. No prefix covers any other hidden path.
func (p Path) GetPolicyPath() (_ Path, isCovered bool) {
	if !p.IsHidden() {
		return p.TrimStripe(), true
	}
	name, _, isInRepository := p.SplitRepository()
	return Path(name + "/"), isInRepository
}

// GetImageReference returns "NAME:TAG" for the path of a tag, "NAME@DIGEST" for that of a manifest, and
// otherwise "".
func (p Path) GetImageReference() string {
	name, rest, isInRepository := p.SplitRepository()
	if tag, isTag := strings.CutPrefix(rest, "tags/"); isInRepository && isTag {
		return name + ":" + tag
	}
	if digest, isManifest := strings.CutPrefix(rest, "manifests/"); isInRepository && isManifest {
		return name + "@" + digest
	}
	return ""
}

// IsTag reports whether p is the path of a tag.
func (p Path) IsTag() bool {
	_, rest, isInRepository := p.SplitRepository()
	return isInRepository && strings.HasPrefix(rest, "tags/")
}

var signatureTagPattern = regexp.MustCompile(`^tags/sha256-[0-9a-f]{64}\.(sig|att)$`)

// IsSignatureTag reports whether p is the tag under which cosign lists the signatures or attestations of an image.
func (p Path) IsSignatureTag() bool {
	_, rest, isInRepository := p.SplitRepository()
	return isInRepository && signatureTagPattern.MatchString(rest)
}

// ParseImageReference is the inverse of Path.GetImageReference. It does not validate the parts.
func ParseImageReference(reference string) (_ Path, isReference bool) {
	index := strings.IndexAny(reference, ":@")
	if index <= 0 {
		return "", false
	}
	directory := ":tags/"
	if reference[index] == '@' {
		directory = ":manifests/"
	}
	return RegistryPrefix + Path(reference[:index]+directory+reference[index+1:]), true
}

// GetDisplayName returns the name by which users know p: the path or an image reference, or else "".
func (p Path) GetDisplayName() string {
	if p.IsHidden() {
		return p.GetImageReference()
	}
	return string(p.TrimStripe())
}
