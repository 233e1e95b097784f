package download

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/fragment"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

const (
	// wholeContentIndex is the block index under which a router tracks the reads of several blocks.
	wholeContentIndex = math.MaxInt32
	// pageRowCount is the number of blocks that one read of the table locates.
	pageRowCount = 256
	// A read of up to maxShortReadCells cells from each fragment is bound by round trips and handshakes.
	maxShortReadCells = 2
)

// codedSource gets the verified blocks of some content from the fragments of one encoding. It is safe for
// concurrent use.
type codedSource struct {
	*fragment.Set
	state *readState
	table erasure.Table
	// isCold means that pinContent has found no other recent reader, so no cache has the blocks.
	isCold bool

	pageLock *semaphore.Weighted
	// page holds the part of the table that was read last, which is at pageOffset of the stream.
	page       []byte
	pageOffset int64
}

// rangeReader fills destination with the bytes of the stream at offset.
type rangeReader func(ctx context.Context, offset int64, destination []byte) error

func newCodedSource(state *readState, content core.Content) *codedSource {
	fragments := state.downloader.fragments.NewSet(content, content.Encoding)
	fragments.IsBackground, fragments.IsSequential = state.isBackground, state.isSequential(fragments.Layout)
	return &codedSource{
		Set:      fragments,
		state:    state,
		pageLock: semaphore.NewWeighted(1),
		table: erasure.Table{
			Format:       content.Encoding.Format,
			StoredSize:   content.Encoding.StoredSize,
			BlockCount:   state.layout.CountBlocks(),
			MaxBlockSize: state.layout.GetDataSize(0),
		},
	}
}

// isSequential reports whether the read needs most of the content, or several cells of each fragment.
func (s *readState) isSequential(layout erasure.Layout) bool {
	return s.blockCount > min(s.layout.CountBlocks()/2, int64(2*layout.DataCount))
}

func (s *codedSource) pinContent(ctx context.Context, firstIndex int64) (blobrpc.Pin, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	calls.Go(func() { s.isCold = !s.routeBlock(ctx, wholeContentIndex).IsHot })
	s.IsSequential = s.state.isSequential(s.Layout)
	if s.state.blockCount <= int64(maxShortReadCells*s.Layout.DataCount) {
		s.LimitStreams()
		if !s.state.downloader.Cache.hasBlock(newBlockKey(s.state.layout, firstIndex)) {
			calls.Go(func() { _, _ = s.readRow(ctx, firstIndex, s.readCachedPage) }) // The first block repeats a failure.
		}
	}
	pinned, err := s.PinFragments(ctx, s.Layout.DataCount)
	pinned.IsCompressed = s.Layout.StoredSize < s.state.layout.Size
	return pinned, err
}

// fetchBlock relies on the hash of the block. Only after a mismatch does it have the hosts verify their
// cells, which identifies the damaged fragment and marks it for repair.
func (s *codedSource) fetchBlock(ctx context.Context, index int64) (*verifiedBlock, error) {
	if block := s.fetchFromCachers(ctx, index); block != nil {
		return block, nil
	}
	block, err := s.readBlock(ctx, index, s.readCachedPage, s.readUnverifiedRange)
	if errors.Is(err, core.ErrCorrupt) {
		return s.readBlock(ctx, index, s.readVerifiedRange, s.readVerifiedRange)
	}
	return block, err
}

func (s *codedSource) readBlock(
	ctx context.Context, index int64, readPage, readData rangeReader,
) (*verifiedBlock, error) {
	row := erasure.Row{Block: s.table.LocateOnlyBlock()}
	if s.table.BlockCount > 1 {
		var err error
		if row, err = s.readRow(ctx, index, readPage); err != nil {
			return nil, err
		}
	}
	// The proof fits in the spare capacity, so that a raw block stays in the size class of its data.
	encoded := buffer.New(min(row.Block.Length, s.state.layout.GetDataSize(index)))
	encoded.Data = encoded.Data[:row.Block.Length]
	if err := readData(ctx, row.Block.Offset, encoded.Data); err != nil {
		return nil, err
	}
	if len(row.Descriptor) > 0 {
		encoded.Data = s.state.layout.AppendProof(encoded.Data, index, row.Descriptor)
	}
	return s.state.downloader.decodeBlock(s.state.layout, index, encoded)
}

// readRow returns the row of block index in the table.
func (s *codedSource) readRow(ctx context.Context, index int64, readTable rangeReader) (erasure.Row, error) {
	location := s.table.LocateRows(index, index+1)
	encoded := make([]byte, location.Length)
	if err := readTable(ctx, location.Offset, encoded); err != nil {
		return erasure.Row{}, err
	}
	return s.table.DecodeRow(index, encoded)
}

// readCachedPage is the rangeReader for a row of the table. In a read of several blocks, it loads the next rows too.
func (s *codedSource) readCachedPage(ctx context.Context, offset int64, destination []byte) error {
	if s.state.blockCount == 0 {
		return s.readUnverifiedRange(ctx, offset, destination)
	}
	if err := s.pageLock.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: %w", core.ErrUnavailable, err)
	}
	defer s.pageLock.Release(1)
	if offset < s.pageOffset || offset+int64(len(destination)) > s.pageOffset+int64(len(s.page)) {
		// The page starts before offset, because the concurrent blocks of a read get here in any order.
		index := s.table.GetRowIndex(offset)
		count := min(s.state.blockCount, pageRowCount)
		location := s.table.LocateRows(index-min(count, MaxReadaheadDepth), index+count)
		page := make([]byte, location.Length)
		if err := s.readUnverifiedRange(ctx, location.Offset, page); err != nil {
			return err
		}
		s.page, s.pageOffset = page, location.Offset
	}
	copy(destination, s.page[offset-s.pageOffset:])
	return nil
}

func (s *codedSource) readUnverifiedRange(ctx context.Context, offset int64, destination []byte) error {
	return s.forEachExtent(offset, destination, func(extent erasure.Extent, part []byte) error {
		if s.state.blockCount > 0 && s.copyFromStripe(ctx, extent, part) {
			return nil
		}
		return s.copyExtent(ctx, extent, s.ReadUnverifiedExtent, part)
	})
}

func (s *codedSource) readVerifiedRange(ctx context.Context, offset int64, destination []byte) error {
	return s.forEachExtent(offset, destination, func(extent erasure.Extent, part []byte) error {
		return s.copyExtent(ctx, extent, s.ReadVerifiedExtent, part)
	})
}

// forEachExtent calls fill concurrently with each extent of a range, and with its part of destination.
func (s *codedSource) forEachExtent(offset int64, destination []byte, fill func(erasure.Extent, []byte) error) error {
	var group errgroup.Group
	for _, extent := range s.Layout.MapRange(erasure.Range{Offset: offset, Length: len(destination)}) {
		part := destination[:extent.Length]
		destination = destination[extent.Length:]
		group.Go(func() error { return fill(extent, part) })
	}
	return group.Wait()
}

// fetchFromCachers returns block index if it is hot and a peer has it, and otherwise nil.
func (s *codedSource) fetchFromCachers(ctx context.Context, index int64) *verifiedBlock {
	if s.isCold || s.IsReadByCalls() {
		return nil
	}
	d := s.state.downloader
	encoded := d.requestCachedBlock(ctx, s.routeBlock(ctx, index).Cachers, s.newBlockRequest(index))
	if encoded == nil {
		return nil
	}
	block, _ := d.decodeBlock(s.state.layout, index, encoded) // after an error, the caller reads the fragments
	return block
}

func (s *codedSource) newBlockRequest(index int64) blockRequest {
	key := blob.Key{Fingerprint: s.Fingerprint}
	return blockRequest{Key: key, Size: s.ContentSize, Index: index, Cacher: s.state.cacher}
}

// routeBlock asks who caches block index. No host sees all reads of a block, so its readers agree on one
// fragment's host to route them.
func (s *codedSource) routeBlock(ctx context.Context, index int64) blockRoute {
	if s.state.cacher == 0 {
		return blockRoute{}
	}
	router := s.Locations[s.chooseRouter(index)].Node
	return s.state.downloader.requestRoute(ctx, router, s.newBlockRequest(index))
}

func (s *codedSource) chooseRouter(index int64) (fragment int) {
	for step := range s.Locations {
		if fragment = (int(index) + step) % len(s.Locations); !s.IsAvoided(fragment) {
			break
		}
	}
	return fragment
}
