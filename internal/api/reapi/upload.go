package reapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/bytestream"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
)

// maxBufferedBlobSize is what a client sends before any answer can stop it. A blob up to this size is saved from memory.
const maxBufferedBlobSize = api.HTTP2WindowSize

// receiveBlob serves ByteStream.Write.
func (c *call) receiveBlob(ctx context.Context) error {
	first := &bytestream.WriteRequest{}
	if err := c.receiveMessage(ctx, first, nil); errors.Is(err, io.EOF) {
		return errNoMessage
	} else if err != nil {
		return err
	}
	blob, err := c.openResource(first.GetResourceName(), true)
	if err != nil {
		return err
	}
	input := newChunkReader(ctx, c, first, blob)
	if blob.size <= maxBufferedBlobSize && input.offset == 0 {
		err = c.saveSmallBlob(ctx, blob, input)
	} else {
		err = c.saveLargeBlob(ctx, blob, input)
	}
	response := &bytestream.WriteResponse{CommittedSize: blob.size}
	switch {
	case errors.Is(err, errUnfinished):
		if response.CommittedSize, err = c.findCommittedSize(ctx, blob); err != nil {
			return err
		}
	case err != nil:
		return err
	case blob.isCompressed && errors.Is(input.err, io.EOF):
		response.CommittedSize = input.offset
	case blob.isCompressed:
		response.CommittedSize = -1 // The upload was completed early.
	}
	return c.stream.SendMsg(response)
}

// checkUploaded returns core.ErrNotFound unless the instance has blob, and the token may read it.
func (c *call) checkUploaded(ctx context.Context, blob resource) error {
	if !c.session.HasGrant(auth.Read, blob.getPath()) {
		return newMissingError(blob.digest)
	}
	return c.requireBlobs(ctx, blob.instance, []digest{blob.digest})
}

func (c *call) queryWriteStatus(
	ctx context.Context, request *bytestream.QueryWriteStatusRequest,
) (*bytestream.QueryWriteStatusResponse, error) {
	blob, err := c.openResource(request.GetResourceName(), true)
	if err != nil {
		return nil, err
	}
	c.waitForLastPart(ctx, blob)
	response := &bytestream.QueryWriteStatusResponse{CommittedSize: blob.size, Complete: true}
	if err = c.checkUploaded(ctx, blob); errors.Is(err, core.ErrNotFound) {
		response.Complete = false
		response.CommittedSize, err = c.findCommittedSize(ctx, blob)
	}
	return response, err
}

func (c *call) saveSmallBlob(ctx context.Context, blob resource, input *chunkReader) error {
	compressor, memory := remote.Compressor_IDENTITY, admission.NewReservation(ctx)
	declaredSize := blob.size
	if blob.isCompressed {
		declaredSize = core.UnknownSize
	}
	data, err := api.ReadBody(ctx, input, declaredSize, api.BodyLimit{MaxSize: input.maxSize, MemoryFactor: 1})
	if err == nil && blob.isCompressed {
		compressor, err = remote.Compressor_ZSTD, memory.Grow(ctx, blob.size)
	}
	if err == nil {
		data, err = decodeContent(blob.digest, data, compressor)
	}
	if err != nil || blob.digest == emptyDigest {
		return err
	}
	_, err = c.session.Put(ctx, volume.PutRequest{
		Target: newTarget(blob.getPath()), Fingerprint: blob.fingerprint, Body: bytes.NewReader(data), Size: blob.size,
	})
	return err
}

// saveLargeBlob does not read input if the blob is there, possibly after it has waited for another upload.
func (c *call) saveLargeBlob(ctx context.Context, blob resource, input *chunkReader) error {
	if err := c.body.reserveWindow(); err != nil {
		return err
	}
	request := volume.PutRequest{Target: newTarget(blob.getPath()), Fingerprint: blob.fingerprint, Body: input, Size: blob.size}
	if blob.isCompressed {
		memory := admission.NewReservation(ctx)
		content := compression.NewStreamReader(input, func(byteCount int64) error { return memory.Grow(ctx, byteCount) })
		defer content.Close()
		request.Body = content
	}
	if c.session.HasGrant(auth.Read, request.Path) {
		release, err := c.session.ClaimPath(ctx, request.Path, &request.Body)
		if err != nil {
			return err
		}
		defer release()
		if err := c.checkUploaded(ctx, blob); !errors.Is(err, core.ErrNotFound) {
			return err
		}
		request.MaySkipBody = true // The session also requires the link grant for that.
	}
	var err error
	switch {
	case blob.isResumable():
		err = c.saveResumableBlob(ctx, blob, &request, input.offset)
	case input.offset != 0:
		err = newOffsetError(input.offset, 0)
	default:
		_, err = c.session.Put(ctx, request)
	}
	if errors.Is(err, compression.ErrInvalidStream) {
		return fmt.Errorf("%w: %w", core.ErrInvalid, err)
	}
	return err
}
