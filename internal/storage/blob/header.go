package blob

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	headerVersion = 1
	// encodingRaw stores the content bytes unchanged.
	encodingRaw = 0

	headerMagic = "DV"
	headerSize  = 72
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// header precedes each record of a segment, and ends the file of a large blob.
type header struct {
	key   Key
	size  int64
	epoch core.Epoch
}

func (h header) appendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(append(buffer, headerMagic...), headerVersion, encodingRaw)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.size))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.epoch))
	buffer = append(append(buffer, h.key.Fingerprint[:]...), h.key.ID[:]...)
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

// matchesData reports whether data starts with the content that h describes.
func (h header) matchesData(data []byte) bool {
	return h.size > 0 && h.size <= int64(len(data)) && sha256.Sum256(data[:h.size]) == h.key.Fingerprint
}

// decodeHeader returns core.ErrCorrupt unless encoded starts with an intact header.
func decodeHeader(encoded []byte) (header, error) {
	const checksumOffset = headerSize - crc32.Size
	if len(encoded) < headerSize || string(encoded[:2]) != headerMagic ||
		binary.BigEndian.Uint32(encoded[checksumOffset:]) != crc32.Checksum(encoded[:checksumOffset], castagnoli) {
		return header{}, fmt.Errorf("%w: invalid blob header", core.ErrCorrupt)
	}
	return header{
		size:  int64(binary.BigEndian.Uint64(encoded[4:])),
		epoch: core.Epoch(binary.BigEndian.Uint64(encoded[12:])),
		key:   decodeKey(encoded[20:]),
	}, checkFormat(encoded[2], encoded[3])
}

func checkFormat(version, encoding uint8) error {
	if version != headerVersion || encoding != encodingRaw {
		return fmt.Errorf("blob format version %d with encoding %d is not supported: expected version %d with encoding %d",
			version, encoding, headerVersion, encodingRaw)
	}
	return nil
}
