// Package download reads content from replicas, fragments and caches. It returns only verified blocks.
package download

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/fragment"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// Downloader reads verified content from its replicas or fragments.
type Downloader struct {
	*blobrpc.Host
	Cache         *Cache
	fragments     *fragment.Client
	reconstructor *reconstructor
	relays        *relayTable
	rangeCounts   *blobrpc.RepeatCounter[blockKey]
	readLatency   hedge.AdaptiveDelay
	// readaheadCount is the number of open reads of several blocks.
	readaheadCount atomic.Int64
	// decodeSlots bounds the blocks that occupy a second buffer, which no reservation covers.
	decodeSlots chan struct{}
	// hasLargeCall is set while a call reads content above the limit of blobrpc.MaxCallFraction.
	hasLargeCall atomic.Bool
}

// New returns a downloader with a cache of cacheBytes, and registers the handlers that serve blocks.
func New(local *blobrpc.Host, fragments *fragment.Client, cacheBytes int64) *Downloader {
	d := &Downloader{
		Host: local, fragments: fragments, Cache: newBlockCache(cacheBytes), reconstructor: newReconstructor(),
		decodeSlots: make(chan struct{}, runtime.GOMAXPROCS(0)), rangeCounts: blobrpc.NewRepeatCounter[blockKey](),
	}
	d.relays = newRelayTable(d)
	(&blockServer{Downloader: d, redirector: newRedirector()}).registerHandlers()
	d.Group.Go(func() { d.Cache.runExpiry(d.Group.Context()) })
	return d
}

// Open returns the verified bytes [offset, offset+length) of content; the result is also an
// io.WriterTo. It returns once the first block is verified, and the read then survives a deletion.
// refresh, which may be nil, supplies current locations when those in content fail. The error is
// core.ErrContentMissing if a block is definitely lost. ctx covers the whole read.
func (d *Downloader) Open(
	ctx context.Context, content core.Content, offset, length int64,
	refresh func(context.Context) (core.Content, error),
) (io.ReadCloser, error) {
	if offset < 0 || length < 0 || length > content.Size-offset {
		return nil, fmt.Errorf("%w: offset %d and length %d are outside content of %d bytes",
			core.ErrInvalid, offset, length, content.Size)
	}
	source := d.newReadSource(content, refresh)
	if d.isShortRange(content, length) {
		return source.openShortRange(ctx, offset, length)
	}
	return d.openReader(ctx, source, formContent, offset, length)
}

// OpenFrames is Open for the whole content and a caller that accepts zstd. The result is a FrameReader.
func (d *Downloader) OpenFrames(
	ctx context.Context, content core.Content, refresh func(context.Context) (core.Content, error),
) (io.ReadCloser, error) {
	return d.openReader(ctx, d.newReadSource(content, refresh), formEncodedIfCompressed, 0, content.Size)
}

// OpenSource is Open for the whole content and a caller that stores it again. The result is a SourceReader.
func (d *Downloader) OpenSource(
	ctx context.Context, content core.Content, refresh func(context.Context) (core.Content, error),
) (io.ReadCloser, error) {
	return d.openReader(ctx, d.newReadSource(content, refresh), formBoth, 0, content.Size)
}

// SourceReader yields content bytes, and no read spans two blocks.
type SourceReader interface {
	// CopyFrames returns the zstd frames of the block that was read last, or nil if it is stored raw or
	// the reader is not from OpenSource.
	CopyFrames() *buffer.Buffer
}

// FrameReader yields a zstd frame for each block if the content is stored compressed, and otherwise the
// content bytes. Every frame was decoded and verified.
type FrameReader interface {
	// DescribeFrames reports whether the reader yields frames, and their total size or core.UnknownSize.
	// It must precede the first read.
	DescribeFrames() (size int64, isFramed bool)
}

// newReadSource returns the source of a client's read.
func (d *Downloader) newReadSource(
	content core.Content, refresh func(context.Context) (core.Content, error),
) *relayedSource {
	if d.IsSmall(content.Size) {
		d.Pacers.Congestion.RecordRequest()
	}
	fetcher := d.newFetcher(content, refresh, false)
	if d.Cache.Capacity > 0 {
		fetcher.cacher = d.Self
	}
	return &relayedSource{fetcher: fetcher}
}

func (d *Downloader) openReader(
	ctx context.Context, source blockSource, form blockForm, offset, length int64,
) (_ io.ReadCloser, err error) {
	r := &reader{layout: source.getLayout(), offset: offset, end: offset + length}
	if length == 0 {
		return r, nil
	}
	firstIndex, endIndex := offset/r.layout.BlockSize, (r.end-1)/r.layout.BlockSize+1
	r.blocks, err = d.openBlockIterator(ctx, source, form, firstIndex, endIndex)
	if err != nil {
		return nil, fmt.Errorf("open content %s: %w", r.layout.Fingerprint, err)
	}
	if err := r.fillBuffer(); err != nil {
		r.blocks.close()
		return nil, err
	}
	return r, nil
}

// reader trims blocks to a byte range, or turns them into frames.
type reader struct {
	layout blob.Layout
	blocks *blockIterator
	// unread and then queued hold the output for the bytes before offset that is not yet returned.
	unread      []byte
	queued      [][]byte
	offset, end int64
	err         error
}

// fillBuffer makes unread nonempty, or returns the error that ends the read.
func (r *reader) fillBuffer() error {
	if len(r.unread) > 0 || r.err != nil {
		return r.err
	}
	if len(r.queued) > 0 {
		r.unread, r.queued = r.queued[0], r.queued[1:]
		return nil
	}
	if r.offset == r.end {
		return io.EOF
	}
	block, err := r.blocks.readBlock()
	if err != nil {
		r.err = fmt.Errorf("read content %s at offset %d: %w", r.layout.Fingerprint, r.offset, err)
		return r.err
	}
	index, start := r.offset/r.layout.BlockSize, r.offset%r.layout.BlockSize
	end := min(r.layout.BlockSize, start+r.end-r.offset)
	r.offset += end - start
	if r.blocks.form != formEncoded {
		r.unread = block[start:end]
		return nil
	}
	stored, _ := r.layout.SplitBlock(index, block)
	if r.unread = stored.Data; !stored.IsCompressed() {
		parts := compression.FrameRawBlock(stored.Data)
		r.unread, r.queued = parts[0], parts[1:]
	}
	return nil
}

// DescribeFrames implements FrameReader.
func (r *reader) DescribeFrames() (size int64, isFramed bool) {
	isFramed = r.blocks != nil && r.blocks.form == formEncoded
	if r.layout.CountBlocks() > 1 {
		return core.UnknownSize, isFramed
	}
	return int64(len(r.unread)), isFramed
}

// CopyFrames implements SourceReader.
func (r *reader) CopyFrames() *buffer.Buffer {
	encoded := r.blocks.current.compressed
	if encoded == nil {
		return nil
	}
	stored, _ := r.layout.SplitBlock((r.offset-1)/r.layout.BlockSize, encoded.Data)
	return buffer.Copy(&buffer.Buffer{Data: stored.Data})
}

func (r *reader) Read(destination []byte) (int, error) {
	if err := r.fillBuffer(); err != nil {
		return 0, err
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *reader) WriteTo(destination io.Writer) (total int64, err error) {
	for len(r.unread) > 0 || len(r.queued) > 0 || r.offset < r.end {
		if err := r.fillBuffer(); err != nil {
			return total, err
		}
		count, err := destination.Write(r.unread)
		r.unread, total = r.unread[count:], total+int64(count)
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

func (r *reader) Close() error {
	if r.blocks != nil {
		r.blocks.close()
	}
	r.blocks, r.err = nil, fs.ErrClosed
	return nil
}
