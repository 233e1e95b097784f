package oci

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const (
	maxPushAttempts = 16
	// maxTagParameters limits the "tag" query parameters of one manifest push.
	maxTagParameters = 100
	// damagedImageWarning explains the 404 of a HEAD, which has no body. oras prints it, and skips a delete.
	damagedImageWarning = `299 - "the image is stored but damaged: a push restores it, and a delete that stops at ` +
		`this 404 deletes nothing; use crane delete"`
)

var manifestLimit = api.BodyLimit{
	MaxSize: maxManifestSize, MemoryFactor: api.DocumentMemoryFactor,
	ErrTooLarge: fmt.Errorf("%w: a manifest has at most %d bytes", core.ErrTooLarge, maxManifestSize),
}

func isDigest(reference string) bool { return strings.Contains(reference, ":") }

// resolveManifest returns the manifest that the request names, and the link that it names: a tag or that manifest.
func (c *call) resolveManifest(ctx context.Context) (file, link core.File, _ error) {
	if !isDigest(c.reference) {
		return c.resolveTag(ctx, c.reference)
	}
	manifestDigest, err := parseDigest(c.reference)
	if err == nil {
		file, err = c.statManifest(ctx, manifestDigest)
	}
	return file, file, err
}

func (c *call) serveManifestGet(ctx context.Context) error {
	// A client may skip the push of whatever a HEAD finds, so such a HEAD has the duties of a repeated push.
	mayBePush := c.request.Method == http.MethodHead && c.hasGrant(auth.Write)
	for needsRenewal := mayBePush; ; {
		file, link, err := c.resolveManifest(ctx)
		if err != nil {
			return err
		}
		if mayBePush {
			err = c.checkSkippedContent(ctx, file)
		}
		if lostErr := err; errors.Is(lostErr, core.ErrContentMissing) {
			// The bytes are also missing if the manifest was deleted since it was resolved.
			if current, _, err := c.resolveManifest(ctx); err != nil {
				return err
			} else if current.Ref == file.Ref {
				c.response.Header().Set("Warning", damagedImageWarning)
				return fmt.Errorf("%w: %s", errManifestUnknown, lostErr.Error())
			}
			continue
		} else if err != nil {
			return err
		}
		if needsRenewal || mayBePush && mayRollBack(link) {
			needsRenewal = false // After a conflict, the other write has restarted the age.
			if err := c.renewAfterHead(ctx, link); errors.Is(err, core.ErrPrecondition) {
				continue
			} else if err != nil {
				return err
			}
		}
		if err = c.recordPull(ctx, file, link); err == nil {
			err = c.serveFile(file, getDigest(file))
		}
		// If the manifest was deleted since it was resolved, a tag may name another by now.
		if !errors.Is(err, core.ErrNotFound) {
			return err
		}
	}
}

// checkSkippedContent checks what the client does not push if its HEAD finds the manifest in file. oras skips layers
// only after a HEAD by digest, and skips the delete of an image whose tag gets 404.
func (c *call) checkSkippedContent(ctx context.Context, file core.File) error {
	if !isDigest(c.reference) && strings.HasPrefix(c.request.UserAgent(), "oras/") {
		return c.verifyContent(ctx, file)
	}
	if checksEachBlob(c.request.UserAgent()) {
		return c.checkImage(ctx, file, c.checkContent)
	}
	return c.checkImage(ctx, file, c.verifyContent)
}

// checksEachBlob reports whether the client with userAgent sends a HEAD for each blob of every push, which verifies
// that blob. The pulls of these clients start with a HEAD of the manifest, and time out while large layers are hashed.
func checksEachBlob(userAgent string) bool {
	product, _, _ := strings.Cut(userAgent, "/")
	return product == "containerd" || product == "docker" || product == "buildkit"
}

// recordPull takes the results of resolveManifest. Retention deletes a tag on a condition of the tag's own link, so
// that gets a record too.
func (r repository) recordPull(ctx context.Context, file, link core.File) error {
	if link.Path != file.Path {
		if err := r.volume.RecordRead(ctx, link); err != nil {
			return err
		}
	}
	return r.volume.RecordRead(ctx, file)
}

func (c *call) serveManifestDelete(ctx context.Context) error {
	file, _, err := c.resolveManifest(ctx)
	if err != nil {
		return err
	}
	if isDigest(c.reference) {
		err = c.deleteManifest(ctx, file)
	} else {
		err = c.deleteTag(ctx, c.reference)
	}
	if err != nil {
		return err
	}
	c.response.WriteHeader(http.StatusAccepted)
	return nil
}

func (c *call) serveManifestPut(ctx context.Context) error {
	tagParameters := c.request.URL.Query()["tag"]
	if len(tagParameters) > maxTagParameters {
		return fmt.Errorf("%w: %d tag parameters exceed the limit of %d",
			errManifestInvalid, len(tagParameters), maxTagParameters)
	}
	tags := tagParameters
	if !isDigest(c.reference) {
		tags = append(tags, c.reference)
	}
	for _, tag := range tags {
		if !tagPattern.MatchString(tag) {
			return fmt.Errorf("%w: tag %.200q does not match %s", errManifestInvalid, tag, tagPattern)
		}
	}
	m, err := c.receiveManifest(ctx)
	if err != nil {
		return err
	}
	if err := m.parseRestoreHeaders(c.request.Header); err != nil {
		return err
	}
	if len(tags) > 0 { // The mark precedes the tags, so that an interrupted push of a referrer leaves no image.
		m.referrerMark = formatReferrerMark(tags, m.digest)
	} else if m.restoredTime == 0 {
		m.referrerMark = neverTaggedMark
	}
	targets, err := c.buildTagTargets(ctx, tags, m)
	if err != nil {
		return err
	}
	err = c.runWithTagClaims(ctx, c.handler.config.Policies.ListPolicies(), targets, m, func() error {
		g, err := c.ensureManifest(ctx, m)
		if err != nil {
			return err
		}
		// A client that has disconnected finds the manifest with a HEAD, and does not repeat this request.
		if err := c.clearUploadMarks(context.WithoutCancel(ctx), m); err != nil {
			api.RecordError(c.response, err) // the marks expire with their leases
		}
		return g.addTags(ctx, targets)
	})
	if err != nil {
		return err
	}
	c.response.Header()["OCI-Tag"] = tagParameters
	if m.Subject != nil {
		c.response.Header().Set("OCI-Subject", m.Subject.Digest.String())
	}
	c.writeCreated("manifests", m.digest)
	return nil
}

// receiveManifest reads the request body and checks it against a digest in the URL.
func (c *call) receiveManifest(ctx context.Context) (*manifest, error) {
	content, err := api.ReadBody(ctx, api.WrapBufferedBody(c.response, c.request),
		c.request.ContentLength, manifestLimit)
	if err != nil {
		return nil, err
	}
	declared := digest.FromBytes(content)
	if isDigest(c.reference) && c.reference != declared.String() {
		if declared, err = parseDigest(c.reference); err != nil {
			return nil, err
		}
		if err := compareDigests(declared, declared.Algorithm().FromBytes(content)); err != nil {
			return nil, err
		}
	}
	contentType, _, _ := strings.Cut(c.request.Header.Get("Content-Type"), ";")
	return parseManifest(content, declared, contentType)
}

// parseRestoreHeaders sets restoredTime, referrerMark and absentChildren.
func (m *manifest) parseRestoreHeaders(header http.Header) error {
	if text := header.Get(wire.ModifiedHeader); text != "" {
		modified, err := time.Parse(time.RFC3339, text)
		if m.restoredTime = core.NewTimestamp(modified); err != nil || m.restoredTime <= 0 {
			return fmt.Errorf("%w: %s %.40q is not an RFC 3339 time after 1970",
				core.ErrInvalid, wire.ModifiedHeader, text)
		}
	}
	m.referrerMark = header.Get(wire.ReferrerMarkHeader)
	if _, isKnown := rolesByReferrerMark[m.referrerMark]; !isKnown {
		return fmt.Errorf("%w: %s %.40q is not true, false or %s",
			core.ErrInvalid, wire.ReferrerMarkHeader, m.referrerMark, neverTaggedMark)
	}
	isComma := func(character rune) bool { return character == ',' }
	for text := range strings.FieldsFuncSeq(header.Get(wire.AbsentChildrenHeader), isComma) {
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

// buildTagTargets returns the distinct tags that a push of m writes, in order. "If-None-Match: *" keeps existing tags,
// which only a restore renews, and refuses the push if one names another manifest.
func (c *call) buildTagTargets(ctx context.Context, tags []string, m *manifest) (targets []volume.Target, _ error) {
	for _, tag := range slices.Compact(slices.Sorted(slices.Values(tags))) {
		target := newTagTarget(c.joinPath("tags", tag), m.digest)
		m.setRestoredTimes(&target)
		target.Precondition.MustNotExist = api.ParsePrecondition(c.request.Header).MustNotExist
		existing, err := c.checkTagAbsence(ctx, target)
		if err == nil || existing == m.digest && m.restoredTime != 0 {
			targets = append(targets, target)
		} else if existing != m.digest { // Otherwise an earlier attempt of this push may have written the tag.
			return nil, err
		}
	}
	return targets, nil
}
