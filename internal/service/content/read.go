package content

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// The blocks that one read fetches and verifies concurrently are its share of readaheadBudget. All but
// one of them are optional memory, so a read gets fewer when that is scarce.
const (
	readaheadBudget   = 48
	minReadaheadDepth = 4
	maxReadaheadDepth = 16
)

// downloader reads verified content from its replicas.
type downloader struct {
	*host
	cache       *blockCache
	bulk        *bulkGate
	readLatency latencyEstimator
	// readaheadCount is the number of open reads of several blocks.
	readaheadCount atomic.Int64
}

// Open returns the verified bytes [offset, offset+length) of content; the result is also an
// io.WriterTo. It returns once the first block is verified, and the read then survives a deletion.
// refresh, which may be nil, supplies current locations when those in content fail. The error is
// core.ErrContentMissing if every replica definitely lacks a block. ctx covers the whole read.
func (d *downloader) Open(
	ctx context.Context, content core.Content, offset, length int64,
	refresh func(context.Context) (core.Content, error),
) (io.ReadCloser, error) {
	if offset < 0 || length < 0 || length > content.Size-offset {
		return nil, fmt.Errorf("%w: offset %d and length %d are outside content of %d bytes",
			core.ErrInvalid, offset, length, content.Size)
	}
	fetcher := d.newFetcher(content, refresh)
	r := &reader{layout: fetcher.layout, offset: offset, end: offset + length}
	if length == 0 {
		return r, nil
	}
	if d.cache.capacity > 0 {
		fetcher.cacher = d.self
	}
	var err error
	firstIndex, endIndex := offset/r.layout.BlockSize, (r.end-1)/r.layout.BlockSize+1
	r.blocks, err = openBlockIterator(ctx, fetcher, fetcher.fetchCachedBlock, firstIndex, endIndex)
	if err != nil {
		return nil, fmt.Errorf("open content %s: %w", content.Fingerprint, err)
	}
	if err := r.fillBuffer(); err != nil {
		r.blocks.close()
		return nil, err
	}
	return r, nil
}

// reader trims blocks to a byte range.
type reader struct {
	layout blob.Layout
	blocks *blockIterator
	// unread holds the bytes that precede offset and are not yet returned.
	unread      []byte
	offset, end int64
	err         error
}

// fillBuffer makes unread nonempty, or returns the error that ends the read.
func (r *reader) fillBuffer() error {
	if len(r.unread) > 0 || r.err != nil {
		return r.err
	}
	if r.offset == r.end {
		return io.EOF
	}
	encoded, err := r.blocks.readBlock()
	if err != nil {
		r.err = fmt.Errorf("read content %s at offset %d: %w", r.layout.Fingerprint, r.offset, err)
		return r.err
	}
	start := r.offset % r.layout.BlockSize
	r.unread = encoded[start:min(r.layout.BlockSize, start+r.end-r.offset)]
	r.offset += int64(len(r.unread))
	return nil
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
	for len(r.unread) > 0 || r.offset < r.end {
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

type blockFetchFunc func(ctx context.Context, index int64) (*buffer, error)

// blockIterator returns consecutive blocks, with readahead.
type blockIterator struct {
	ctx        context.Context
	fetchBlock blockFetchFunc
	downloader *downloader
	// The blocks before nextIndex are returned or in flight.
	nextIndex, endIndex int64
	inFlight            []chan outcome[*buffer]
	current             *buffer
	release             func() // nil for a single block, which needs no pin and no readahead
	// reservation covers depth blocks of blockCost bytes. Cached blocks count too, because the
	// iterator keeps them in memory after their eviction.
	reservation admission.Reservation
	depth       int
	blockCost   int64
}

func openBlockIterator(
	ctx context.Context, f *fetcher, fetchBlock blockFetchFunc, firstIndex, endIndex int64,
) (*blockIterator, error) {
	iterator := &blockIterator{
		ctx: ctx, fetchBlock: fetchBlock, downloader: f.downloader, nextIndex: firstIndex, endIndex: endIndex,
		reservation: admission.NewReservation(ctx), depth: 1, blockCost: getBufferCost(f.layout.GetDataSize(0)),
	}
	if endIndex-firstIndex == 1 {
		return iterator, iterator.reservation.Grow(ctx, iterator.blockCost)
	}
	if err := iterator.reservation.Grow(ctx, iterator.blockCost+streamCost); err != nil {
		return nil, err
	}
	unpin, err := f.pinReplica(ctx)
	if err != nil {
		iterator.reservation.Release()
		return nil, err
	}
	ctx, cancel := f.downloader.group.BindContext(ctx)
	f.downloader.readaheadCount.Add(1)
	iterator.ctx, iterator.release = ctx, func() {
		cancel()
		unpin()
		f.downloader.readaheadCount.Add(-1)
	}
	return iterator, nil
}

// readBlock returns the next encoded block, which is valid until the next call or close.
func (i *blockIterator) readBlock() ([]byte, error) {
	i.current.release()
	i.current = nil
	var fetched outcome[*buffer]
	if i.release == nil {
		fetched.result, fetched.err = i.fetchBlock(i.ctx, i.nextIndex)
	} else {
		i.downloader.bulk.waitForPermit(i.ctx)
		i.startReadahead()
		fetched, i.inFlight = <-i.inFlight[0], i.inFlight[1:]
	}
	if fetched.err != nil {
		return nil, fetched.err
	}
	i.current = fetched.result
	return i.current.data, nil
}

// adjustDepth moves depth toward the read's share, as far as memory and the blocks in flight allow.
func (i *blockIterator) adjustDepth() {
	share := min(max(readaheadBudget/int(i.downloader.readaheadCount.Load()), minReadaheadDepth), maxReadaheadDepth)
	remainingCount := len(i.inFlight) + int(i.endIndex-i.nextIndex)
	target := max(min(share, remainingCount), len(i.inFlight))
	for ; i.depth > target; i.depth-- {
		i.reservation.Shrink(i.blockCost)
	}
	for i.depth < target && i.reservation.TryGrow(i.blockCost) {
		i.depth++
	}
}

func (i *blockIterator) startReadahead() {
	i.adjustDepth()
	for ; len(i.inFlight) < i.depth && i.nextIndex < i.endIndex; i.nextIndex++ {
		index, fetched := i.nextIndex, make(chan outcome[*buffer], 1)
		i.inFlight = append(i.inFlight, fetched)
		go func() {
			block, err := i.fetchBlock(i.ctx, index)
			fetched <- outcome[*buffer]{result: block, err: err}
		}()
	}
}

func (i *blockIterator) close() {
	i.current.release()
	i.reservation.Release()
	if i.release != nil {
		i.release()
	}
}
