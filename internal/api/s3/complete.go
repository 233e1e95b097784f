package s3

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/uploads"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

type completeResult struct {
	Location     string
	Bucket, Key  xmlText `xml:",omitempty"`
	ETag         string
	Checksums    []namedElement
	ChecksumType string `xml:",omitempty"`
}

func (c *call) completeUpload() error {
	list, err := c.readPartList()
	if err != nil {
		return err
	}
	return c.writeSlowResult("CompleteMultipartUploadResult", func() (any, error) {
		completed, err := c.runCompletion(list)
		if err != nil {
			return nil, err
		}
		return c.describeCompletion(completed), nil
	})
}

func (c *call) describeCompletion(completed upload) completeResult {
	state := completed.Attributes.Metadata
	result := completeResult{
		Location: c.request.URL.EscapedPath(), Bucket: echoName(c.bucket), Key: echoName(c.key),
		ETag: state[uploadETagKey],
	}
	if value := state[uploadChecksumKey]; value != "" {
		result.Checksums = []namedElement{newChecksumElement(completed.getAlgorithm(), value)}
		result.ChecksumType = getChecksumType(value)
	}
	return result
}

// runCompletion concatenates the parts at a hidden path, commits the marker, links the object, completes the marker
// and deletes the parts. A retry on any node resumes after the last step that took effect.
func (c *call) runCompletion(list partList) (upload, error) {
	current, err := c.findUpload()
	if err != nil {
		return upload{}, err
	}
	run := c.newCompletion(current, list)
	for !current.isCompleted() {
		if current, err = run.advanceUpload(current); err != nil {
			return upload{}, err
		}
	}
	if current.Attributes.Metadata[uploadListHashKey] != run.listHash {
		return upload{}, errNoSuchUpload
	}
	if !run.isMarkerOutdated {
		c.deleteUploadData(current)
	}
	return current, run.verifyDeclarations(current)
}

// completion is one attempt of CompleteMultipartUpload.
type completion struct {
	*call
	list         partList
	listHash     string
	precondition core.Precondition
	// A commit ID consists of the next three. Calls with one requestHash can finish each other's commits. The
	// attempts of one call use the same sequence of IDs, so each finds a refusal that another has got.
	requestHash, callHash string
	revocationCount       int
	// isMarkerOutdated means that the object is linked, but the marker is still committed. The parts then stay,
	// because the sweep finds the marker by them.
	isMarkerOutdated bool
}

func (c *call) newCompletion(current upload, list partList) *completion {
	computeHash := func(values ...any) string {
		digest := sha256.Sum256(fmt.Appendf(nil, "%q", values))
		return hex.EncodeToString(digest[:16])
	}
	conditions, listHash := current.mergeConditions(c.request.Header), list.computeHash()
	return &completion{
		call: c, list: list, listHash: listHash, precondition: parsePrecondition(conditions),
		requestHash: computeHash(current.getID(), listHash, conditions),
		callHash:    computeHash(c.token.GetStoredID(), cmp.Or(c.request.Header.Get(invocationHeader), rand.Text())),
	}
}

func (c *completion) getCommitID() string {
	return c.requestHash + c.callHash + strconv.Itoa(c.revocationCount)
}

// advanceUpload returns a later version of the marker, which this request or a concurrent one has written.
func (c *completion) advanceUpload(current upload) (upload, error) {
	switch {
	case !current.isCommitted():
		return c.commitUpload(current)
	case strings.HasPrefix(current.getCommitID(), c.requestHash) && c.verifyDeclarations(current) == nil:
		return c.publishObject(current)
	}
	return revokeInterruptedCommit(c.ctx, c.session, current)
}

func (c *completion) commitUpload(open upload) (current upload, err error) {
	commit := open.buildCommit(c.getCommitID(), c.listHash)
	whole, concatenationErr := c.concatenateParts(open)
	if concatenationErr == nil {
		c.recordDeclarations(&commit, whole)
		current, err = replaceMarker(c.ctx, c.session, commit)
	} else { // A concurrent request may be the cause, by deleting the parts.
		current, err = c.findUpload()
	}
	if errors.Is(err, errNoSuchUpload) {
		c.deleteUploadData(open) // The abort may have missed the concatenation.
	}
	if err != nil || current.Ref != open.Ref {
		return current, err
	}
	if !access.UploadNeedsIdempotentResult(concatenationErr) && !isPartListError(concatenationErr) {
		return upload{}, concatenationErr
	}
	switch _, err := c.recordRefusal(commit, concatenationErr); {
	case errors.Is(err, volume.ErrUnrecorded) && c.parseAttempt() != volume.RepeatedAttempt:
		return upload{}, concatenationErr
	case err != nil:
		return upload{}, err
	}
	return c.findUpload()
}

// concatenateParts returns the size and the attributes of the concatenation.
func (c *completion) concatenateParts(open upload) (core.File, error) {
	parts, err := c.resolveParts(open, c.list)
	if err != nil {
		return core.File{}, err
	}
	target := volume.Target{Path: open.getWholePath(c.listHash), Attributes: cloneAttributes(open.Attributes)}
	maps.DeleteFunc(target.Attributes.Metadata, func(key, _ string) bool {
		return strings.HasPrefix(key, uploadStatePrefix)
	})
	if etag, ok := combineETags(parts); ok {
		setMetadata(&target.Attributes, core.ETagKey, etag)
	}
	if err := c.addObjectChecksum(&target.Attributes, open, c.list, parts); err != nil {
		return core.File{}, err
	}
	whole, err := uploads.Concatenate(c.ctx, c.session, target, parts)
	if errors.Is(err, core.ErrContentMissing) {
		err = invalidPart.errorf("a part was replaced during the completion: %v", err)
	}
	return core.File{Size: whole.Size, Attributes: target.Attributes}, err
}

// publishObject links the concatenation at the object's path. All attempts for one commit share an
// idempotency key, so they have one outcome, and a retry never overwrites a later write.
func (c *completion) publishObject(committed upload) (upload, error) {
	linked, err := c.session.Copy(c.ctx, committed.getWholePath(c.listHash), func(whole core.File) (volume.Target, error) {
		target := committed.buildObjectTarget()
		target.Attributes, target.Precondition = whole.Attributes, c.precondition
		target.Attributes.Expires = 0
		return target, nil
	})
	decided := decision{SaveResult: linked}
	if access.CopyNeedsIdempotentResult(err) {
		decided, err = c.recordRefusal(committed, err)
	}
	if err != nil && decided.refusal == nil {
		return upload{}, err
	}
	next := committed.applyDecision(decided)
	current, markerErr := replaceMarker(context.WithoutCancel(c.ctx), c.session, next)
	if c.isMarkerOutdated = markerErr != nil && next.isCompleted(); c.isMarkerOutdated {
		return next, nil
	}
	return current, cmp.Or(err, markerErr)
}

// recordRefusal is decideCommit. It also returns the recorded refusal as an error, if that is the answer to this call.
func (c *completion) recordRefusal(committed upload, refusal error) (decision, error) {
	decided, err := decideCommit(c.ctx, c.session, committed, encodePartListError(refusal))
	switch {
	case decided.refusal == nil || committed.getCommitID() != c.getCommitID():
	case isRevoked(decided.refusal):
		c.revocationCount++
	default:
		err = decodePartListError(decided.refusal)
	}
	return decided, err
}
