package compression

import (
	"encoding/binary"
	"slices"
)

// The values of RFC 8878, section 3.1.1.
const (
	frameMagic = 0xFD2FB528
	// frameDescriptor announces a single segment whose size follows in four bytes.
	frameDescriptor  = 0b1010_0000
	maxZstdBlockSize = 128 << 10
	blockSizeShift   = 3
	lastBlockFlag    = 1
)

// NewEmptyFrame returns a zstd frame without content.
func NewEmptyFrame() []byte {
	header := append(binary.LittleEndian.AppendUint32(nil, frameMagic), frameDescriptor)
	return append(binary.LittleEndian.AppendUint32(header, 0), lastBlockFlag, 0, 0)
}

// FrameRawBlock returns parts whose concatenation is a zstd frame that holds data, which must not be
// empty. It neither compresses nor copies data, which the library's encoder would.
func FrameRawBlock(data []byte) (parts [][]byte) {
	header := append(binary.LittleEndian.AppendUint32(nil, frameMagic), frameDescriptor)
	header = binary.LittleEndian.AppendUint32(header, uint32(len(data)))
	remainingSize := len(data)
	for part := range slices.Chunk(data, maxZstdBlockSize) {
		fields := len(part) << blockSizeShift
		if remainingSize -= len(part); remainingSize == 0 {
			fields |= lastBlockFlag
		}
		parts = append(parts, append(header, byte(fields), byte(fields>>8), byte(fields>>16)), part)
		header = nil
	}
	return parts
}
