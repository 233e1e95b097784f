// Package compression turns blocks into independent zstd frames, and back.
package compression

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/wutong-build/dedupvol/internal/platform/buffer"
)

const (
	// windowSize covers a whole block of the default size. Each encoder allocates twice as much.
	windowSize = 1 << 20
	// A frame must save more than 1/minSavingDivisor of its block, to be worth decoding at every read.
	minSavingDivisor = 128
	// partSize takes about 1 ms to compress and verify.
	partSize = 128 << 10
)

var (
	encoders = newCoderPool(newEncoder)
	decoders = newCoderPool(newDecoder)
)

func newEncoder() *zstd.Encoder {
	// Frames have no checksum, because the SHA-256 of their content is verified.
	created, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowSize), zstd.WithEncoderCRC(false))
	if err != nil {
		panic(fmt.Sprintf("create zstd encoder: %v", err))
	}
	// The first call creates a channel, which must not belong to a testing/synctest bubble.
	created.EncodeAll(nil, nil)
	return created
}

func newDecoder() *zstd.Decoder {
	created, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		panic(fmt.Sprintf("create zstd decoder: %v", err))
	}
	return created
}

// CompressBlock returns a frame that is shorter than data, in destination if its capacity suffices. It
// returns nil if data is incompressible. Two calls may return different frames for the same data.
func CompressBlock(data, destination []byte) []byte {
	if appearsRandom(data) {
		return nil
	}
	encoder := encoders.acquire()
	frame := encoder.EncodeAll(data, destination[:0])
	encoders.release(encoder)
	if !isWorthDecoding(len(frame), len(data)) || !DecodesTo(frame, data) {
		return nil
	}
	return frame
}

// AppendFrame appends one frame with data to destination. It does not verify the frame, so its reader must.
func AppendFrame(destination, data []byte) []byte {
	encoder := encoders.acquire()
	defer encoders.release(encoder)
	return encoder.EncodeAll(data, destination)
}

// GetDeclaredSize returns the size of the content that the header of frame states, or else defaultSize.
func GetDeclaredSize(frame []byte, defaultSize int64) int64 {
	var header zstd.Header
	if header.Decode(frame) != nil || !header.HasFCS {
		return defaultSize
	}
	return int64(min(header.FrameContentSize, math.MaxInt64))
}

// CompressParts is CompressBlock with a lower latency and a slightly lower ratio. It compresses the parts
// of data in parallel, and returns their concatenated frames.
func CompressParts(data, destination []byte) []byte {
	partCount := (len(data) + partSize - 1) / partSize
	if partCount <= 1 {
		return CompressBlock(data, destination)
	}
	parts := slices.Collect(slices.Chunk(data, (len(data)+partCount-1)/partCount))
	frames := make([][]byte, len(parts))
	var workers sync.WaitGroup
	for index, part := range parts {
		output := buffer.New(partSize)
		defer output.Release()
		workers.Go(func() {
			if frames[index] = CompressBlock(part, output.Data); frames[index] == nil {
				frames[index] = slices.Concat(FrameRawBlock(part)...)
			}
		})
	}
	workers.Wait()
	destination = destination[:0]
	for _, frame := range frames {
		destination = append(destination, frame...)
	}
	if !isWorthDecoding(len(destination), len(data)) {
		return nil
	}
	return destination
}

func isWorthDecoding(storedSize, rawSize int) bool {
	return storedSize < rawSize-rawSize/minSavingDivisor
}

// DecodesTo guards against a defect of the encoder. One frame becomes all replicas, after the hash was computed.
func DecodesTo(frame, expected []byte) bool {
	scratch := buffer.New(len(expected)) // With its spare capacity, the decoder uses wide copies.
	defer scratch.Release()
	actual, err := DecompressBlock(frame, scratch.Data)
	return err == nil && bytes.Equal(actual, expected)
}

// DecompressBlock returns the content of frame, which may be several frames. It fails if that exceeds the
// capacity of destination, so a corrupt frame cannot expand without bound.
func DecompressBlock(frame, destination []byte) ([]byte, error) {
	decoder := decoders.acquire()
	data, err := decoder.DecodeAll(frame, destination[:0])
	decoders.release(decoder)
	if err != nil {
		return nil, fmt.Errorf("decompress frame of %d bytes: %w", len(frame), err)
	}
	// The decoder may have reallocated its output. Otherwise this copies nothing.
	return append(destination[:0], data...), nil
}
