package upload

import (
	"runtime"

	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	// sampleSize is the part of a block that predicts whether compressing all of it is expensive.
	sampleSize         = 8 << 10
	minSampledBodySize = 16 * sampleSize
)

// compressor compresses the blocks of all the node's large uploads. It leaves a quarter of the cores,
// and of the encoders, to small saves.
type compressor struct {
	slots chan struct{}
	// Blocks that may be duplicates are compressed only while fewer than spareSlotCount slots are in use.
	spareSlotCount int
	isDeferred     bool
}

func newCompressor(isDeferred bool) *compressor {
	coreCount := runtime.GOMAXPROCS(0)
	// An upload needs about four cores to receive, hash, encrypt and write.
	return &compressor{
		slots: make(chan struct{}, max(coreCount*3/4, 1)), spareSlotCount: (coreCount - 4) / 2, isDeferred: isDeferred,
	}
}

func (c *compressor) hasSpareCore() bool { return len(c.slots) < c.spareSlotCount }

// startCompression waits for a slot, and then runs compressInPlace in the background. Nobody may
// access block.data until the result is closed. It releases frames, which may be nil.
func (c *compressor) startCompression(block, frames *buffer.Buffer, hasher *blob.ContentHasher, index int64) <-chan struct{} {
	c.slots <- struct{}{}
	finished := make(chan struct{})
	block.Retain()
	go func() {
		compressInPlace(block, frames, hasher, index)
		frames.Release()
		block.Release()
		close(finished)
		<-c.slots
	}()
	return finished
}

// compressBody returns the stored form of a small body, for which its save waits. It may overwrite output.
func compressBody(body, output []byte) []byte {
	compress := compression.CompressBlock
	if len(body) > minSampledBodySize && hasCompressibleSample(body) {
		compress = compression.CompressParts
	}
	if frame := compress(body, output); frame != nil {
		return frame
	}
	return body
}

// compressInPlace replaces the bytes of block with zstd frames, unless they are incompressible. hasher has hashed them as
// block index. It uses known, if that is not nil and decodes to them.
func compressInPlace(block, known *buffer.Buffer, hasher *blob.ContentHasher, index int64) {
	var frames []byte
	if known != nil && len(known.Data) < len(block.Data) && compression.DecodesTo(known.Data, block.Data) {
		frames = known.Data
	} else {
		output := buffer.New(len(block.Data))
		defer output.Release()
		frames = compression.CompressBlock(block.Data, output.Data)
	}
	if frames != nil {
		hasher.RecordFrames(index, block.Data, frames)
		block.Data = append(block.Data[:0], frames...)
	}
}

// hasCompressibleSample tests the middle of data. A wrong prediction costs only time.
func hasCompressibleSample(data []byte) bool {
	size := min(len(data), sampleSize)
	output := buffer.New(size)
	defer output.Release()
	return compression.CompressBlock(data[(len(data)-size)/2:][:size], output.Data) != nil
}

// SetSpareCoreCount overrides the number of cores that may compress possible duplicates. It must precede all uploads.
func (u *Uploader) SetSpareCoreCount(count int) { u.compressor.spareSlotCount = count }
