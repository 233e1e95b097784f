// Package erasure is the format of erasure-coded content. It does no I/O.
//
// The stream of some content is its blocks, followed by a table that locates them. The stream
// is cut into stripes. A stripe has one cell in each fragment: DataCount cells with consecutive bytes
// of the stream, and ParityCount cells of Reed-Solomon parity. A cell is a header and a payload, and is
// one block of its fragment's blob. The cells of the last stripe shrink to fit, so that the padding is
// under DataCount bytes.
package erasure

import (
	"github.com/wutong-build/dedupvol/internal/core"
)

// Layout is the division of one encoding's stream into cells.
type Layout struct {
	core.Scheme
	ID core.EncodingID
	// StoredSize is the length of the stream.
	StoredSize int64
	// CellSize is the size of a cell, with its header, in all stripes but the last.
	CellSize int
	Format   core.StreamFormat
}

// NewLayout returns the layout of encoding in a blob store with blocks of cellSize bytes.
func NewLayout(encoding *core.Encoding, cellSize int) Layout {
	return Layout{
		Scheme: encoding.Scheme, ID: encoding.ID, StoredSize: encoding.StoredSize, CellSize: cellSize, Format: encoding.Format,
	}
}

// Range is a part of the stream.
type Range struct {
	Offset int64
	Length int
}

// Extent is a part of the payload of one cell.
type Extent struct {
	Stripe   int64
	Fragment int
	Offset   int
	Length   int
}

// getStripeCapacity returns the bytes of the stream in a full stripe.
func (l Layout) getStripeCapacity() int64 {
	return int64(l.DataCount) * int64(l.CellSize-l.GetHeaderSize())
}

// CountStripes returns the number of cells in a fragment.
func (l Layout) CountStripes() int64 { return (l.StoredSize-1)/l.getStripeCapacity() + 1 }

// GetStripeSize returns the bytes of the stream in stripe.
func (l Layout) GetStripeSize(stripe int64) int {
	return int(min(l.getStripeCapacity(), l.StoredSize-stripe*l.getStripeCapacity()))
}

// GetPayloadSize returns the size of each payload in stripe.
func (l Layout) GetPayloadSize(stripe int64) int { return (l.GetStripeSize(stripe)-1)/l.DataCount + 1 }

// GetCellSize returns the size of each cell in stripe.
func (l Layout) GetCellSize(stripe int64) int { return l.GetHeaderSize() + l.GetPayloadSize(stripe) }

// GetFragmentSize returns the size of each fragment.
func (l Layout) GetFragmentSize() int64 {
	lastStripe := l.CountStripes() - 1
	return lastStripe*int64(l.CellSize) + int64(l.GetCellSize(lastStripe))
}

// MapRange returns the extents that hold part, in order.
func (l Layout) MapRange(part Range) (extents []Extent) {
	for part.Length > 0 {
		stripe, offset := part.Offset/l.getStripeCapacity(), int(part.Offset%l.getStripeCapacity())
		payloadSize := l.GetPayloadSize(stripe)
		extent := Extent{Stripe: stripe, Fragment: offset / payloadSize, Offset: offset % payloadSize}
		extent.Length = min(part.Length, payloadSize-extent.Offset)
		extents = append(extents, extent)
		part = Range{Offset: part.Offset + int64(extent.Length), Length: part.Length - extent.Length}
	}
	return extents
}
