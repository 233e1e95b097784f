package reapi

import (
	"context"
	"fmt"
	"io"
	"slices"

	"google.golang.org/genproto/googleapis/bytestream"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
)

const (
	// maxChunkSize bounds the data of one message of a download.
	maxChunkSize = 128 << 10
	// chunkCopyCount counts a chunk as a frame, as a message, and as the previous message that is still being sent.
	chunkCopyCount = 3
)

// sendBlob serves ByteStream.Read. A compressed download from offset 0 consists of the stored frames.
func (c *call) sendBlob(ctx context.Context, request *bytestream.ReadRequest) error {
	blob, err := c.openResource(request.GetResourceName(), false)
	offset, limit := request.GetReadOffset(), request.GetReadLimit()
	switch {
	case err != nil:
		return err
	case limit < 0 || limit > 0 && blob.isCompressed:
		return fmt.Errorf("%w: read_limit %d is negative, or is given for a compressed blob", core.ErrInvalid, limit)
	case offset < 0 || offset > blob.size:
		return fmt.Errorf("%w: read_offset %d is outside blob %s", access.ErrRangeNotSatisfiable, offset, blob.digest)
	}
	selected := volume.Range{Offset: offset, Length: blob.size - offset, AcceptsZstd: blob.isCompressed && offset == 0}
	if limit > 0 {
		selected.Length = min(selected.Length, limit)
	}
	output := &chunkSender{call: c, compresses: blob.isCompressed}
	if blob.digest != emptyDigest {
		if err := c.copyRange(ctx, output, blob, selected); err != nil {
			return err
		}
	}
	if selected.Length == 0 && blob.isCompressed {
		return c.stream.SendMsg(&bytestream.ReadResponse{Data: compression.NewEmptyFrame()})
	}
	return nil
}

func (c *call) copyRange(ctx context.Context, output *chunkSender, blob resource, selected volume.Range) error {
	_, body, err := c.session.Get(ctx, blob.getPath(), func(file core.File) (volume.Range, error) {
		if !blob.isContentOf(&file) {
			return selected, core.ErrNotFound
		}
		return selected, nil
	})
	if isAbsence(err) {
		return newMissingError(blob.digest)
	} else if err != nil {
		return err
	}
	defer body.Close()
	// This follows Get, so that a download holds nothing while it waits for the memory of its blocks.
	memory := admission.NewReservation(ctx)
	if err := memory.Grow(ctx, chunkCopyCount*min(selected.Length, maxChunkSize)); err != nil {
		return err
	}
	if frames, mayBeFramed := body.(volume.FrameReader); mayBeFramed {
		_, isFramed := frames.DescribeFrames()
		output.compresses = output.compresses && !isFramed
	}
	_, err = io.Copy(output, body)
	return err
}

// chunkSender turns bytes into the messages of a download.
type chunkSender struct {
	call *call
	// compresses makes each chunk a zstd frame.
	compresses bool
	frame      []byte
}

func (s *chunkSender) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, maxChunkSize) {
		if s.compresses {
			s.frame = compression.AppendFrame(s.frame[:0], chunk)
			chunk = s.frame
		}
		if err := s.call.stream.SendMsg(&bytestream.ReadResponse{Data: chunk}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
