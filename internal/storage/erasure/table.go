package erasure

import (
	"encoding/binary"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	offsetSize = 8
	// pageBlockCount is the number of blocks that one read of the table locates.
	pageBlockCount = 1024
)

// Table is the end of a stream: the offset of each block, and then its own.
type Table struct {
	StoredSize int64
	BlockCount int64
	// MaxBlockSize bounds an encoded block, so that a corrupt offset cannot cause a large allocation.
	MaxBlockSize int
}

func (t Table) getOffset() int64 { return t.StoredSize - offsetSize*(t.BlockCount+1) }

// LocateOnlyBlock returns the block of a stream with a BlockCount of 1, which needs no read of the table.
func (t Table) LocateOnlyBlock() Range { return Range{Length: int(t.getOffset())} }

// LocatePage returns the part of the table that LocateBlock needs for block index.
func (t Table) LocatePage(index int64) Range {
	firstIndex := index - index%pageBlockCount
	offsetCount := min(pageBlockCount, t.BlockCount-firstIndex) + 1
	return Range{Offset: t.getOffset() + offsetSize*firstIndex, Length: int(offsetSize * offsetCount)}
}

// LocateBlock returns block index, given the bytes of LocatePage(index), or core.ErrCorrupt.
func (t Table) LocateBlock(index int64, page []byte) (Range, error) {
	offsets := page[offsetSize*(index%pageBlockCount):]
	start, end := binary.BigEndian.Uint64(offsets), binary.BigEndian.Uint64(offsets[offsetSize:])
	if start >= end || end > uint64(t.getOffset()) || end-start > uint64(t.MaxBlockSize) {
		return Range{}, fmt.Errorf("%w: the table puts block %d at offsets %d to %d of a stream of %d bytes",
			core.ErrCorrupt, index, start, end, t.StoredSize)
	}
	return Range{Offset: int64(start), Length: int(end - start)}, nil
}
