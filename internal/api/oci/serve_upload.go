package oci

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

// chunkRangePattern matches "FIRST-LAST", and the form of RFC 9110 that some clients send instead.
var chunkRangePattern = regexp.MustCompile(`^(?:bytes[ =])?([0-9]{1,18})-([0-9]{1,18})(?:/[0-9*]+)?$`)

func (c *call) serveUploadPost(ctx context.Context) error {
	query := c.request.URL.Query()
	if query.Has("mount") {
		blobDigest, err := parseDigest(query.Get("mount"))
		if err != nil {
			return err
		}
		isMounted, err := c.mountBlob(ctx, blobDigest, query.Get("from"))
		if err != nil {
			return err
		} else if isMounted {
			c.writeCreated("blobs", blobDigest)
			return nil
		}
	}
	claims, err := c.listRecentClaims(ctx)
	if err != nil {
		return err
	}
	u := c.newUpload(claims)
	if query.Has("digest") {
		return c.receiveWholeBlob(ctx, u)
	}
	if err := u.saveSession(ctx); err != nil {
		return err
	}
	c.setUploadHeaders(u)
	c.response.WriteHeader(http.StatusAccepted)
	return nil
}

// receiveWholeBlob serves an upload in one request. A digest other than SHA-256 needs a chunk, which a sweep would
// delete if it had no session.
func (c *call) receiveWholeBlob(ctx context.Context, u *upload) error {
	if strings.HasPrefix(c.request.URL.Query().Get("digest"), "sha256:") {
		return c.completeUpload(ctx, u)
	}
	if err := u.saveSession(ctx); err != nil {
		return err
	}
	err := c.completeUpload(ctx, u)
	if err != nil {
		_ = u.deleteSession(ctx, true) // No client can resume it, and it expires in any case.
	}
	return err
}

func (c *call) serveUploadGet(ctx context.Context) error {
	u, err := c.loadUpload(ctx, c.reference)
	if err != nil {
		return err
	}
	c.setUploadHeaders(u)
	c.response.WriteHeader(http.StatusNoContent)
	return nil
}

func (c *call) serveUploadPatch(ctx context.Context) error {
	u, err := c.loadUpload(ctx, c.reference)
	if err != nil {
		return err
	}
	size, err := parseChunkSize(c.request.Header.Get("Content-Range"), c.request.ContentLength, u.size)
	if err == nil {
		err = u.appendChunk(ctx, api.WrapBody(c.response, c.request), size)
	}
	c.setUploadHeaders(u)
	if err != nil {
		return err
	}
	c.response.WriteHeader(http.StatusAccepted)
	return nil
}

func (c *call) serveUploadPut(ctx context.Context) error {
	u, err := c.loadUpload(ctx, c.reference)
	if errors.Is(err, errUploadUnknown) {
		return c.repeatCompletion(ctx, err)
	} else if err != nil {
		return err
	}
	if err = c.completeUpload(ctx, u); err == nil {
		return nil
	}
	// An overlapping attempt may have ended the session, and deleted the chunks that this one was joining.
	if _, loadErr := c.loadUpload(ctx, c.reference); errors.Is(loadErr, errUploadUnknown) {
		_ = u.deleteSession(ctx, true) // The sweep deletes what this attempt has saved since in any case.
		return c.repeatCompletion(ctx, loadErr)
	}
	return err
}

// repeatCompletion acknowledges a closing request without a session if its blob has a lease, which it renews: an
// earlier attempt may have ended the session after its client had timed out. Otherwise it returns unknownErr.
func (c *call) repeatCompletion(ctx context.Context, unknownErr error) error {
	blobDigest, err := parseDigest(c.request.URL.Query().Get("digest"))
	if err != nil {
		return unknownErr
	}
	lease, err := c.volume.Stat(ctx, c.getLeasePath(blobDigest))
	if err != nil || isPlaceholder(lease) {
		return cmp.Or(access.IgnoreNotFound(err), unknownErr)
	}
	rule := c.findRule(c.handler.config.Policies.ListPolicies())
	if err := c.renewLease(ctx, blobDigest, lease, lease, rule); errors.Is(err, core.ErrNotFound) || core.IsLost(err) {
		return unknownErr
	} else if err != nil {
		return err
	}
	c.writeCreated("blobs", blobDigest)
	return nil
}

func (c *call) serveUploadDelete(ctx context.Context) error {
	u, err := c.loadUpload(ctx, c.reference)
	if err != nil {
		return err
	}
	if err := u.deleteSession(ctx, true); err != nil {
		return err
	}
	c.response.WriteHeader(http.StatusNoContent)
	return nil
}

func (c *call) completeUpload(ctx context.Context, u *upload) error {
	blobDigest, err := parseDigest(c.request.URL.Query().Get("digest"))
	if err != nil {
		return err
	}
	size, err := parseChunkSize(c.request.Header.Get("Content-Range"), c.request.ContentLength, u.size)
	if err != nil {
		c.setUploadHeaders(u)
		return err
	}
	if err := c.commitBlob(ctx, u, blobDigest, api.WrapBody(c.response, c.request), size); err != nil {
		return err
	}
	c.writeCreated("blobs", blobDigest)
	return nil
}

// setUploadHeaders tells the client where to continue. By convention, zero bytes are "0-0".
func (c *call) setUploadHeaders(u *upload) {
	header := c.response.Header()
	header.Set("Location", c.formatURL("blobs", "uploads", u.id))
	header.Set("Docker-Upload-UUID", u.id)
	header.Set("Range", "0-"+strconv.FormatInt(max(u.size-1, 0), 10))
}

// parseChunkSize returns the size of a chunk that must start at offset, or core.UnknownSize.
func parseChunkSize(contentRange string, contentLength, offset int64) (int64, error) {
	if contentRange == "" || contentLength == 0 {
		return contentLength, nil
	}
	match := chunkRangePattern.FindStringSubmatch(contentRange)
	if match == nil {
		return 0, fmt.Errorf("%w: Content-Range %.80q is not FIRST-LAST", errUploadInvalid, contentRange)
	}
	first, _ := strconv.ParseInt(match[1], 10, 64) // 18 digits cannot overflow.
	last, _ := strconv.ParseInt(match[2], 10, 64)
	size := last - first + 1
	switch {
	case first != offset:
		return 0, fmt.Errorf("%w: Content-Range starts at %d, expected %d", errChunkOutOfOrder, first, offset)
	case size <= 0 || contentLength != core.UnknownSize && contentLength != size:
		return 0, fmt.Errorf("%w: Content-Range %d-%d contradicts Content-Length %d",
			errUploadInvalid, first, last, contentLength)
	}
	return size, nil
}
