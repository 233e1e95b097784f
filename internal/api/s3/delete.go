package s3

import (
	"cmp"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const (
	maxDeleteKeyCount = 1000
	// deleteConcurrency lets the deletes of one request share log writes.
	deleteConcurrency = 64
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
	if header["If-Match"] != nil || header["If-None-Match"] != nil {
		file, err := c.Volume.Stat(c.ctx, path)
		if err != nil {
			return ignoreNotFound(err)
		}
		replaceETags(header, file)
	}
	return ignoreNotFound(c.Volume.Delete(c.ctx, volume.DeleteRequest{Path: path, Precondition: api.ParsePrecondition(header)}))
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
	errs := deleteConcurrently(request.Objects, c.deleteListedObject)
	for index, err := range errs {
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

// deletePrefix deletes every file whose path starts with prefix.
func (c *call) deletePrefix(prefix core.Path) error {
	listing, err := c.listAll(core.ListRequest{Prefix: prefix})
	if err != nil {
		return err
	}
	return cmp.Or(deleteConcurrently(listing.Files, func(file core.File) error { return c.deletePath(file.Path, nil) })...)
}

// deleteConcurrently returns the result of deleteItem for each of items.
func deleteConcurrently[Item any](items []Item, deleteItem func(Item) error) []error {
	errs := make([]error, len(items))
	var group errgroup.Group
	group.SetLimit(deleteConcurrency)
	for index, item := range items {
		group.Go(func() error {
			errs[index] = deleteItem(item)
			return nil
		})
	}
	_ = group.Wait() // Every goroutine returns nil.
	return errs
}
