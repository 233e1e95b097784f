package download

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// The blocks that one read fetches and verifies concurrently are its share of readaheadBudget. All but
// one of them are optional memory, so a read gets fewer when that is scarce.
const (
	readaheadBudget   = 48
	minReadaheadDepth = 4
	MaxReadaheadDepth = 16
	// pacedReadaheadDepth keeps a background read from starting with a burst.
	pacedReadaheadDepth = 2
)

// blockSource supplies the blocks of one content. It is safe for concurrent use.
type blockSource interface {
	getLayout() blob.Layout
	// pinContent keeps the blocks readable, even if the content is deleted. It precedes all calls of
	// fetchBlock, unless only one block is read. The read has the blocks [firstIndex, endIndex).
	pinContent(ctx context.Context, firstIndex, endIndex int64) (blobrpc.Pin, error)
	fetchBlock(ctx context.Context, index int64) (*verifiedBlock, error)
}

// blockForm selects what a blockIterator returns.
type blockForm uint8

const (
	formContent blockForm = iota // buffers that start with the content bytes
	formEncoded
	formEncodedIfCompressed // becomes one of the others, by the first block that is read at the latest
	formBoth                // formContent, with fetchedBlock.compressed
)

// fetchedBlock holds a block in the iterator's form. With formBoth, a compressed block also has its encoded form.
type fetchedBlock struct{ result, compressed *buffer.Buffer }

func (b fetchedBlock) release() {
	b.result.Release()
	b.compressed.Release()
}

// blockIterator returns consecutive blocks, with readahead.
type blockIterator struct {
	ctx        context.Context
	source     blockSource
	form       blockForm
	downloader *Downloader
	// The blocks before nextIndex are returned or in flight.
	nextIndex, endIndex int64
	inFlight            []chan hedge.Outcome[fetchedBlock]
	current             fetchedBlock
	release             func() // nil for a single block, which needs no pin and no readahead
	// reservation covers depth blocks of blockCost bytes. Cached blocks count too, because the
	// iterator keeps them in memory after their eviction.
	reservation     admission.Reservation
	depth, maxDepth int
	blockCost       int64
}

func (d *Downloader) openBlockIterator(
	ctx context.Context, source blockSource, form blockForm, firstIndex, endIndex int64,
) (*blockIterator, error) {
	iterator := &blockIterator{
		ctx: ctx, source: source, form: form, downloader: d, nextIndex: firstIndex, endIndex: endIndex,
		reservation: admission.NewReservation(ctx), depth: 1, maxDepth: MaxReadaheadDepth,
		blockCost: buffer.GetCost(source.getLayout().GetDataSize(0)),
	}
	if form == formBoth {
		iterator.blockCost *= 2
	}
	if endIndex-firstIndex == 1 {
		return iterator, iterator.reservation.Grow(ctx, iterator.blockCost)
	}
	if err := iterator.reservation.Grow(ctx, iterator.blockCost+blobrpc.StreamCost); err != nil {
		return nil, err
	}
	pinned, err := source.pinContent(ctx, firstIndex, endIndex)
	if err != nil {
		iterator.reservation.Release()
		return nil, err
	}
	iterator.resolveForm(pinned.IsCompressed)
	ctx, cancel := d.Group.BindContext(ctx)
	d.readaheadCount.Add(1)
	iterator.ctx, iterator.release = ctx, func() {
		cancel()
		pinned.Release()
		d.readaheadCount.Add(-1)
	}
	return iterator, nil
}

func (i *blockIterator) resolveForm(isCompressed bool) {
	switch {
	case i.form != formEncodedIfCompressed:
	case isCompressed:
		i.form = formEncoded
	default:
		i.form = formContent
	}
}

func (i *blockIterator) fetchBlock(index int64) (fetchedBlock, error) {
	block, err := i.source.fetchBlock(i.ctx, index)
	if err != nil {
		return fetchedBlock{}, err
	}
	if i.form == formBoth && block.decoded != nil {
		return fetchedBlock{result: block.decoded, compressed: block.encoded}, nil
	}
	i.resolveForm(block.decoded != nil)
	return fetchedBlock{result: block.keepForm(i.form == formEncoded)}, nil
}

// readBlock returns the next block, which is valid until the next call or close.
func (i *blockIterator) readBlock() ([]byte, error) {
	i.current.release()
	i.current = fetchedBlock{}
	var fetched hedge.Outcome[fetchedBlock]
	if i.release == nil {
		fetched.Result, fetched.Err = i.fetchBlock(i.nextIndex)
	} else {
		i.downloader.Pacers.Bulk.WaitForPermit(i.ctx)
		i.startReadahead()
		fetched, i.inFlight = <-i.inFlight[0], i.inFlight[1:]
	}
	if fetched.Err != nil {
		return nil, fetched.Err
	}
	i.current = fetched.Result
	return i.current.result.Data, nil
}

// adjustDepth moves depth toward the read's share, as far as memory and the blocks in flight allow.
func (i *blockIterator) adjustDepth() {
	share := min(max(readaheadBudget/int(i.downloader.readaheadCount.Load()), minReadaheadDepth), MaxReadaheadDepth)
	remainingCount := len(i.inFlight) + int(i.endIndex-i.nextIndex)
	target := max(min(share, remainingCount, i.maxDepth), len(i.inFlight))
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
		index, fetched := i.nextIndex, make(chan hedge.Outcome[fetchedBlock], 1)
		i.inFlight = append(i.inFlight, fetched)
		go func() {
			block, err := i.fetchBlock(index)
			fetched <- hedge.Outcome[fetchedBlock]{Result: block, Err: err}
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

// PullEncodedBlocks calls consume with each verified, encoded block of content in order. It bypasses the cache.
// IsBackground means that no client waits.
func (d *Downloader) PullEncodedBlocks(
	ctx context.Context, content core.Content, isBackground bool, consume func(index int64, encoded []byte) error,
) error {
	ctx, cancel := d.Group.BindContext(ctx)
	defer cancel()
	fetcher := d.newFetcher(content, nil, isBackground)
	layout := fetcher.layout
	blocks, err := d.openBlockIterator(ctx, fetcher, formEncoded, 0, layout.CountBlocks())
	if err != nil {
		return err
	}
	defer blocks.close()
	if isBackground {
		blocks.maxDepth = pacedReadaheadDepth
	}
	for index := range layout.CountBlocks() {
		encoded, err := blocks.readBlock()
		if err != nil {
			return err
		}
		if err := consume(index, encoded); err != nil {
			return err
		}
	}
	return nil
}
