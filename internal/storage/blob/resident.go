package blob

import (
	"bytes"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A resident fragment belongs to small content, and never moves to a disk, so that no access to such content waits for
// a seek. With one block it is a record in a segment, whose data is what its own file would hold: the block, and a
// header with the digest. That header has the fragment's saving in the field of the epoch.

const residentFlags = flagFragment | flagFinal | flagResident

// CreateResidentWriter returns a Writer for a resident fragment. It holds the first block in memory.
func (s *Store) CreateResidentWriter() *Writer {
	return &Writer{mounts: s.mountTable, segments: s.segments, isFinal: true}
}

// appendResidentBlock is AppendStoredBlock for a Writer without a file. The second block creates one.
func (w *Writer) appendResidentBlock(block StoredBlock, end Checkpoint) error {
	if w.rawSize == 0 {
		w.tail, w.blockEnds = bytes.Clone(block.Data), []blockEnd{{checkpoint: end}}
		w.rawSize, w.storedSize = int64(block.RawSize), int64(len(block.Data))
		w.mounts.unsealedBytes.Add(w.storedSize)
		return nil
	}
	file, err := w.mounts.placeUploadFile(w.storedSize + int64(len(block.Data)))
	if err != nil {
		return err
	}
	first, firstEnd := StoredBlock{Data: w.tail, RawSize: int(w.rawSize)}, w.blockEnds[0].checkpoint
	w.mounts.unsealedBytes.Add(-w.storedSize)
	w.file, w.tail, w.blockEnds, w.rawSize, w.storedSize = file, nil, nil, 0, 0
	if err := w.appendFileBlock(first, firstEnd); err != nil {
		return err
	}
	return w.appendFileBlock(block, end)
}

// sealRecord is sealFile for a Writer without a file.
func (w *Writer) sealRecord(key Key, digest core.Fingerprint) (core.Epoch, error) {
	trailer := header{key: Key{Fingerprint: digest}, size: w.rawSize, flags: residentFlags}
	trailer.epoch = core.Epoch(w.fragmentSaving)
	data := trailer.appendTo(slices.Clip(w.tail))
	fragment := SmallBlob{Key: key, Block: StoredBlock{Data: data, RawSize: int(w.rawSize + w.fragmentSaving)}}
	fragment.isFragment = true
	result := w.segments.submitRequest(&putRequest{
		blobs: []SmallBlob{fragment}, size: headerSize + int64(len(data)), result: make(chan PutResult, 1),
	})
	if result.Err == nil {
		w.finishBlob()
	}
	return result.Epoch, result.Err
}

// verifyFragment is verifyRecord for the data of a resident fragment. rawSize includes its saving.
func (h header) verifyFragment(data []byte, blockSize int) (rawSize int64, isIntact bool) {
	size := len(data) - headerSize
	if size <= 0 || size > blockSize {
		return 0, false
	}
	trailer, err := decodeHeader(data[size:])
	digest := trailer.key.Fingerprint
	layout := Layout{Fingerprint: digest, Size: int64(size), BlockSize: int64(blockSize)}
	isIntact = err == nil && checkFragmentID(h.key, digest) == nil && layout.matchesProof(0, data[:size], nil)
	return int64(size) + int64(trailer.epoch), isIntact
}
