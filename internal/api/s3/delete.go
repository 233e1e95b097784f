package s3

import (
	"errors"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

const (
	maxDeleteKeyCount   = 1000
	maxListedETagLength = 256
	// deletionCost is the memory that the volume needs for one key.
	deletionCost = 2 << 10
)

type objectIdentifier struct {
	Key                          requestKey
	VersionID                    string `xml:"VersionId"`
	ETag, LastModifiedTime, Size string
}

type deleteOutcome struct {
	Key     xmlText
	Code    string `xml:",omitempty"`
	Message string `xml:",omitempty"`
}

// objectDeletion is the delete of one key, and its outcome.
type objectDeletion struct {
	path core.Path
	// conditions may be nil.
	conditions http.Header
	err        error
}

func (c *call) deleteObject() error {
	deletion := objectDeletion{path: c.path, conditions: c.request.Header}
	c.applyDeletions([]*objectDeletion{&deletion})
	if deletion.err == nil {
		c.writer.WriteHeader(http.StatusNoContent)
	}
	return deletion.err
}

// applyDeletions sets the errors of deletions. As in S3, an absent path is a success unless it has If-Match.
func (c *call) applyDeletions(deletions []*objectDeletion) {
	var pending []*objectDeletion
	var requests []volume.DeleteRequest
	for _, deletion := range deletions {
		if deletion.err != nil {
			continue
		}
		pending, requests = append(pending, deletion), append(requests, volume.DeleteRequest{
			Path: deletion.path, Precondition: parsePrecondition(deletion.conditions),
			Idempotency: c.getIdempotency(deletion.path, 0),
		})
	}
	for index, err := range c.session.DeleteAll(c.ctx, requests) {
		if pending[index].conditions["If-Match"] == nil {
			err = access.IgnoreNotFound(err)
		}
		pending[index].err = err
	}
}

// getIdempotentDeletionResult returns nil if an earlier attempt of request has applied. Otherwise it returns refusal, and
// records core.ErrPrecondition for the other attempts.
func (c *call) getIdempotentDeletionResult(request volume.DeleteRequest, refusal error) error {
	if request.Idempotency.Key == "" {
		return refusal
	}
	request.Precondition = core.Precondition{MustExist: true, MustNotExist: true}
	if err := c.session.Delete(c.ctx, request); !errors.Is(err, core.ErrPrecondition) {
		return err
	}
	return refusal
}

func (c *call) deleteObjects() error {
	var request struct {
		Quiet   bool
		Objects []objectIdentifier `xml:"Object"`
	}
	if err := c.decodeXML(c.openChecksummedPayload, &request); err != nil {
		return err
	}
	if count := len(request.Objects); count == 0 || count > maxDeleteKeyCount {
		return malformedXML.errorf("the request names %d objects, expected 1 to %d", count, maxDeleteKeyCount)
	}
	memory := admission.NewReservation(c.ctx)
	if err := memory.GrowDecoded(c.ctx, deletionCost*int64(len(request.Objects)), c.request.ContentLength); err != nil {
		return err
	}
	deletions := batching.Map(request.Objects, c.prepareDeletion)
	c.applyDeletions(deletions)
	var result struct{ Deleted, Error []deleteOutcome }
	for index, deletion := range deletions {
		outcome := deleteOutcome{Key: xmlText(request.Objects[index].Key)}
		if deletion.err != nil {
			outcome.Code, outcome.Message = classifyError(deletion.err).name, deletion.err.Error()
			result.Error = append(result.Error, outcome)
		} else if !request.Quiet {
			result.Deleted = append(result.Deleted, outcome)
		}
	}
	return c.writeResult("DeleteResult", result)
}

func (c *call) prepareDeletion(object objectIdentifier) *objectDeletion {
	var deletion objectDeletion
	deletion.path, deletion.err = c.parseListedObject(object)
	if object.ETag != "" {
		deletion.conditions = http.Header{"If-Match": {object.ETag}}
	}
	return &deletion
}

func (c *call) parseListedObject(object objectIdentifier) (core.Path, error) {
	if object.VersionID != "" && object.VersionID != nullVersion || object.LastModifiedTime != "" || object.Size != "" {
		return "", notImplemented.errorf("VersionId, LastModifiedTime and Size are not implemented")
	}
	if object.Key == "" {
		return "", invalidArgument.errorf("the key is empty")
	}
	if len(object.ETag) > maxListedETagLength {
		return "", invalidArgument.errorf("the ETag has %d bytes, the limit is %d", len(object.ETag), maxListedETagLength)
	}
	return parsePath(string(c.path) + string(object.Key))
}
