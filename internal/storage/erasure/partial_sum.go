package erasure

import (
	"crypto/subtle"
	"slices"
)

// A cell is a linear combination of any DataCount others. The hosts that have some of those can therefore send their part of
// the sum, which is as large as one cell.

// SumCells returns the partial sum of cells toward the cell of target, when sources are the DataCount fragments that it is
// computed from. cells holds at least one checked cell of stripe, only among sources, and is empty for the others. The result
// has the header of the complete cell, and uses the capacity of destination.
func (c *Code) SumCells(stripe int64, cells [][]byte, sources []int, target int, destination []byte) ([]byte, error) {
	headerSize, payloads := c.GetHeaderSize(), c.getPayloads(cells)
	known := cells[slices.IndexFunc(cells, func(cell []byte) bool { return len(cell) > 0 })]
	zeros := make([]byte, len(known)-headerSize)
	for _, source := range sources {
		if payloads[source] == nil {
			payloads[source] = zeros
		}
	}
	sum := slices.Grow(destination[:0], len(known))[:len(known)]
	c.writeHeader(stripe, target, known[identitySize:headerSize], sum)
	payloads[target] = sum[headerSize:headerSize]
	return sum, c.Reconstruct(payloads, []int{target})
}

// AddSums adds the other results of SumCells to sums[0], and checks that this completes the cell of target.
func (c *Code) AddSums(stripe int64, target int, sums [][]byte) error {
	payload := sums[0][c.GetHeaderSize():]
	for _, sum := range sums[1:] {
		subtle.XORBytes(payload, payload, sum[c.GetHeaderSize():])
	}
	return c.CheckCell(stripe, target, sums[0])
}
