package reapi

import (
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/genproto/googleapis/bytestream"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A compressed upload may exceed its content by 1/maxExpansionDivisor and maxExpansionBytes.
const (
	maxExpansionDivisor = 32
	maxExpansionBytes   = 64 << 10
)

// errUnfinished ends an upload whose client has closed the stream without finish_write.
var errUnfinished = errors.New("the stream ended without finish_write")

// chunkReader yields the data of the messages of an upload, and io.EOF after finish_write.
type chunkReader struct {
	ctx          context.Context
	call         *call
	resourceName string
	// message is the last one that has arrived. Its data is the part that was not yet read.
	message *bytestream.WriteRequest
	// offset is the write_offset of the next byte, and at most maxSize.
	offset, maxSize int64
	err             error
}

func newChunkReader(ctx context.Context, c *call, first *bytestream.WriteRequest, blob resource) *chunkReader {
	reader := &chunkReader{
		ctx: ctx, call: c, resourceName: first.GetResourceName(), message: first, offset: first.GetWriteOffset(), maxSize: blob.size,
	}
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
		return fmt.Errorf("%w: write_offset is %d instead of %d", core.ErrInvalid, r.message.GetWriteOffset(), r.offset)
	}
	return nil
}
