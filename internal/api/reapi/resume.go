package reapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/uploads"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// Each attempt to upload a resumable blob saves what it has received as a part, also if it is interrupted. A part is a
// temporary file that is named after its offset, so any node can continue the upload. An uninterrupted upload is one part,
// which is linked at the blob's path without a copy.

const (
	// minResumableSize takes Bazel's timeout of 60 s at 9 Mbit/s. A smaller upload starts again.
	minResumableSize = 64 << 20
	partLifetime     = 6 * time.Hour
	// lastPartTimeout bounds the wait for an interrupted attempt to save its part.
	lastPartTimeout = 5 * time.Second
)

func (r resource) isResumable() bool { return r.size >= minResumableSize }

func newOffsetError(offset, committedSize int64) error {
	return fmt.Errorf("%w: write_offset %d differs from the committed size %d", core.ErrInvalid, offset, committedSize)
}

// partialUpload has the parts that one token has saved under one resource name.
type partialUpload struct {
	session *access.Session
	blob    resource
	prefix  core.Path
	// parts are consecutive from offset 0, and have size bytes.
	parts []core.File
	size  int64
}

// loadUpload finds the parts of blob.
func (c *call) loadUpload(ctx context.Context, blob resource) (*partialUpload, error) {
	key := sha256.Sum256([]byte(c.session.GetToken().ID + "/" + blob.uploadID))
	u := &partialUpload{
		session: c.session, blob: blob, prefix: namespace.FormatPartPrefix(blob.getPath()) + core.Path(fmt.Sprintf("blob-%x-", key[:16])),
	}
	err := c.session.OpenState(access.StateScope{Prefix: u.prefix, Owner: blob.getPath(), Grants: auth.Write})
	if err != nil {
		return u, err
	}
	listing, err := c.session.List(ctx, core.ListRequest{Prefix: u.prefix})
	for _, part := range listing.Files {
		if part.Path == u.getNextPath() {
			u.addPart(part)
		}
	}
	return u, err
}

func (u *partialUpload) getNextPath() core.Path {
	return u.prefix + core.Path(fmt.Sprintf("%013d", u.size))
}

func (u *partialUpload) addPart(part core.File) {
	if part.Size > 0 {
		u.parts, u.size = append(u.parts, part), u.size+part.Size
	}
}

// findCommittedSize returns the offset from which the upload of blob can continue.
func (c *call) findCommittedSize(ctx context.Context, blob resource) (int64, error) {
	if !blob.isResumable() {
		return 0, nil
	}
	u, err := c.loadUpload(ctx, blob)
	return u.size, err
}

// waitForLastPart lets an attempt that was just interrupted save its part, while it holds the claim on the path.
func (c *call) waitForLastPart(ctx context.Context, blob resource) {
	if !blob.isResumable() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lastPartTimeout)
	defer cancel()
	if release, err := c.session.ClaimPath(ctx, blob.getPath(), new(io.Reader(&bytes.Reader{}))); err == nil {
		release()
	}
}

// saveResumableBlob performs request, whose body starts at offset. After an interruption it returns the cause.
func (c *call) saveResumableBlob(ctx context.Context, blob resource, request *volume.PutRequest, offset int64) error {
	if request.MaySkipBody && c.session.HasGrant(auth.Link, request.Path) {
		link := volume.LinkRequest{Target: request.Target, Fingerprint: blob.fingerprint, Size: blob.size, CanUpload: true}
		if _, err := c.session.Link(ctx, link); !errors.Is(err, core.ErrContentMissing) {
			return err
		}
	}
	if err := c.session.CheckQuota(ctx, request.Path, blob.size); err != nil {
		return err
	}
	u, err := c.loadUpload(ctx, blob)
	if err != nil {
		return err
	} else if offset < 0 || offset > u.size {
		return newOffsetError(offset, u.size)
	}
	// The committed size must never decrease, so an attempt that starts below it replaces no part.
	if _, err := io.CopyN(io.Discard, request.Body, u.size-offset); errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the upload of blob %s ends below its committed size %d", core.ErrSizeMismatch, blob.digest, u.size)
	} else if err != nil {
		return err
	}

	ctx = context.WithoutCancel(ctx)
	body := &partBody{reader: request.Body, remainingSize: blob.size - u.size}
	target := volume.Target{Path: u.getNextPath(), Lifetime: partLifetime, UploadOwner: request.Path}
	namespace.SetUploadMark(&target.Attributes)
	part, err := c.session.Put(ctx, volume.PutRequest{Target: target, Body: body, Size: core.UnknownSize})
	if err != nil || body.interruption != nil {
		return cmp.Or(err, body.interruption)
	}
	u.addPart(part.File)
	if err = u.linkBlob(ctx, request.Target); !access.IsTransient(err) {
		_ = uploads.DeleteData(ctx, c.session, u.prefix) // They expire otherwise.
	}
	return err
}

// linkBlob joins the parts and verifies them, before they get the path of target.
func (u *partialUpload) linkBlob(ctx context.Context, target volume.Target) (err error) {
	if u.size != u.blob.size {
		return fmt.Errorf("%w: the upload of blob %s has %d bytes", core.ErrSizeMismatch, u.blob.digest, u.size)
	}
	whole := u.parts[0]
	if len(u.parts) > 1 {
		joined := volume.Target{Path: u.prefix + "whole", Lifetime: partLifetime, SkipsMD5: true}
		if whole, err = uploads.Concatenate(ctx, u.session, joined, u.parts); err != nil {
			return err
		}
	}
	if whole.Fingerprint != u.blob.fingerprint {
		return fmt.Errorf("%w: the bytes received for blob %s have the SHA-256 %s", core.ErrHashMismatch, u.blob.digest, whole.Fingerprint)
	}
	_, err = u.session.Link(ctx, volume.NewRelink(target, whole))
	return err
}

// partBody ends without an error where its upload is interrupted.
type partBody struct {
	reader        io.Reader
	remainingSize int64
	interruption  error
}

func (b *partBody) Read(buffer []byte) (int, error) {
	count, err := b.reader.Read(buffer)
	if b.remainingSize -= int64(count); b.remainingSize < 0 {
		return 0, fmt.Errorf("%w: the upload exceeds the size of its digest", core.ErrSizeMismatch)
	}
	isInvalid := errors.Is(err, compression.ErrInvalidStream) || convertError(err).Code() == codes.InvalidArgument
	if err != nil && !errors.Is(err, io.EOF) && !isInvalid {
		b.interruption, err = err, io.EOF
	}
	return count, err
}
