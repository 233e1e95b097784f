package s3

import (
	"errors"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const maxDeleteKeyCount = 1000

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

func (c *call) deleteObject() error {
	if err := c.deletePath(c.path, c.request.Header); err != nil {
		return err
	}
	c.writer.WriteHeader(http.StatusNoContent)
	return nil
}

// deletePath deletes path under the conditions in header. As in S3, an absent path is a success
// whatever the conditions are.
func (c *call) deletePath(path core.Path, header http.Header) error {
	deletion := volume.DeleteRequest{Path: path, Idempotency: c.getIdempotency(path, 0)}
	if header["If-Match"] != nil || header["If-None-Match"] != nil {
		switch file, err := c.Volume.Stat(c.ctx, path); {
		case errors.Is(err, core.ErrNotFound):
			// This delete removes nothing, but records the result for other attempts.
			deletion.Precondition.MustNotExist = true
			if err := c.Volume.Delete(c.ctx, deletion); !errors.Is(err, core.ErrPrecondition) {
				return api.IgnoreNotFound(err)
			}
			return nil
		case err != nil:
			return err
		default:
			replaceETags(header, file)
			deletion.Precondition = api.ParsePrecondition(header)
		}
	}
	return api.IgnoreNotFound(c.Volume.Delete(c.ctx, deletion))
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
	var result struct{ Deleted, Error []deleteOutcome }
	for index, err := range api.DeleteConcurrently(request.Objects, c.deleteListedObject) {
		key := xmlText(request.Objects[index].Key)
		if err != nil {
			result.Error = append(result.Error, deleteOutcome{Key: key, Code: classifyError(err).name, Message: err.Error()})
		} else if !request.Quiet {
			result.Deleted = append(result.Deleted, deleteOutcome{Key: key})
		}
	}
	return c.writeResult("DeleteResult", result)
}

func (c *call) deleteListedObject(object objectIdentifier) error {
	if object.VersionID != "" && object.VersionID != nullVersion || object.LastModifiedTime != "" || object.Size != "" {
		return notImplemented.errorf("VersionId, LastModifiedTime and Size are not implemented")
	}
	if object.Key == "" {
		return invalidArgument.errorf("the key is empty")
	}
	path, err := parsePath(string(c.path) + object.Key)
	if err != nil {
		return err
	}
	if err := c.token.Authorize(auth.Delete, path); err != nil {
		return err
	}
	conditions := http.Header{}
	if object.ETag != "" {
		conditions.Set("If-Match", object.ETag)
	}
	return c.deletePath(path, conditions)
}
