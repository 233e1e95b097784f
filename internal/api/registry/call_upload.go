package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

// chunkRangePattern matches "FIRST-LAST", and the form of RFC 9110 that some clients send instead.
var chunkRangePattern = regexp.MustCompile(`^(?:bytes[ =])?([0-9]{1,18})-([0-9]{1,18})(?:/[0-9*]+)?$`)

// Chunk is the body of an upload's request.
type Chunk struct {
	// Range is empty or FIRST-LAST, and Length may be core.UnknownSize.
	Range  string
	Length int64
	Body   io.Reader
}

// UploadStatus tells a client where to continue. It is zero if there is nothing to tell, and may come with an error.
type UploadStatus struct {
	ID   string
	Size int64
}

func (u *upload) getStatus() UploadStatus { return UploadStatus{u.id, u.size} }

// StartUpload opens an upload session.
func (c *Call) StartUpload(ctx context.Context) (UploadStatus, error) {
	claims, err := c.listRecentClaims(ctx)
	if err != nil {
		return UploadStatus{}, err
	}
	u := c.newUpload(claims)
	if err := u.saveSession(ctx); err != nil {
		return UploadStatus{}, err
	}
	return u.getStatus(), nil
}

// PutBlob is an upload in one request. A digest other than SHA-256 needs a chunk, which a sweep would delete if it had
// no session.
func (c *Call) PutBlob(ctx context.Context, reference string, whole Chunk) (UploadStatus, error) {
	claims, err := c.listRecentClaims(ctx)
	if err != nil {
		return UploadStatus{}, err
	}
	u := c.newUpload(claims)
	if strings.HasPrefix(reference, "sha256:") {
		return c.commitUpload(ctx, u, reference, whole)
	}
	if err := u.saveSession(ctx); err != nil {
		return UploadStatus{}, err
	}
	status, err := c.commitUpload(ctx, u, reference, whole)
	if err != nil {
		_ = u.deleteSession(ctx, true) // No client can resume it, and it expires in any case.
	}
	return status, err
}

// GetUpload returns the status of an open session.
func (c *Call) GetUpload(ctx context.Context, id string) (UploadStatus, error) {
	u, err := c.loadUpload(ctx, id)
	if err != nil {
		return UploadStatus{}, err
	}
	return u.getStatus(), nil
}

// AppendChunk adds chunk to an open session.
func (c *Call) AppendChunk(ctx context.Context, id string, chunk Chunk) (UploadStatus, error) {
	u, err := c.loadUpload(ctx, id)
	if err != nil {
		return UploadStatus{}, err
	}
	size, err := parseChunkSize(chunk.Range, chunk.Length, u.size)
	if err == nil {
		err = u.appendChunk(ctx, chunk.Body, size)
	}
	return u.getStatus(), err
}

// CompleteUpload ends a session with its last chunk, and stores the blob if it has the digest reference.
func (c *Call) CompleteUpload(ctx context.Context, id, reference string, last Chunk) (UploadStatus, error) {
	u, err := c.loadUpload(ctx, id)
	if errors.Is(err, errUploadUnknown) {
		return UploadStatus{}, c.repeatCompletion(ctx, reference, err)
	} else if err != nil {
		return UploadStatus{}, err
	}
	status, err := c.commitUpload(ctx, u, reference, last)
	if err == nil {
		return status, nil
	}
	// An overlapping attempt may have ended the session, and deleted the chunks that this one was joining.
	if _, loadErr := c.loadUpload(ctx, id); errors.Is(loadErr, errUploadUnknown) {
		_ = u.deleteSession(ctx, true) // The sweep deletes what this attempt has saved since in any case.
		return UploadStatus{}, c.repeatCompletion(ctx, reference, loadErr)
	}
	return status, err
}

// repeatCompletion acknowledges a closing request without a session if its blob has a lease, which it renews: an
// earlier attempt may have ended the session after its client had timed out. Otherwise it returns unknownErr.
func (c *Call) repeatCompletion(ctx context.Context, reference string, unknownErr error) error {
	blobDigest, err := parseDigest(reference)
	if err != nil {
		return unknownErr
	}
	lease, err := c.volume.Stat(ctx, c.getLeasePath(blobDigest))
	if err != nil || isPlaceholder(lease) {
		return cmp.Or(access.IgnoreNotFound(err), unknownErr)
	}
	err = c.renewLease(ctx, blobDigest, lease, lease, c.findRule(c.registry.policies.ListPolicies()))
	if errors.Is(err, core.ErrNotFound) || core.IsLost(err) {
		return unknownErr
	}
	return err
}

// CancelUpload deletes an open session and its chunks.
func (c *Call) CancelUpload(ctx context.Context, id string) error {
	u, err := c.loadUpload(ctx, id)
	if err != nil {
		return err
	}
	return u.deleteSession(ctx, true)
}

func (c *Call) commitUpload(ctx context.Context, u *upload, reference string, last Chunk) (UploadStatus, error) {
	blobDigest, err := parseDigest(reference)
	if err != nil {
		return UploadStatus{}, err
	}
	size, err := parseChunkSize(last.Range, last.Length, u.size)
	if err != nil {
		return u.getStatus(), err
	}
	return UploadStatus{}, c.commitBlob(ctx, u, blobDigest, last.Body, size)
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
