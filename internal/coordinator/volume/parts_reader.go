package volume

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/download"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
)

// partsReader reads the contents of several files in order. A goroutine opens the part after the current one, so that its
// lookup, its pins and its readahead overlap the reading.
type partsReader struct {
	// opened is unbuffered, and is closed after the last part.
	opened  chan hedge.Outcome[io.ReadCloser]
	cancel  context.CancelFunc
	current io.ReadCloser
	offset  int64

	blockSize int64
	// frames holds the zstd frames of the latest blocks by their offset. It is nil if framesMemory could not cover them.
	framesMu     sync.Mutex
	frames       map[int64]*buffer.Buffer
	framesMemory admission.Reservation
}

// openParts returns a reader that the caller must close.
func (v *Volume) openParts(ctx context.Context, parts []core.File) *partsReader {
	blockSize := v.config.Content.Store.BlockSize()
	p := &partsReader{
		opened: make(chan hedge.Outcome[io.ReadCloser]), blockSize: int64(blockSize), framesMemory: admission.NewReservation(ctx),
	}
	hasMemory := p.framesMemory.TryGrow(upload.MaxUnsentBlockCount * buffer.GetCost(blockSize))
	if hasMemory {
		p.frames = map[int64]*buffer.Buffer{}
	}
	ctx, p.cancel = context.WithCancel(ctx)
	go func() {
		defer close(p.opened)
		var offset int64
		for _, part := range parts {
			next := hedge.Outcome[io.ReadCloser]{Err: ctx.Err()}
			if next.Err == nil {
				// The blocks of a part are those of the whole only if it starts at a block boundary.
				next.Result, next.Err = v.openPart(ctx, part, hasMemory && offset%p.blockSize == 0)
			}
			if p.opened <- next; next.Err != nil {
				return
			}
			offset += ResolvePart(part).Size
		}
	}()
	return p
}

func (v *Volume) openPart(ctx context.Context, part core.File, keepsFrames bool) (io.ReadCloser, error) {
	located, isRange := ParsePartRange(part)
	if !isRange {
		return v.openContent(ctx, part.Fingerprint, Range{Length: part.Size, keepsFrames: keepsFrames})
	}
	body, err := v.openContent(ctx, located.Source, Range{Offset: located.Offset, Length: located.Size})
	if err != nil {
		return nil, RedactSource(part, err)
	}
	return &rangePartReader{ReadCloser: body, part: part, located: located, digest: sha256.New()}, nil
}

// rangePartReader fails at its end unless the bytes have the part's fingerprint, so that a wrong hint cannot corrupt a file.
type rangePartReader struct {
	io.ReadCloser
	part    core.File
	located PartRange
	digest  hash.Hash
}

func (r *rangePartReader) Read(destination []byte) (int, error) {
	count, err := r.ReadCloser.Read(destination)
	r.digest.Write(destination[:count])
	if errors.Is(err, io.EOF) && core.Fingerprint(r.digest.Sum(nil)) != r.located.Fingerprint {
		err = fmt.Errorf("%w: %d bytes at offset %d of content %s do not have the part's SHA-256 %s",
			core.ErrCorrupt, r.located.Size, r.located.Offset, r.located.Source, r.located.Fingerprint)
	}
	return count, RedactSource(r.part, err)
}

func (p *partsReader) Read(destination []byte) (count int, err error) {
	for count == 0 && err == nil && len(destination) > 0 {
		if p.current == nil {
			next, hasNext := <-p.opened
			if !hasNext {
				return 0, io.EOF
			}
			if next.Err != nil {
				return 0, next.Err
			}
			p.current = next.Result
		}
		if count, err = p.current.Read(destination); errors.Is(err, io.EOF) {
			p.closePart()
			err = nil
		}
	}
	if source, isSource := p.current.(download.SourceReader); isSource && count > 0 && p.frames != nil && p.offset%p.blockSize == 0 {
		p.addFrames(source.CopyFrames())
	}
	p.offset += int64(count)
	return count, err
}

// addFrames stores those of the block at p.offset, which may be nil.
func (p *partsReader) addFrames(frames *buffer.Buffer) {
	p.takeFrames(p.offset - upload.MaxUnsentBlockCount*p.blockSize).Release()
	p.framesMu.Lock()
	defer p.framesMu.Unlock()
	p.frames[p.offset] = frames
}

// takeFrames implements upload.Body.TakeFrames.
func (p *partsReader) takeFrames(offset int64) *buffer.Buffer {
	p.framesMu.Lock()
	defer p.framesMu.Unlock()
	frames := p.frames[offset]
	delete(p.frames, offset)
	return frames
}

func (p *partsReader) closePart() {
	if p.current != nil {
		_ = p.current.Close() // every byte read was verified
		p.current = nil
	}
}

func (p *partsReader) close() {
	p.cancel()
	p.closePart()
	for next := range p.opened {
		if next.Err == nil {
			_ = next.Result.Close()
		}
	}
	p.framesMemory.Release()
}
