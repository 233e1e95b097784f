package erasure

import (
	"encoding/binary"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const offsetSize = 8

// Table is the end of a stream: a row for each block, and then its own offset. A row is the offset of the block and,
// from core.StreamFormat2 on, its descriptor.
type Table struct {
	Format     core.StreamFormat
	StoredSize int64
	BlockCount int64
	// MaxBlockSize bounds a block without its proof, so that a corrupt offset cannot cause a large allocation.
	MaxBlockSize int
}

// Row describes one block.
type Row struct {
	Block Range
	// Descriptor is empty in core.StreamFormat1, where Block includes the proof.
	Descriptor []byte
}

func (t Table) getRowSize() int64 {
	if t.Format == core.StreamFormat1 {
		return offsetSize
	}
	return offsetSize + blob.DescriptorSize
}

func (t Table) getOffset() int64 { return t.StoredSize - t.getRowSize()*t.BlockCount - offsetSize }

// LocateOnlyBlock returns the block of a stream with a BlockCount of 1, which needs no read of the table.
func (t Table) LocateOnlyBlock() Range { return Range{Length: int(t.getOffset())} }

// LocateRows returns the part of the table that DecodeRow needs for those of the blocks [firstIndex, endIndex) that
// exist.
func (t Table) LocateRows(firstIndex, endIndex int64) Range {
	firstIndex, endIndex = max(firstIndex, 0), min(endIndex, t.BlockCount)
	return Range{
		Offset: t.getOffset() + t.getRowSize()*firstIndex, Length: int(t.getRowSize()*(endIndex-firstIndex) + offsetSize),
	}
}

// GetRowIndex returns the block whose row is at offset of the stream.
func (t Table) GetRowIndex(offset int64) int64 { return (offset - t.getOffset()) / t.getRowSize() }

// DecodeRow returns the row of block index, given the bytes of LocateRows(index, index+1), or core.ErrCorrupt.
func (t Table) DecodeRow(index int64, encoded []byte) (Row, error) {
	maxSize := uint64(t.MaxBlockSize)
	if t.Format == core.StreamFormat1 {
		maxSize += blob.MaxProofSize
	}
	start, end := binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[t.getRowSize():])
	if start >= end || end > uint64(t.getOffset()) || end-start > maxSize {
		return Row{}, fmt.Errorf("%w: the table puts block %d at offsets %d to %d of a stream of %d bytes",
			core.ErrCorrupt, index, start, end, t.StoredSize)
	}
	block := Range{Offset: int64(start), Length: int(end - start)}
	return Row{Block: block, Descriptor: encoded[offsetSize:t.getRowSize()]}, nil
}
