package s3

import (
	"errors"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

const (
	maxDeleteKeyCount = 1000
	// deletionCost is the memory that the volume needs for one key.
	deletionCost = 2 << 10
)

type objectIdentifier struct {
	Key                          string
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
	// isAbsent means that the conditions were not evaluated, because there was no object.
	isAbsent bool
	err      error
}

func (c *call) deleteObject() error {
	deletion := objectDeletion{path: c.path, conditions: c.request.Header}
	c.applyDeletions([]*objectDeletion{&deletion})
	if deletion.err == nil {
		c.writer.WriteHeader(http.StatusNoContent)
	}
	return deletion.err
}

// applyDeletions sets the errors of deletions. As in S3, an absent path is a success whatever the conditions are.
func (c *call) applyDeletions(deletions []*objectDeletion) {
	c.resolveConditions(deletions)
	var pending []*objectDeletion
	var requests []volume.DeleteRequest
	for _, deletion := range deletions {
		if deletion.err != nil {
			continue
		}
		request := volume.DeleteRequest{Path: deletion.path, Idempotency: c.getIdempotency(deletion.path, 0)}
		if deletion.isAbsent { // This delete removes nothing, but records the result for other attempts.
			request.Precondition.MustNotExist = true
		} else {
			request.Precondition = api.ParsePrecondition(deletion.conditions)
		}
		pending, requests = append(pending, deletion), append(requests, request)
	}
	for index, err := range c.Volume.DeleteAll(c.ctx, requests) {
		if !pending[index].isAbsent || !errors.Is(err, core.ErrPrecondition) {
			pending[index].err = api.IgnoreNotFound(err)
		}
	}
}

// resolveConditions reads the files whose deletions have conditions, and replaces the ETags in those with fingerprints.
func (c *call) resolveConditions(deletions []*objectDeletion) {
	var conditional []*objectDeletion
	var paths []core.Path
	for _, deletion := range deletions {
		hasConditions := deletion.conditions["If-Match"] != nil || deletion.conditions["If-None-Match"] != nil
		if hasConditions && deletion.err == nil {
			conditional, paths = append(conditional, deletion), append(paths, deletion.path)
		}
	}
	if len(paths) == 0 {
		return
	}
	for index, outcome := range c.Volume.StatAll(c.ctx, paths) {
		deletion := conditional[index]
		deletion.isAbsent, deletion.err = errors.Is(outcome.Err, core.ErrNotFound), api.IgnoreNotFound(outcome.Err)
		if outcome.Err == nil {
			replaceETags(deletion.conditions, outcome.File)
		}
	}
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
	deletion.path, deletion.err = c.authorizeListedObject(object)
	if object.ETag != "" {
		deletion.conditions = http.Header{"If-Match": {object.ETag}}
	}
	return &deletion
}

func (c *call) authorizeListedObject(object objectIdentifier) (core.Path, error) {
	if object.VersionID != "" && object.VersionID != nullVersion || object.LastModifiedTime != "" || object.Size != "" {
		return "", notImplemented.errorf("VersionId, LastModifiedTime and Size are not implemented")
	}
	if object.Key == "" {
		return "", invalidArgument.errorf("the key is empty")
	}
	path, err := parsePath(string(c.path) + object.Key)
	if err != nil {
		return "", err
	}
	return path, c.token.Authorize(auth.Delete, path)
}
