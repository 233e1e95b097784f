package oci

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	maxPushAttempts = 16
	// maxTagParameters limits the "tag" query parameters of one manifest push.
	maxTagParameters = 100
)

var manifestLimit = api.BodyLimit{
	MaxSize: maxManifestSize, MemoryFactor: api.DocumentMemoryFactor,
	ErrTooLarge: fmt.Errorf("%w: a manifest has at most %d bytes", core.ErrTooLarge, maxManifestSize),
}

func isDigest(reference string) bool { return strings.Contains(reference, ":") }

// resolveManifest returns the manifest that the request names by tag or digest.
func (c *call) resolveManifest(ctx context.Context) (core.File, error) {
	if !isDigest(c.reference) {
		return c.resolveTag(ctx, c.reference)
	}
	manifestDigest, err := parseDigest(c.reference)
	if err != nil {
		return core.File{}, err
	}
	return c.statManifest(ctx, manifestDigest)
}

func (c *call) serveManifestGet(ctx context.Context) error {
	for {
		file, err := c.resolveManifest(ctx)
		if err != nil {
			return err
		}
		if c.request.Method == http.MethodHead && c.needsUpload(ctx, file) {
			// The bytes are also missing if the manifest was deleted since it was resolved.
			if current, err := c.resolveManifest(ctx); err != nil || current.Ref == file.Ref {
				return cmp.Or(err, fmt.Errorf("%w: the bytes of %s are lost", errManifestUnknown, getDigest(file)))
			}
			continue
		}
		if err = c.volume.RecordRead(ctx, file); err == nil {
			err = c.serveFile(file, getDigest(file))
		}
		// If the manifest was deleted since it was resolved, a tag may name another by now.
		if !errors.Is(err, core.ErrNotFound) {
			return err
		}
	}
}

func (c *call) serveManifestDelete(ctx context.Context) error {
	file, err := c.resolveManifest(ctx)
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
	err = c.runWithTagClaims(ctx, tags, m, func(tags []string) error {
		if err := c.ensureManifest(ctx, m); err != nil {
			return err
		}
		if err := c.clearUploadMarks(ctx, m); err != nil {
			api.RecordError(c.response, err) // the marks expire with their leases
		}
		return c.addTags(ctx, tags, m.digest)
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

// renewManifest repeats the push of a stored manifest, or returns errManifestUnknown.
func (r repository) renewManifest(ctx context.Context, m *manifest) error {
	file, err := r.statManifest(ctx, m.digest)
	if err != nil {
		return err
	}
	if err := r.confirmManifest(ctx, m, file); err != nil {
		return err
	}
	_, err = r.fenceDeletes(ctx, m.digest)
	return err
}

// ensureManifest returns once m was committed or renewed during this request.
func (c *call) ensureManifest(ctx context.Context, m *manifest) error {
	for attemptCount := 0; attemptCount < maxPushAttempts; {
		if err := c.renewManifest(ctx, m); !errors.Is(err, errManifestUnknown) {
			return err
		}
		// Another request's attempt may predate this request's blobs, so only an own result counts.
		isOwnAttempt := false
		_, err, _ := c.handler.manifestPushes.Do(string(c.getManifestPath(m.digest)), func() (any, error) {
			isOwnAttempt = true
			attemptCount++
			return nil, c.storeManifest(ctx, m)
		})
		if isOwnAttempt && !errors.Is(err, core.ErrPrecondition) {
			return err
		}
	}
	return fmt.Errorf("%w: manifest %s conflicted with concurrent requests %d times",
		core.ErrUnavailable, m.digest, maxPushAttempts)
}
