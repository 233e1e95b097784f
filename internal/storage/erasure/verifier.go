package erasure

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// stripeVerifier reads the stream back from finished cells, in the way that a reader of the fragments would.
type stripeVerifier struct {
	code *Code
	sink Sink
	// scratch has a chunk for each parity fragment.
	scratch [][]byte
	// checksums has the CRC32C of each payload of the next stripe so far, computed apart from those for the headers.
	checksums []uint32
	// partial holds the bytes of block nextIndex so far, if it spans cells.
	partial   []byte
	nextIndex int
	// tableChecksum is the CRC32C of the bytes after the last block.
	tableChecksum uint32
}

// addToChecksums takes the next range of each payload.
func (v *stripeVerifier) addToChecksums(chunks [][]byte) {
	for fragment, chunk := range chunks {
		v.checksums[fragment] = crc32.Update(v.checksums[fragment], castagnoli, chunk)
	}
}

// verifyStripe checks the headers of the next stripe, and verifies the blocks that end in it. offsets has the start of each
// block so far, and the end of the last.
func (v *stripeVerifier) verifyStripe(stripe int64, cells [][]byte, offsets []int64) error {
	for fragment, cell := range cells {
		if err := v.code.checkHeader(stripe, fragment, cell, v.checksums[fragment]); err != nil {
			return err
		}
	}
	clear(v.checksums)
	payloads := v.code.getPayloads(cells)
	whole := Range{Offset: stripe * v.code.getStripeCapacity(), Length: v.code.GetStripeSize(stripe)}
	for _, extent := range v.code.MapRange(whole) {
		if err := v.verifyBytes(payloads[extent.Fragment][extent.Offset:][:extent.Length], offsets); err != nil {
			return err
		}
	}
	return nil
}

// checkParity takes one range of each payload, and decodes the first ParityCount from the others. If those match, any
// DataCount of chunks yield the same data.
func (v *stripeVerifier) checkParity(chunks [][]byte) error {
	for len(v.scratch) < v.code.ParityCount {
		v.scratch = append(v.scratch, v.sink.Allocate(parityChunkSize))
	}
	decoded := slices.Clone(chunks)
	for fragment, chunk := range v.scratch {
		decoded[fragment] = chunk[:0]
	}
	if err := v.code.codec.Reconstruct(decoded); err != nil {
		return err
	}
	if !slices.EqualFunc(decoded[:len(v.scratch)], chunks[:len(v.scratch)], bytes.Equal) {
		return fmt.Errorf("%w: the parity does not match the data", core.ErrCorrupt)
	}
	return nil
}

// verifyBytes takes the next bytes of the stream.
func (v *stripeVerifier) verifyBytes(data []byte, offsets []int64) error {
	for len(data) > 0 && v.nextIndex+1 < len(offsets) {
		blockSize := int(offsets[v.nextIndex+1] - offsets[v.nextIndex])
		count := min(len(data), blockSize-len(v.partial))
		block := data[:count]
		if data = data[count:]; count < blockSize {
			if cap(v.partial) < blockSize {
				v.partial = v.sink.Allocate(max(blockSize, min(2*cap(v.partial), v.code.CellSize)))[:0]
			}
			v.partial = append(v.partial, block...)
			block = v.partial
		}
		if len(block) < blockSize {
			break
		}
		if err := v.sink.VerifyBlock(int64(v.nextIndex), block); err != nil {
			return err
		}
		v.partial = v.partial[:0]
		v.nextIndex++
	}
	v.tableChecksum = crc32.Update(v.tableChecksum, castagnoli, data)
	return nil
}

// checkTable follows the last stripe.
func (v *stripeVerifier) checkTable(expectedChecksum uint32) error {
	if v.tableChecksum != expectedChecksum {
		return fmt.Errorf("%w: the table in the cells does not match the blocks", core.ErrCorrupt)
	}
	return nil
}
