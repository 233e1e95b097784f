package oci

import (
	"context"
	"net/http"
	"strconv"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/registry"
)

func (c *call) serveBlobGet(ctx context.Context) error {
	return c.ReadBlob(ctx, c.reference, c.serveFile)
}

func (c *call) serveBlobHead(ctx context.Context) error {
	return c.CheckBlob(ctx, c.reference, c.serveFile)
}

func (c *call) serveBlobDelete(ctx context.Context) error {
	return c.writeStatus(http.StatusAccepted, c.DeleteBlob(ctx, c.reference))
}

func (c *call) serveUploadPost(ctx context.Context) error {
	query := c.request.URL.Query()
	if query.Has("mount") {
		isMounted, err := c.MountBlob(ctx, query.Get("mount"), query.Get("from"))
		if err != nil {
			return err
		} else if isMounted {
			c.writeCreated("blobs", query.Get("mount"))
			return nil
		}
	}
	if !query.Has("digest") {
		return c.writeStatus(http.StatusAccepted, c.setUploadHeaders(c.StartUpload(ctx)))
	}
	err := c.setUploadHeaders(c.PutBlob(ctx, query.Get("digest"), c.getChunk()))
	if err == nil {
		c.writeCreated("blobs", query.Get("digest"))
	}
	return err
}

func (c *call) serveUploadGet(ctx context.Context) error {
	return c.writeStatus(http.StatusNoContent, c.setUploadHeaders(c.GetUpload(ctx, c.reference)))
}

func (c *call) serveUploadPatch(ctx context.Context) error {
	return c.writeStatus(http.StatusAccepted, c.setUploadHeaders(c.AppendChunk(ctx, c.reference, c.getChunk())))
}

func (c *call) serveUploadPut(ctx context.Context) error {
	blobDigest := c.request.URL.Query().Get("digest")
	err := c.setUploadHeaders(c.CompleteUpload(ctx, c.reference, blobDigest, c.getChunk()))
	if err == nil {
		c.writeCreated("blobs", blobDigest)
	}
	return err
}

func (c *call) serveUploadDelete(ctx context.Context) error {
	return c.writeStatus(http.StatusNoContent, c.CancelUpload(ctx, c.reference))
}

func (c *call) getChunk() registry.Chunk {
	return registry.Chunk{
		Range: c.request.Header.Get("Content-Range"), Length: c.request.ContentLength,
		Body: api.WrapBody(c.response, c.request),
	}
}

// setUploadHeaders tells the client where to continue, and returns err. By convention, zero bytes are "0-0".
func (c *call) setUploadHeaders(status registry.UploadStatus, err error) error {
	if header := c.response.Header(); status.ID != "" {
		header.Set("Location", c.formatURL("blobs/uploads", status.ID))
		header.Set("Docker-Upload-UUID", status.ID)
		header.Set("Range", "0-"+strconv.FormatInt(max(status.Size-1, 0), 10))
	}
	return err
}
