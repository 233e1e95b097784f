// Package compression turns blocks into independent zstd frames, and back.
package compression

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// windowSize covers a whole block of the default size. Each encoder allocates twice as much.
	windowSize = 1 << 20
	// A frame must save more than 1/minSavingDivisor of its block, to be worth decoding at every read.
	minSavingDivisor = 128
	// fastDecoderSlack is the spare capacity of the output with which the decoder uses wide copies.
	fastDecoderSlack = 16
)

// The encoder and the decoder each admit maxCallCount concurrent calls.
var (
	maxCallCount = max(runtime.GOMAXPROCS(0), 4)
	encoder      = newEncoder()
	decoder      = newDecoder()
)

func newEncoder() *zstd.Encoder {
	// Frames have no checksum, because the SHA-256 of their content is verified.
	created, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(maxCallCount),
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowSize), zstd.WithEncoderCRC(false))
	if err != nil {
		panic(fmt.Sprintf("create zstd encoder: %v", err))
	}
	// The first call creates a channel, which must not belong to a testing/synctest bubble.
	created.EncodeAll(nil, nil)
	return created
}

func newDecoder() *zstd.Decoder {
	created, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(maxCallCount), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		panic(fmt.Sprintf("create zstd decoder: %v", err))
	}
	return created
}

// CompressBlock returns a frame that is shorter than data, in buffer if its capacity suffices. It
// returns nil if data is incompressible, which the encoder finds 30 times faster than it compresses.
// Two calls may return different frames for the same data.
func CompressBlock(data, buffer []byte) []byte {
	frame := encoder.EncodeAll(data, buffer[:0])
	if len(frame) >= len(data)-len(data)/minSavingDivisor || !decodesTo(frame, data) {
		return nil
	}
	return frame
}

var verificationBuffers = sync.Pool{New: func() any { return new([]byte) }}

// decodesTo guards against a defect of the encoder. One frame becomes all replicas, after the hash was computed.
func decodesTo(frame, expected []byte) bool {
	buffer := verificationBuffers.Get().(*[]byte)
	defer verificationBuffers.Put(buffer)
	*buffer = slices.Grow(*buffer, len(expected)+fastDecoderSlack)
	actual, err := DecompressBlock(frame, *buffer)
	return err == nil && bytes.Equal(actual, expected)
}

// DecompressBlock returns the content of frame. It fails if that exceeds the capacity of buffer, so
// a corrupt frame cannot expand without bound.
func DecompressBlock(frame, buffer []byte) ([]byte, error) {
	data, err := decoder.DecodeAll(frame, buffer[:0])
	if err != nil {
		return nil, fmt.Errorf("decompress frame of %d bytes: %w", len(frame), err)
	}
	// The decoder may have reallocated its output. Otherwise this copies nothing.
	return append(buffer[:0], data...), nil
}
