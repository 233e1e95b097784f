package volume

import (
	"context"
	"errors"
	"io"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
)

// partsReader reads the contents of several files in order. A goroutine opens the part after the current one, so that its
// lookup, its pins and its readahead overlap the reading.
type partsReader struct {
	// opened is unbuffered, and is closed after the last part.
	opened  chan hedge.Outcome[io.ReadCloser]
	cancel  context.CancelFunc
	current io.ReadCloser
}

// openParts returns a reader that the caller must close.
func (v *Volume) openParts(ctx context.Context, parts []core.File) *partsReader {
	p := &partsReader{opened: make(chan hedge.Outcome[io.ReadCloser])}
	ctx, p.cancel = context.WithCancel(ctx)
	go func() {
		defer close(p.opened)
		for _, part := range parts {
			body, err := v.openContent(ctx, part.Fingerprint, Range{Length: part.Size})
			if p.opened <- (hedge.Outcome[io.ReadCloser]{Result: body, Err: err}); err != nil || ctx.Err() != nil {
				return
			}
		}
	}()
	return p
}

func (p *partsReader) Read(buffer []byte) (count int, err error) {
	for count == 0 && err == nil && len(buffer) > 0 {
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
		if count, err = p.current.Read(buffer); errors.Is(err, io.EOF) {
			p.closePart()
			err = nil
		}
	}
	return count, err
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
}
