// Package compression turns blocks into independent zstd frames, and back.
package compression

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// windowSize covers a whole block of the default size. Each encoder allocates twice as much.
	windowSize = 1 << 20
	// A frame must save more than 1/minSavingDivisor of its block, to be worth decoding at every read.
	minSavingDivisor = 128
	// partSize takes about 1 ms to compress and verify.
	partSize         = 128 << 10
	maxFrameOverhead = 64
	// fastDecoderSlack is the spare capacity of the output with which the decoder uses wide copies.
	fastDecoderSlack = 16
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

// CompressBlock returns a frame that is shorter than data, in buffer if its capacity suffices. It
// returns nil if data is incompressible. Two calls may return different frames for the same data.
func CompressBlock(data, buffer []byte) []byte {
	if appearsRandom(data) {
		return nil
	}
	encoder := encoders.acquire()
	frame := encoder.EncodeAll(data, buffer[:0])
	encoders.release(encoder)
	if !isWorthDecoding(len(frame), len(data)) || !decodesTo(frame, data) {
		return nil
	}
	return frame
}

// CompressParts is CompressBlock with a lower latency and a slightly lower ratio. It compresses the parts
// of data in parallel, and returns their concatenated frames.
func CompressParts(data, buffer []byte) []byte {
	partCount := (len(data) + partSize - 1) / partSize
	if partCount <= 1 {
		return CompressBlock(data, buffer)
	}
	parts := slices.Collect(slices.Chunk(data, (len(data)+partCount-1)/partCount))
	frames := make([][]byte, len(parts))
	var workers sync.WaitGroup
	for index, part := range parts {
		output := partBuffers.Get().(*[partSize + maxFrameOverhead]byte)
		defer partBuffers.Put(output)
		workers.Go(func() {
			if frames[index] = CompressBlock(part, output[:]); frames[index] == nil {
				frames[index] = slices.Concat(FrameRawBlock(part)...)
			}
		})
	}
	workers.Wait()
	buffer = buffer[:0]
	for _, frame := range frames {
		buffer = append(buffer, frame...)
	}
	if !isWorthDecoding(len(buffer), len(data)) {
		return nil
	}
	return buffer
}

var partBuffers = sync.Pool{New: func() any { return new([partSize + maxFrameOverhead]byte) }}

func isWorthDecoding(storedSize, rawSize int) bool {
	return storedSize < rawSize-rawSize/minSavingDivisor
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

// DecompressBlock returns the content of frame, which may be several frames. It fails if that exceeds the
// capacity of buffer, so a corrupt frame cannot expand without bound.
func DecompressBlock(frame, buffer []byte) ([]byte, error) {
	decoder := decoders.acquire()
	data, err := decoder.DecodeAll(frame, buffer[:0])
	decoders.release(decoder)
	if err != nil {
		return nil, fmt.Errorf("decompress frame of %d bytes: %w", len(frame), err)
	}
	// The decoder may have reallocated its output. Otherwise this copies nothing.
	return append(buffer[:0], data...), nil
}
