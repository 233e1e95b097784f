package client

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

var getUploadEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
	// The padding keeps even a block of zeros within wire.MaxUploadRatio.
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderPadding(wire.MaxUploadFrameSize/wire.MaxUploadRatio))
})

// frameEncoder yields its source as zstd frames, of which it compresses up to maxPendingFrames in parallel.
type frameEncoder struct {
	io.ReadCloser
	pending   []chan []byte
	current   bytes.Reader
	sourceErr error
}

func (e *frameEncoder) Read(destination []byte) (int, error) {
	for e.current.Len() == 0 {
		for len(e.pending) < maxPendingFrames && e.sourceErr == nil {
			e.sourceErr = e.startFrame()
		}
		if len(e.pending) == 0 {
			return 0, e.sourceErr
		}
		e.current.Reset(<-e.pending[0])
		e.pending = slices.Delete(e.pending, 0, 1)
	}
	return e.current.Read(destination)
}

func (e *frameEncoder) startFrame() error {
	encoder, err := getUploadEncoder()
	if err != nil {
		return err
	}
	block := framePool.Get().(*[frameBufferSize]byte)
	count, err := io.ReadFull(e.ReadCloser, block[:wire.MaxUploadFrameSize])
	if count > 0 {
		frame := make(chan []byte, 1)
		e.pending = append(e.pending, frame)
		go func() {
			defer framePool.Put(block)
			frame <- encoder.EncodeAll(block[:count], nil)
		}()
	}
	if errors.Is(err, io.ErrUnexpectedEOF) && !errors.As(err, new(sourceError)) {
		return io.EOF
	}
	return err
}
