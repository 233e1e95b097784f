package s3

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/uploads"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// committedUploadLifetime is how long a completion can be retried.
	committedUploadLifetime     = time.Hour
	completionKeepaliveInterval = 5 * time.Second
)

type completeResult struct {
	Location     string
	Bucket, Key  xmlText
	ETag         string
	Checksums    []namedElement
	ChecksumType string `xml:",omitempty"`
}

func (c *call) completeUpload() error {
	list, err := c.readPartList()
	if err != nil {
		return err
	}
	stopKeepalive := startKeepalive(completionKeepaliveInterval, c.sendSpace)
	defer stopKeepalive() // A panic must not leave a goroutine that writes the response.
	committed, err := c.runCompletion(list)
	switch hasSentStatus := stopKeepalive(); {
	case err != nil && hasSentStatus:
		_, body := c.prepareError(err)
		c.encodeXML(body)
		return nil
	case err != nil:
		return err
	case !hasSentStatus:
		c.startXML(http.StatusOK)
	}
	state := committed.Attributes.Metadata
	result := completeResult{
		Location: c.request.URL.EscapedPath(), Bucket: xmlText(c.bucket), Key: xmlText(c.key),
		ETag: state[uploadETagKey],
	}
	if value := state[uploadChecksumKey]; value != "" {
		result.Checksums = []namedElement{newChecksumElement(committed.getAlgorithm(), value)}
		result.ChecksumType = getChecksumType(value)
	}
	c.encodeXML(resultDocument{"CompleteMultipartUploadResult", result})
	return nil
}

// sendSpace keeps a completion alive as S3 does: with status 200, and then spaces before the result.
func (c *call) sendSpace(isFirst bool) {
	if isFirst {
		c.startXML(http.StatusOK)
	}
	// A failed connection cancels c.ctx.
	_, _ = io.WriteString(c.writer, " ")
	_ = http.NewResponseController(c.writer).Flush()
}

// runCompletion concatenates the parts at a hidden path, commits the marker, links the object and
// deletes the parts. A retry on any node resumes after the last step that took effect.
func (c *call) runCompletion(list partList) (upload, error) {
	precondition, err := c.parsePrecondition()
	if err != nil {
		return upload{}, err
	}
	current, err := c.findUpload()
	for err == nil && !current.isCommitted() {
		current, err = c.advanceUpload(current, list)
	}
	if err != nil {
		return upload{}, err
	}
	if current.Attributes.Metadata[uploadListHashKey] != list.computeHash() {
		return upload{}, errNoSuchUpload
	}
	return current, c.publishObject(current, precondition)
}

// advanceUpload returns a later version of the marker: the one that it committed, or the one that a
// concurrent request wrote. That request may be the cause of any failure, by deleting the parts.
func (c *call) advanceUpload(open upload, list partList) (upload, error) {
	committed, commitErr := c.commitUpload(open, list)
	if commitErr == nil {
		return committed, nil
	}
	current, err := c.findUpload()
	if errors.Is(err, errNoSuchUpload) {
		c.deleteUploadData(open) // The abort may have missed the concatenation.
	}
	if err == nil && current.Ref == open.Ref {
		err = commitErr
	}
	return current, err
}

func (c *call) commitUpload(open upload, list partList) (upload, error) {
	parts, err := c.resolveParts(open, list)
	if err != nil {
		return upload{}, err
	}
	listHash := list.computeHash()
	target := volume.Target{Path: open.getWholePath(listHash), Attributes: cloneAttributes(open.Attributes)}
	maps.DeleteFunc(target.Attributes.Metadata, func(key, _ string) bool {
		return strings.HasPrefix(key, uploadStatePrefix)
	})
	if etag, ok := combineETags(parts); ok {
		setMetadata(&target.Attributes, etagKey, etag)
	}
	if err := c.addObjectChecksum(&target.Attributes, open, list, parts); err != nil {
		return upload{}, err
	}
	whole, err := uploads.Concatenate(c.ctx, c.Volume, target, parts)
	if errors.Is(err, core.ErrContentMissing) {
		err = invalidPart.errorf("a part was replaced during the completion: %v", err)
	}
	if err != nil {
		return upload{}, err
	}
	state := cloneAttributes(open.Attributes)
	state.Expires = min(state.Expires, core.NewTimestamp(time.Now().Add(committedUploadLifetime)))
	setMetadata(&state, uploadListHashKey, listHash)
	setMetadata(&state, uploadETagKey, formatETag(whole))
	if algorithm := open.getAlgorithm(); algorithm != nil {
		setMetadata(&state, uploadChecksumKey, target.Attributes.Metadata[algorithm.metadataKey])
	}
	return c.replaceMarker(open, state)
}

// publishObject links the concatenation at the object's path. All attempts for one commit share an
// idempotency key, so they have one outcome, and a retry never overwrites a later write.
func (c *call) publishObject(committed upload, precondition core.Precondition) error {
	var uploadExpires core.Timestamp
	_, err := c.Volume.Copy(c.ctx, committed.getWholePath(committed.Attributes.Metadata[uploadListHashKey]),
		func(whole core.File) (volume.Target, error) {
			uploadExpires, whole.Attributes.Expires = whole.Attributes.Expires, 0
			idempotency := volume.Idempotency{Key: committed.Ref.String(), Expires: committed.Attributes.Expires}
			return volume.Target{
				Path: c.path, Attributes: whole.Attributes, Precondition: precondition, Idempotency: idempotency,
			}, nil
		})
	switch {
	case errors.Is(err, core.ErrPrecondition), errors.Is(err, core.ErrImmutable), errors.Is(err, core.ErrQuotaExceeded):
		// Reopen the upload, so that the client can abort it or complete it again.
		state := cloneAttributes(committed.Attributes)
		state.Expires = uploadExpires
		delete(state.Metadata, uploadListHashKey)
		_, reopenErr := c.replaceMarker(committed, state)
		return cmp.Or(reopenErr, err)
	case errors.Is(err, core.ErrKeyExpired):
		return errNoSuchUpload
	case errors.Is(err, core.ErrNotFound):
		// While this commit stands and has not expired, only an attempt that linked the object
		// deletes the concatenation.
		current, err := c.findUpload()
		if err != nil || current.Ref != committed.Ref || time.Until(current.Attributes.Expires.Time()) < maxClockSkew {
			return cmp.Or(err, errNoSuchUpload)
		}
	case err != nil:
		return err
	}
	c.deleteUploadData(committed)
	return nil
}

// replaceMarker returns core.ErrPrecondition unless previous is the current version of the marker.
func (c *call) replaceMarker(previous upload, state core.Attributes) (upload, error) {
	target := volume.Target{Path: previous.Path, Attributes: state, Precondition: core.Precondition{Ref: previous.Ref}}
	marker, err := api.SaveMarker(c.ctx, c.Volume, target)
	return upload{marker}, err
}
