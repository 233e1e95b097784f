package blob

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/wutong-build/dedupvol/internal/core"
)

// The file of a large blob holds its stored blocks back to back, and then a trailer: the checkpoint
// table, the offset table if any block is compressed, and the header. Each table has an entry for the
// end of every block but the last. A record in an extent on a disk has the same bytes.

const offsetEntrySize = 8

// blockEnd is the state of a Writer after one block.
type blockEnd struct {
	checkpoint   Checkpoint
	storedOffset int64
}

// encodeTrailer returns the trailer for the blocks of layout. The header has no blob ID or epoch,
// because several blobs may be links to one file.
func encodeTrailer(layout Layout, flags encodingFlags, ends []blockEnd) []byte {
	ends = ends[:len(ends)-1]
	trailer := make([]byte, 0, len(ends)*(entrySize+offsetEntrySize)+headerSize)
	for index, end := range ends {
		entry := layout.encodeEntry(int64(index), end.checkpoint)
		trailer = append(trailer, entry[:]...)
	}
	if flags.has(flagCompressed) {
		for _, end := range ends {
			trailer = binary.BigEndian.AppendUint64(trailer, uint64(end.storedOffset))
		}
	}
	return header{key: Key{Fingerprint: layout.Fingerprint}, size: layout.Size, flags: flags}.appendTo(trailer)
}

// getTableSize returns the size of the tables of a blob with rawSize content bytes.
func (c *Config) getTableSize(rawSize int64, flags encodingFlags) int64 {
	entryCount := (rawSize - 1) / int64(c.BlockSize)
	if flags.has(flagCompressed) {
		return entryCount * (entrySize + offsetEntrySize)
	}
	return entryCount * entrySize
}

// getTableEnd returns the position in the file of row at which its blocks and tables end.
func (c *Config) getTableEnd(row record) int64 {
	return row.Offset + row.StoredSize + c.getTableSize(row.getRawSize(), row.Encoding)
}

// getFileSize returns the size of a large blob's blocks and trailer.
func (c *Config) getFileSize(row record) int64 { return c.getTableEnd(row) - row.Offset + headerSize }

func readHeader(file io.ReaderAt, offset int64) (header, error) {
	encoded := make([]byte, headerSize)
	if _, err := file.ReadAt(encoded, offset); err != nil {
		return header{}, err
	}
	return decodeHeader(encoded)
}

// readTrailer derives the sizes and encoding of the large blob key from its file. If the header is
// damaged, the row is corrupt and describes raw blocks, some of which may still pass verification.
func (c *Config) readTrailer(key Key, file io.ReaderAt, fileSize int64) (record, error) {
	headerOffset := max(fileSize-headerSize, 1)
	h, err := readHeader(file, headerOffset)
	if err != nil && !isDamage(err) && !IsLost(err) && !errors.Is(err, errors.ErrUnsupported) {
		return record{}, err
	}
	row := record{StoredSize: headerOffset - c.getTableSize(h.size, h.flags), Encoding: h.flags}
	row.SavedBytes = h.size - row.StoredSize
	matchesKey := h.key == Key{Fingerprint: key.Fingerprint} || h.flags.has(flagFragment)
	matchesSize := row.StoredSize > 0 && row.SavedBytes >= 0 && (row.SavedBytes > 0) == h.flags.has(flagCompressed)
	if err == nil && matchesKey && matchesSize {
		return row, nil
	}
	entryCount := (headerOffset - 1) / int64(c.BlockSize+entrySize)
	return record{StoredSize: headerOffset - entryCount*entrySize, Corrupt: true}, nil
}

// locateBlock returns the position and size of stored block index, relative to the first block. The
// offset table needs no checksum, because a block that is read from a wrong range fails verification.
func (r *Reader) locateBlock(index int64) (offset int64, size int, err error) {
	rawSize := r.layout.GetDataSize(index)
	if !r.row.Encoding.has(flagCompressed) {
		return index * r.layout.BlockSize, rawSize, nil
	}
	start, err := r.readBlockOffset(index)
	if err != nil {
		return 0, 0, err
	}
	end, err := r.readBlockOffset(index + 1)
	if err != nil {
		return 0, 0, err
	}
	if start < 0 || end <= start || end > r.row.StoredSize || end-start > int64(rawSize) {
		cause := fmt.Errorf("%w: block %d of blob %s has the range [%d, %d)", core.ErrCorrupt, index, r.key, start, end)
		return 0, 0, r.markCorrupt(cause)
	}
	return start, int(end - start), nil
}

// readBlockOffset returns the stored size of the blocks before index, in a blob with an offset table.
func (r *Reader) readBlockOffset(index int64) (int64, error) {
	blockCount := r.layout.CountBlocks()
	switch index {
	case 0:
		return 0, nil
	case blockCount:
		return r.row.StoredSize, nil
	}
	var entry [offsetEntrySize]byte
	tableOffset := r.row.Offset + r.row.StoredSize + (blockCount-1)*entrySize
	_, err := r.file.ReadAt(entry[:], tableOffset+(index-1)*offsetEntrySize)
	return int64(binary.BigEndian.Uint64(entry[:])), err
}
