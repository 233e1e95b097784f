package volume

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

const (
	// A window is the consecutive small files that GetAll fetches at once. It has maxWindowSize bytes of content if
	// the node has memory to spare, and otherwise at most one file above minWindowSize.
	minWindowSize = 128 << 10
	maxWindowSize = 2 << 20
	// windowMemoryFactor covers a content in a peer's response, in its stored form, and decoded.
	windowMemoryFactor = 3
	// maxConcurrentReads bounds the files of a window that are read singly, because they are coded or a host has
	// failed.
	maxConcurrentReads = 16
)

// batchRead is one path of GetAll.
type batchRead struct {
	ReadOutcome
	position int
	// needsContent holds until the outcome is complete.
	needsContent bool
}

// GetAll yields the index and the outcome of each path, in order. It resolves all paths first.
func (v *Volume) GetAll(ctx context.Context, request GetAllRequest) iter.Seq2[int, ReadOutcome] {
	return v.yieldReads(ctx, &request, func() []*batchRead { return v.resolveReads(ctx, &request) })
}

func (v *Volume) yieldReads(
	ctx context.Context, request *GetAllRequest, listReads func() []*batchRead,
) iter.Seq2[int, ReadOutcome] {
	return func(yield func(int, ReadOutcome) bool) {
		memory, windowSize := admission.NewReservation(ctx), int64(minWindowSize)
		defer memory.Release()
		if memory.TryGrow(windowMemoryFactor * maxWindowSize) {
			windowSize = maxWindowSize
		}

		for window := range batching.SplitBySize(listReads(), windowSize, v.getBufferedSize) {
			if !v.yieldWindow(ctx, request, window, windowSize == maxWindowSize, yield) {
				return
			}
		}
	}
}

func (v *Volume) resolveReads(ctx context.Context, request *GetAllRequest) []*batchRead {
	reads := make([]*batchRead, len(request.Paths))
	for position, outcome := range v.StatAll(ctx, request.Paths) {
		read := &batchRead{ReadOutcome: ReadOutcome{File: outcome.File, Err: outcome.Err}, position: position}
		read.Err = cmp.Or(read.Err, refuseTree(&read.File))
		isSkipped := read.Err != nil || request.IsSkipped != nil && request.IsSkipped(position, read.File)
		read.needsContent, reads[position] = !isSkipped && read.File.Size > 0, read
	}
	return reads
}

// getBufferedSize returns zero unless read needs a small content.
func (v *Volume) getBufferedSize(read *batchRead) int64 {
	if read.needsContent && v.config.Content.IsSmall(read.File.Size) {
		return read.File.Size
	}
	return 0
}

// yieldWindow returns false if yield has. isReserved means that the caller has reserved the memory of the window.
func (v *Volume) yieldWindow(
	ctx context.Context, request *GetAllRequest, window []*batchRead, isReserved bool,
	yield func(int, ReadOutcome) bool,
) bool {
	var small []*batchRead
	var smallSize int64
	for _, read := range window {
		if size := v.getBufferedSize(read); size > 0 {
			small, smallSize = append(small, read), smallSize+size
		}
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	var memoryErr error
	if !isReserved {
		memoryErr = memory.Grow(ctx, windowMemoryFactor*smallSize)
	}
	if memoryErr == nil {
		v.fetchSmallFiles(ctx, small, request.AcceptsZstd)
	}
	for _, read := range window {
		if read.needsContent && memoryErr != nil {
			read.Err, read.needsContent = memoryErr, false
		}
		if !v.yieldRead(ctx, read, yield) {
			return false
		}
		read.Data = nil
	}
	return true
}

// fetchSmallFiles completes reads, except those whose content is gone.
func (v *Volume) fetchSmallFiles(ctx context.Context, reads []*batchRead, acceptsZstd bool) {
	reads = v.readSmallContents(ctx, reads, batching.Map(reads, func(read *batchRead) core.Content {
		return v.getHintedContent(&read.File)
	}), acceptsZstd)
	fingerprints := batching.Map(reads, func(read *batchRead) core.Fingerprint { return read.File.Fingerprint })
	contents := make([]core.Content, len(reads))
	for position, found := range v.findEntries(ctx, fingerprints) {
		contents[position] = found.Entry.ToContent(fingerprints[position])
		if found.Err != nil && !errors.Is(found.Err, core.ErrContentMissing) {
			reads[position].Err, reads[position].needsContent = found.Err, false
		}
	}
	remaining := v.readSmallContents(ctx, reads, contents, acceptsZstd)
	batching.ProcessAll(remaining, maxConcurrentReads, func(read *batchRead) {
		body, err := v.openContent(ctx, read.File.Fingerprint, Range{Length: read.File.Size})
		if err == nil {
			defer body.Close()
			err = read.bufferBody(body)
		}
		read.Err, read.needsContent = err, errors.Is(err, core.ErrContentMissing)
	})
}

// readSmallContents makes one attempt for the content of each of reads, and returns the reads that still need theirs.
func (v *Volume) readSmallContents(
	ctx context.Context, reads []*batchRead, contents []core.Content, acceptsZstd bool,
) (remaining []*batchRead) {
	for position, block := range v.config.Content.ReadSmall(ctx, contents) {
		switch read := reads[position]; {
		case block.Data == nil && read.needsContent:
			remaining = append(remaining, read)
		case acceptsZstd && block.Frames != nil:
			read.Data, read.IsZstd, read.needsContent = block.Frames, true, false
		default:
			read.Data, read.needsContent = block.Data, false
		}
	}
	return remaining
}

func (r *batchRead) bufferBody(body io.Reader) error {
	data := make([]byte, r.File.Size)
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	}
	r.Data = data
	return nil
}

// yieldRead opens a large file. It resolves the path again if the content has gone since.
func (v *Volume) yieldRead(ctx context.Context, read *batchRead, yield func(int, ReadOutcome) bool) bool {
	if !read.needsContent {
		return yield(read.position, read.ReadOutcome)
	}
	var body io.ReadCloser
	if read.Err == nil {
		body, read.Err = v.openContent(ctx, read.File.Fingerprint, Range{Length: read.File.Size})
	}
	if errors.Is(read.Err, core.ErrContentMissing) && read.File.Path != "" { // A member of a tree has no path.
		read.File, body, read.Err = v.Get(ctx, read.File.Path, nil)
	}
	if read.Err == nil {
		defer body.Close()
		if v.config.Content.IsSmall(read.File.Size) {
			read.Err = read.bufferBody(body)
		} else {
			read.Body = body
		}
	}
	return yield(read.position, read.ReadOutcome)
}
