package compression

import (
	"bytes"
	"encoding/binary"
)

const (
	// minScreenedSize is the size from which the tests below see enough of a block.
	minScreenedSize = 64 << 10

	// The stride is prime, so that the windows do not follow the period of a file's records.
	screenWindowSize = 256
	screenStride     = 5003
	// A window of random bytes has 162 distinct values, with a standard deviation of 5.
	minRandomValueCount = 136

	// anchorByte is arbitrary. It selects the same positions in all copies of a sequence.
	anchorByte      = 0xA7
	anchorTableSize = 2048
	// maxAnchorGap is exceeded by repeats of a sequence that is too short to have an anchor.
	maxAnchorGap = 4096
)

// appearsRandom reports whether data has neither skewed bytes nor repeats, so that the encoder can be skipped.
func appearsRandom(data []byte) bool {
	return len(data) >= minScreenedSize && !hasSkewedWindow(data) && !hasRepeatedAnchor(data)
}

func hasSkewedWindow(data []byte) bool {
	for offset := 0; offset+screenWindowSize <= len(data); offset += screenStride {
		var isPresent [256]byte
		for _, value := range data[offset:][:screenWindowSize] {
			isPresent[value] = 1
		}
		if bytes.Count(isPresent[:], []byte{1}) < minRandomValueCount {
			return true
		}
	}
	return false
}

// hasRepeatedAnchor reports whether two occurrences of anchorByte are followed by the same eight bytes,
// or are too far apart for random data.
func hasRepeatedAnchor(data []byte) bool {
	var seen [anchorTableSize]uint64
	for {
		start := bytes.IndexByte(data, anchorByte) + 1
		if data = data[start:]; start == 0 || len(data) < 8 {
			return len(data) > maxAnchorGap
		}
		sequence := binary.LittleEndian.Uint64(data)
		if seen[sequence%anchorTableSize] == sequence || start > maxAnchorGap {
			return true
		}
		seen[sequence%anchorTableSize] = sequence
	}
}
