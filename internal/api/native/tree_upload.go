package native

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/klauspost/compress/zstd"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// decoderMemory covers the window and the buffers of a zstd stream.
const decoderMemory = 3 * wire.MaxUploadFrameSize

// uploadMember answers wire.UploadRoute.
func uploadMember(ctx context.Context, w http.ResponseWriter, r *http.Request, lease access.TreeLease) error {
	fingerprint, err := core.ParseFingerprint(r.Header.Get(wire.ChecksumHeader))
	if err != nil {
		return fmt.Errorf("%s: %w", wire.ChecksumHeader, err)
	}
	if err := api.CheckBodyLength(r); err != nil {
		return err
	}
	declared, body := tree.Content{Fingerprint: tree.Fingerprint(fingerprint), Size: r.ContentLength}, api.WrapBody(w, r)
	isCompressed, err := parseContentEncoding(r)
	if err != nil {
		return err
	}
	if isCompressed {
		if declared.Size, err = strconv.ParseInt(r.Header.Get(wire.SizeHeader), 10, 64); err != nil || declared.Size < 0 {
			return fmt.Errorf("%w: a compressed upload requires the size of its content in %s", core.ErrInvalid, wire.SizeHeader)
		}
		memory := admission.NewReservation(ctx)
		if err := memory.Grow(ctx, decoderMemory); err != nil {
			return err
		}
		decoded := &decodedUpload{source: countingReader{Reader: body}}
		if decoded.decoder, err = zstd.NewReader(&decoded.source,
			zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(wire.MaxUploadFrameSize)); err != nil {
			return err
		}
		body = decoded // A decoder without concurrency has no goroutine to close.
	}
	_, err = lease.PutFile(ctx, declared, body)
	return err
}

// countingReader counts the bytes of a body, and keeps the error that has ended it.
type countingReader struct {
	io.Reader
	byteCount int64
	err       error
}

func (r *countingReader) Read(buffer []byte) (count int, _ error) {
	count, r.err = r.Reader.Read(buffer)
	r.byteCount += int64(count)
	return count, r.err
}

// decodedUpload decodes zstd frames. It enforces wire.MaxUploadRatio, so the bytes of a request bound its work.
type decodedUpload struct {
	source    countingReader
	decoder   *zstd.Decoder
	byteCount int64
}

func (u *decodedUpload) Read(buffer []byte) (int, error) {
	count, err := u.decoder.Read(buffer)
	u.byteCount += int64(count)
	switch {
	case u.byteCount > u.source.byteCount*wire.MaxUploadRatio+wire.MaxUploadFrameSize:
		return 0, fmt.Errorf("%w: the body expands over %d times; pad its frames, or send it uncompressed",
			core.ErrTooLarge, wire.MaxUploadRatio)
	case err == nil, errors.Is(err, io.EOF):
		return count, err
	case u.source.err != nil && !errors.Is(u.source.err, io.EOF):
		return count, u.source.err
	}
	return count, fmt.Errorf("%w: the body is not zstd frames with a window of at most %d bytes: %s",
		core.ErrInvalid, wire.MaxUploadFrameSize, err.Error())
}
