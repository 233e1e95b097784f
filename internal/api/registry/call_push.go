package registry

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	maxPushAttempts = 16
	// maxTagParameters limits the "tag" query parameters of one manifest push.
	maxTagParameters = 100
)

// ManifestPush is the push of a manifest, as a client has stated it.
type ManifestPush struct {
	// Reference is a tag or a digest. The manifest also gets Tags.
	Reference string
	Tags      []string
	MediaType string
	// ReadContent runs once the tags are valid.
	ReadContent func() ([]byte, error)
	// KeepsTags refuses the push if one of its tags names another manifest.
	KeepsTags bool
	// A restore sends the values of wire.ModifiedHeader, wire.ReferrerMarkHeader and wire.AbsentChildrenHeader.
	RestoredTime, ReferrerMark, AbsentChildren string
}

// PushManifest stores a manifest and its tags. It returns its digest, and that of its subject if it has one.
func (c *Call) PushManifest(ctx context.Context, push *ManifestPush) (pushed, subject digest.Digest, _ error) {
	tags, err := push.listTags()
	if err != nil {
		return "", "", err
	}
	m, err := push.readManifest()
	if err == nil {
		err = m.parseRestoredFields(push)
	}
	if err != nil {
		return "", "", err
	}
	if m.Subject != nil {
		subject = m.Subject.Digest
	}
	return m.digest, subject, c.storeWithTags(ctx, m, tags, push.KeepsTags)
}

func (p *ManifestPush) listTags() ([]string, error) {
	if len(p.Tags) > maxTagParameters {
		return nil, fmt.Errorf("%w: %d tag parameters exceed the limit of %d", errManifestInvalid, len(p.Tags), maxTagParameters)
	}
	tags := p.Tags
	if !isDigest(p.Reference) {
		tags = append(slices.Clip(tags), p.Reference)
	}
	for _, tag := range tags {
		if !tagPattern.MatchString(tag) {
			return nil, fmt.Errorf("%w: tag %.200q does not match %s", errManifestInvalid, tag, tagPattern)
		}
	}
	return tags, nil
}

func (c *Call) storeWithTags(ctx context.Context, m *manifest, tags []string, keepsTags bool) error {
	if len(tags) > 0 { // The mark precedes the tags, so that an interrupted push of a referrer leaves no image.
		m.referrerMark = formatReferrerMark(tags, m.digest)
	} else if m.restoredTime == 0 {
		m.referrerMark = neverTaggedMark
	}
	targets, err := c.buildTagTargets(ctx, tags, m, keepsTags)
	if err != nil {
		return err
	}
	return c.runWithTagClaims(ctx, c.registry.policies.ListPolicies(), targets, m, func() error {
		g, err := c.ensureManifest(ctx, m)
		if err != nil {
			return err
		}
		// A client that has disconnected finds the manifest with a HEAD, and does not repeat this request.
		if err := c.clearUploadMarks(context.WithoutCancel(ctx), m); err != nil {
			c.client.Errors.RecordError(err) // the marks expire with their leases
		}
		return g.addTags(ctx, targets)
	})
}

// readManifest checks the content against a digest in Reference.
func (p *ManifestPush) readManifest() (*manifest, error) {
	content, err := p.ReadContent()
	if err != nil {
		return nil, err
	}
	declared := digest.FromBytes(content)
	if isDigest(p.Reference) && p.Reference != declared.String() {
		if declared, err = parseDigest(p.Reference); err != nil {
			return nil, err
		}
		if err := compareDigests(declared, declared.Algorithm().FromBytes(content)); err != nil {
			return nil, err
		}
	}
	return parseManifest(content, declared, p.MediaType)
}

// parseRestoredFields sets restoredTime, referrerMark and absentChildren.
func (m *manifest) parseRestoredFields(push *ManifestPush) error {
	if text := push.RestoredTime; text != "" {
		modified, err := time.Parse(time.RFC3339, text)
		if m.restoredTime = core.NewTimestamp(modified); err != nil || m.restoredTime <= 0 {
			return fmt.Errorf("%w: %s %.40q is not an RFC 3339 time after 1970",
				core.ErrInvalid, wire.ModifiedHeader, text)
		}
	}
	m.referrerMark = push.ReferrerMark
	if _, isKnown := rolesByReferrerMark[m.referrerMark]; !isKnown {
		return fmt.Errorf("%w: %s %.40q is not true, false or %s",
			core.ErrInvalid, wire.ReferrerMarkHeader, m.referrerMark, neverTaggedMark)
	}
	isComma := func(character rune) bool { return character == ',' }
	for text := range strings.FieldsFuncSeq(push.AbsentChildren, isComma) {
		child, err := parseDigest(strings.TrimSpace(text))
		if err != nil {
			return fmt.Errorf("%s: %w", wire.AbsentChildrenHeader, err)
		}
		m.absentChildren = append(m.absentChildren, child)
	}
	return nil
}

// setRestoredTimes marks target as the save of a restore, if m is restored.
func (m *manifest) setRestoredTimes(target *volume.Target) {
	if m.restoredTime != 0 {
		target.Modified, target.Created = m.restoredTime, core.NeverCreated
	}
}

// buildTagTargets returns the distinct tags that a push of m writes, in order. keepsTags keeps existing tags,
// which only a restore renews, and refuses the push if one names another manifest.
func (c *Call) buildTagTargets(
	ctx context.Context, tags []string, m *manifest, keepsTags bool,
) (targets []volume.Target, _ error) {
	for _, tag := range slices.Compact(slices.Sorted(slices.Values(tags))) {
		target := newTagTarget(c.joinPath("tags", tag), m.digest)
		m.setRestoredTimes(&target)
		target.Precondition.MustNotExist = keepsTags
		existing, err := c.checkTagAbsence(ctx, target)
		if err == nil || existing == m.digest && m.restoredTime != 0 {
			targets = append(targets, target)
		} else if existing != m.digest { // Otherwise an earlier attempt of this push may have written the tag.
			return nil, err
		}
	}
	return targets, nil
}
