package erasure

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Encoder turns encoded blocks into stripes. It holds one stripe, as stream and as cells, and 8 bytes for
// each block. After an error it must not be used.
type Encoder struct {
	code        *Code // its StoredSize counts the bytes so far
	writeStripe func(cells [][]byte) error
	offsets     []int64
	// pending holds the bytes of the stream that follow the last stripe.
	pending []byte
	cells   [][]byte
}

// NewEncoder returns an Encoder that calls writeStripe with each stripe. It reuses cells once that call has
// succeeded. layout.StoredSize is only an estimate.
func NewEncoder(layout Layout, writeStripe func(cells [][]byte) error) (*Encoder, error) {
	code, err := NewCode(layout)
	if err != nil {
		return nil, err
	}
	code.StoredSize = 0
	return &Encoder{
		code:        code,
		writeStripe: writeStripe,
		offsets:     []int64{0},
		pending:     make([]byte, 0, layout.GetStripeSize(0)),
		cells:       make([][]byte, layout.CountBlobs()),
	}, nil
}

// AppendBlock adds the next encoded block to the stream.
func (e *Encoder) AppendBlock(encoded []byte) error {
	e.offsets = append(e.offsets, e.code.StoredSize+int64(len(encoded)))
	return e.appendBytes(encoded)
}

// Finish writes the table and the last stripe, and returns the final layout.
func (e *Encoder) Finish() (Layout, error) {
	err := e.appendBytes(e.encodeTable())
	if err == nil && len(e.pending) > 0 {
		err = e.flushStripe()
	}
	return e.code.Layout, err
}

func (e *Encoder) encodeTable() []byte {
	table := make([]byte, 0, offsetSize*len(e.offsets))
	for _, offset := range e.offsets {
		table = binary.BigEndian.AppendUint64(table, uint64(offset))
	}
	return table
}

func (e *Encoder) appendBytes(data []byte) error {
	capacity := int(e.code.getStripeCapacity())
	for len(data) > 0 {
		count := min(len(data), capacity-len(e.pending))
		e.pending, data = append(e.pending, data[:count]...), data[count:]
		e.code.StoredSize += int64(count)
		if len(e.pending) == capacity {
			if err := e.flushStripe(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *Encoder) flushStripe() error {
	stripe := e.code.CountStripes() - 1
	cellSize := e.code.GetCellSize(stripe)
	for fragment, cell := range e.cells {
		e.cells[fragment] = slices.Grow(cell[:0], cellSize)[:cellSize]
	}
	payloads, remaining := e.code.getPayloads(e.cells), e.pending
	for _, payload := range payloads[:e.code.DataCount] {
		count := copy(payload, remaining)
		clear(payload[count:])
		remaining = remaining[count:]
	}
	e.pending = e.pending[:0]
	if err := e.code.codec.Encode(payloads); err != nil {
		return err
	}
	var checksums []byte
	for _, payload := range payloads {
		checksums = appendChecksum(checksums, payload)
	}
	for fragment, cell := range e.cells {
		e.code.writeHeader(stripe, fragment, checksums, cell)
	}
	return e.writeStripe(e.cells)
}

// StripeSource returns all cells of stripe, checked by CheckCell. They must stay valid until the next call.
type StripeSource func(stripe int64) (cells [][]byte, err error)

// VerifyStored reads all stripes back after Finish. It checks their parity and the table, and calls
// verifyBlock with each block in order.
func (e *Encoder) VerifyStored(readStripe StripeSource, verifyBlock func(index int64, encoded []byte) error) error {
	stream := &streamReader{code: e.code, readStripe: readStripe, scratch: e.cells[:e.code.ParityCount]}
	block := e.pending
	for index, end := range e.offsets[1:] {
		size := int(end - e.offsets[index])
		block = slices.Grow(block[:0], size)[:size]
		if _, err := io.ReadFull(stream, block); err != nil {
			return err
		}
		if err := verifyBlock(int64(index), block); err != nil {
			return err
		}
	}
	table := make([]byte, offsetSize*len(e.offsets))
	if _, err := io.ReadFull(stream, table); err != nil {
		return err
	}
	if !bytes.Equal(table, e.encodeTable()) {
		return fmt.Errorf("%w: the stored table does not match the blocks", core.ErrCorrupt)
	}
	return nil
}

// streamReader returns the stream from stripes whose parity it has checked. The caller knows where it ends.
type streamReader struct {
	code       *Code
	readStripe StripeSource
	scratch    [][]byte
	nextStripe int64
	unread     [][]byte
}

func (r *streamReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		cells, err := r.readStripe(r.nextStripe)
		if err != nil {
			return 0, err
		}
		payloads := r.code.getPayloads(cells)
		if err := r.code.checkParity(payloads, r.scratch); err != nil {
			return 0, fmt.Errorf("stripe %d: %w", r.nextStripe, err)
		}
		r.unread = payloads[:r.code.DataCount]
		r.nextStripe++
	}
	count := copy(destination, r.unread[0])
	if r.unread[0] = r.unread[0][count:]; len(r.unread[0]) == 0 {
		r.unread = r.unread[1:]
	}
	return count, nil
}
