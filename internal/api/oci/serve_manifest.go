package oci

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/registry"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
)

// damagedImageWarning explains the 404 of a HEAD, which has no body. oras prints it, and skips a delete.
const damagedImageWarning = `299 - "the image is stored but damaged: a push restores it, and a delete that stops at ` +
	`this 404 deletes nothing; use crane delete"`

var manifestLimit = api.BodyLimit{
	MaxSize: registry.MaxManifestSize, MemoryFactor: access.DocumentMemoryFactor,
	ErrTooLarge: fmt.Errorf("%w: a manifest has at most %d bytes", core.ErrTooLarge, registry.MaxManifestSize),
}

func (c *call) serveManifestGet(ctx context.Context) error {
	err := c.ReadManifest(ctx, c.reference, c.request.Method == http.MethodHead, c.serveFile)
	if errors.Is(err, registry.ErrImageDamaged) {
		c.response.Header().Set("Warning", damagedImageWarning)
	}
	return err
}

func (c *call) serveManifestDelete(ctx context.Context) error {
	return c.writeStatus(http.StatusAccepted, c.DeleteManifest(ctx, c.reference))
}

func (c *call) serveManifestPut(ctx context.Context) error {
	header, tags := c.request.Header, c.request.URL.Query()["tag"]
	mediaType, _, _ := strings.Cut(header.Get("Content-Type"), ";")
	pushed, subject, err := c.PushManifest(ctx, &registry.ManifestPush{
		Reference: c.reference, Tags: tags, MediaType: mediaType, KeepsTags: api.ParsePrecondition(header).MustNotExist,
		RestoredTime: header.Get(wire.ModifiedHeader), ReferrerMark: header.Get(wire.ReferrerMarkHeader),
		AbsentChildren: header.Get(wire.AbsentChildrenHeader),
		ReadContent: func() ([]byte, error) {
			return api.ReadBody(ctx, api.WrapBufferedBody(c.response, c.request), c.request.ContentLength, manifestLimit)
		},
	})
	if err != nil {
		return err
	}
	c.response.Header()["OCI-Tag"] = tags
	if subject != "" {
		c.response.Header().Set("OCI-Subject", subject.String())
	}
	c.writeCreated("manifests", pushed.String())
	return nil
}
