package blob

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
)

const (
	headerVersion = 1
	headerMagic   = "DV"
	headerSize    = 72
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// header precedes each record of a segment, and ends the file of a large blob.
type header struct {
	key Key
	// size is the number of stored bytes in a record, and of content bytes in a file.
	size  int64
	epoch core.Epoch
	flags encodingFlags
}

func (h header) appendTo(buffer []byte) []byte { return h.appendVersion(buffer, headerVersion) }

func (h header) appendVersion(buffer []byte, version uint8) []byte {
	start := len(buffer)
	buffer = append(append(buffer, headerMagic...), version, byte(h.flags))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.size))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.epoch))
	buffer = append(append(buffer, h.key.Fingerprint[:]...), h.key.ID[:]...)
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

// verifyRecord reports whether data starts with the stored bytes that h describes. If so, it returns
// the size of their content, which is at most blockSize.
func (h header) verifyRecord(data []byte, blockSize int) (rawSize int64, isIntact bool) {
	if h.size <= 0 || h.size > int64(len(data)) {
		return 0, false
	}
	if data = data[:h.size]; h.flags.has(flagFragment) {
		return h.verifyFragment(data, blockSize)
	}
	var err error
	if h.flags.has(flagCompressed) {
		scratch := buffer.New(blockSize)
		defer scratch.Release()
		if data, err = compression.DecompressBlock(data, scratch.Data); err != nil || int64(len(data)) <= h.size {
			return 0, false
		}
	}
	return int64(len(data)), len(data) <= blockSize && sha256.Sum256(data) == h.key.Fingerprint
}

// describeRecord returns the row of the pending record whose header is at offset in segment.
func (h header) describeRecord(segment uint64, offset, rawSize int64) record {
	row := record{StoredSize: h.size, Encoding: h.flags, Epoch: h.epoch, Pending: true}
	if h.flags.has(flagFragment) {
		row.StoredSize, row.PackedSize = h.size-headerSize, h.size+headerSize
	}
	row.SavedBytes, row.Extent, row.Offset = rawSize-row.StoredSize, segment, offset+headerSize
	return row
}

// decodeHeader returns core.ErrCorrupt unless encoded starts with an intact header.
func decodeHeader(encoded []byte) (header, error) { return decodeVersion(encoded, headerVersion) }

func decodeVersion(encoded []byte, version uint8) (header, error) {
	const checksumOffset = headerSize - crc32.Size
	if len(encoded) < headerSize || string(encoded[:2]) != headerMagic ||
		binary.BigEndian.Uint32(encoded[checksumOffset:]) != crc32.Checksum(encoded[:checksumOffset], castagnoli) {
		return header{}, fmt.Errorf("%w: invalid blob header", core.ErrCorrupt)
	}
	return header{
		size:  int64(binary.BigEndian.Uint64(encoded[4:])),
		epoch: core.Epoch(binary.BigEndian.Uint64(encoded[12:])),
		key:   decodeKey(encoded[20:]),
		flags: encodingFlags(encoded[3]),
	}, checkFormat(encoded[2], version, encodingFlags(encoded[3]))
}

func checkFormat(version, expectedVersion uint8, flags encodingFlags) error {
	if version != expectedVersion || flags > knownFlags {
		return fmt.Errorf("%w: blob has version %d and encoding %d, expected version %d and an encoding up to %d",
			errors.ErrUnsupported, version, flags, expectedVersion, knownFlags)
	}
	return nil
}
