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

const (
	// maxBufferedBlobSize is what a client sends before any answer can stop it. A blob up to this size is saved from memory.
	maxBufferedBlobSize = api.HTTP2WindowSize
	// A compressed upload may exceed its content by 1/maxExpansionDivisor and maxExpansionBytes.
	maxExpansionDivisor = 32
	maxExpansionBytes   = 64 << 10
)

// errUnfinished ends an upload whose client has closed the stream without finish_write.
var errUnfinished = errors.New("the stream ended without finish_write")

// receiveBlob serves ByteStream.Write. An upload commits all of its bytes or none.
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
	switch {
	case first.GetWriteOffset() != 0:
		if err = c.checkUploaded(ctx, blob); errors.Is(err, core.ErrNotFound) {
			err = fmt.Errorf("%w: write_offset %d differs from the committed size 0", core.ErrInvalid, first.GetWriteOffset())
		}
	case blob.size <= maxBufferedBlobSize:
		err = c.saveSmallBlob(ctx, blob, input)
	default:
		err = c.saveLargeBlob(ctx, blob, input)
	}
	response := &bytestream.WriteResponse{CommittedSize: blob.size}
	switch {
	case errors.Is(err, errUnfinished):
		response.CommittedSize = 0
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
	if err = c.checkUploaded(ctx, blob); errors.Is(err, core.ErrNotFound) {
		return &bytestream.QueryWriteStatusResponse{}, nil
	}
	return &bytestream.QueryWriteStatusResponse{CommittedSize: blob.size, Complete: true}, err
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
	window := admission.NewReservation(ctx)
	if err := window.Grow(ctx, api.HTTP2WindowSize); err != nil {
		return err
	}
	admission.SetUnreadBytes(ctx, 0)
	request := volume.PutRequest{Target: newTarget(blob.getPath()), Fingerprint: blob.fingerprint, Body: input, Size: blob.size}
	if blob.isCompressed {
		content := compression.NewStreamReader(input, func(byteCount int64) error { return window.Grow(ctx, byteCount) })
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
	_, err := c.session.Put(ctx, request)
	if errors.Is(err, compression.ErrInvalidStream) {
		return fmt.Errorf("%w: %w", core.ErrInvalid, err)
	}
	return err
}

// chunkReader yields the data of the messages of an upload, and io.EOF after finish_write.
type chunkReader struct {
	ctx          context.Context
	call         *call
	resourceName string
	// message is the last one that has arrived. Its data is the part that was not yet read.
	message *bytestream.WriteRequest
	// offset is the number of bytes that were read, of at most maxSize.
	offset, maxSize int64
	err             error
}

func newChunkReader(ctx context.Context, c *call, first *bytestream.WriteRequest, blob resource) *chunkReader {
	reader := &chunkReader{ctx: ctx, call: c, resourceName: first.GetResourceName(), message: first, maxSize: blob.size}
	if blob.isCompressed {
		reader.maxSize += blob.size/maxExpansionDivisor + maxExpansionBytes
	}
	return reader
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	for r.err == nil && len(r.message.GetData()) == 0 {
		r.err = r.receiveChunk()
	}
	if size := r.offset + int64(len(r.message.GetData())); r.err == nil && size > r.maxSize {
		r.err = fmt.Errorf("%w: the upload has at least %d bytes, but its digest permits %d", core.ErrSizeMismatch, size, r.maxSize)
	}
	if r.err != nil {
		return 0, r.err
	}
	count := copy(buffer, r.message.GetData())
	r.message.Data, r.offset = r.message.GetData()[count:], r.offset+int64(count)
	return count, nil
}

func (r *chunkReader) receiveChunk() error {
	if r.message.GetFinishWrite() {
		r.call.body.discardRest()
		return io.EOF
	}
	switch err := r.call.receiveMessage(r.ctx, r.message, nil); {
	case errors.Is(err, io.EOF):
		return errUnfinished
	case err != nil:
		return err
	case r.message.GetResourceName() != "" && r.message.GetResourceName() != r.resourceName:
		return fmt.Errorf("%w: resource_name changed to %.200q within an upload", core.ErrInvalid, r.message.GetResourceName())
	case r.message.GetWriteOffset() != r.offset:
		return fmt.Errorf("%w: write_offset %d follows %d bytes", core.ErrInvalid, r.message.GetWriteOffset(), r.offset)
	}
	return nil
}
