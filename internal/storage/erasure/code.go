package erasure

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Code computes cells of one encoding from others. It is safe for concurrent use.
//
// The generator matrix, the library's default one derived from a Vandermonde matrix, is part of the disk format.
type Code struct {
	Layout
	codec reedsolomon.Encoder
}

// NewCode returns the Code of layout.
func NewCode(layout Layout) (*Code, error) {
	if layout.ParityCount < 1 || layout.GetHeaderSize() >= layout.CellSize {
		return nil, fmt.Errorf("%w: RS(%d,%d) needs parity, and a header smaller than CellSize %d",
			core.ErrInvalid, layout.DataCount, layout.ParityCount, layout.CellSize)
	}
	codec, err := reedsolomon.New(layout.DataCount, layout.ParityCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, fmt.Errorf("%w: RS(%d,%d): %w", core.ErrInvalid, layout.DataCount, layout.ParityCount, err)
	}
	return &Code{Layout: layout, codec: codec}, nil
}

// Reconstruct computes parts[fragment] for each of fragments, in its spare capacity if that suffices.
// parts holds the same range of each payload of a stripe, and is empty where that is unknown.
func (c *Code) Reconstruct(parts [][]byte, fragments []int) error {
	isRequired := make([]bool, len(parts))
	for _, fragment := range fragments {
		isRequired[fragment] = true
	}
	return c.codec.ReconstructSome(parts, isRequired)
}

// RebuildCells sets cells[fragment] for each of fragments, in its spare capacity if that suffices. cells holds at
// least DataCount checked cells of stripe, and is empty for the others. Each result matches the checksum that the
// Encoder recorded.
func (c *Code) RebuildCells(stripe int64, cells [][]byte, fragments []int) error {
	headerSize, payloads := c.GetHeaderSize(), c.getPayloads(cells)
	source := cells[slices.IndexFunc(cells, func(cell []byte) bool { return len(cell) > 0 })]
	for _, fragment := range fragments {
		if len(cells[fragment]) == 0 {
			cells[fragment] = slices.Grow(cells[fragment], len(source))[:len(source)]
			c.writeHeader(stripe, fragment, source[identitySize:headerSize], cells[fragment])
			payloads[fragment] = cells[fragment][headerSize:headerSize]
		}
	}
	if err := c.Reconstruct(payloads, fragments); err != nil {
		return err
	}
	for _, fragment := range fragments {
		if err := c.CheckCell(stripe, fragment, cells[fragment]); err != nil {
			return err
		}
	}
	return nil
}
