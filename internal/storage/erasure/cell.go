package erasure

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A cell's header is its identity, followed by the CRC32C of every payload in its stripe. Those of the
// other cells prove that a rebuilt cell equals the one that was verified against the fingerprint.
const (
	// firstCellVersion is the first byte of a cell of core.StreamFormat1. Each later format adds one.
	firstCellVersion = 1
	identitySize     = 24
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// GetHeaderSize returns the offset of the payload in a cell.
func (l Layout) GetHeaderSize() int { return identitySize + crc32.Size*l.CountBlobs() }

func (l Layout) encodeIdentity(stripe int64, fragment int) []byte {
	identity := []byte{firstCellVersion + byte(l.Format), byte(l.DataCount), byte(l.ParityCount), byte(fragment)}
	identity = binary.BigEndian.AppendUint32(identity, uint32(stripe))
	return append(identity, l.ID[:]...)
}

func (l Layout) writeHeader(stripe int64, fragment int, checksums, cell []byte) {
	copy(cell, l.encodeIdentity(stripe, fragment))
	copy(cell[identitySize:], checksums)
}

// CheckCell returns core.ErrCorrupt unless cell is intact, and belongs to this encoding, stripe and fragment.
func (l Layout) CheckCell(stripe int64, fragment int, cell []byte) error {
	return l.checkHeader(stripe, fragment, cell, crc32.Checksum(cell[min(l.GetHeaderSize(), len(cell)):], castagnoli))
}

// checkHeader is CheckCell for a cell whose payload has the CRC32C payloadChecksum.
func (l Layout) checkHeader(stripe int64, fragment int, cell []byte, payloadChecksum uint32) error {
	var problem string
	switch {
	case len(cell) != l.GetCellSize(stripe):
		problem = fmt.Sprintf("has %d bytes, expected %d", len(cell), l.GetCellSize(stripe))
	case !bytes.HasPrefix(cell, l.encodeIdentity(stripe, fragment)):
		problem = fmt.Sprintf("has the identity %x of another cell", cell[:identitySize])
	case binary.BigEndian.Uint32(cell[identitySize+crc32.Size*fragment:]) != payloadChecksum:
		problem = "does not match its checksum"
	default:
		return nil
	}
	return fmt.Errorf("%w: cell %d of fragment %d of encoding %s %s", core.ErrCorrupt, stripe, fragment, l.ID, problem)
}

// getPayloads returns the payloads of cells, with nil for a nil cell.
func (l Layout) getPayloads(cells [][]byte) [][]byte {
	payloads := make([][]byte, len(cells))
	for fragment, cell := range cells {
		if len(cell) > 0 {
			payloads[fragment] = cell[l.GetHeaderSize():]
		}
	}
	return payloads
}
