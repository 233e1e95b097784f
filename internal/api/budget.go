package api

import (
	"context"
	"errors"
	"io"

	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

const (
	// A buffer grows as bytes arrive, so a request that sends none holds only initialBufferSize.
	initialBufferSize  = 8 << 10
	bufferGrowthFactor = 8
)

// BodyLimit describes one kind of buffered body.
type BodyLimit struct {
	MaxSize int64
	// ErrTooLarge is returned for a body above MaxSize.
	ErrTooLarge error
	// MemoryFactor is the number of bytes that are reserved for each byte of a complete body.
	MemoryFactor int64
}

// ReadBody reads all of body, whose source must be WrapBufferedBody. declaredSize may be
// core.UnknownSize. The request in ctx holds the memory until it ends, and the error is
// core.ErrOverloaded if it gets none.
func ReadBody(ctx context.Context, body io.Reader, declaredSize int64, limit BodyLimit) ([]byte, error) {
	if declaredSize > limit.MaxSize {
		return nil, limit.ErrTooLarge
	}
	memory := admission.NewReservation(ctx)
	var data []byte
	for bufferSize := int64(0); ; {
		if len(data) == cap(data) {
			bufferSize = min(max(bufferGrowthFactor*bufferSize, initialBufferSize), limit.MaxSize)
			if int64(len(data)) <= declaredSize {
				bufferSize = min(bufferSize, declaredSize)
			}
			capacity := bufferSize + 1 // The read of the extra byte finds the end of the body.
			// Each buffer has its own reservation, or a large body would keep the memory for small
			// reservations that its first buffers took.
			replacement := admission.NewReservation(ctx)
			if err := replacement.Grow(ctx, capacity); err != nil {
				memory.Release()
				// A client that is still sending would get a reset instead of the response.
				_, _ = io.CopyN(io.Discard, body, limit.MaxSize+1)
				return nil, err
			}
			data = append(make([]byte, 0, capacity), data...)
			memory.Release()
			memory = replacement
		}
		count, err := body.Read(data[len(data):cap(data)])
		data = data[:len(data)+count]
		switch size := int64(len(data)); {
		case size > limit.MaxSize:
			return nil, limit.ErrTooLarge
		case errors.Is(err, io.EOF):
			return data, memory.GrowDecoded(ctx, size*(limit.MemoryFactor-1), size)
		case err != nil:
			return nil, err
		}
	}
}
