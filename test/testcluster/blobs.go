package testcluster

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
)

// These describe the records of extents and segments, as docs/internals/blob-store.md does.
const (
	recordAlignment   = 4096
	recordHeaderSize  = 72
	recordMagic       = "DV\x02"
	residentMagic     = "DV\x01\x0e"
	sizeOffset        = 4
	fingerprintOffset = 20
)

// Blob is the range of a file that holds a fragment, or a replica of large content.
type Blob struct {
	Path string
	// Offset is zero for a blob that has its own file.
	Offset, Size int64
}

func (b Blob) readAt(buffer []byte) error {
	file, err := os.Open(b.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, b.Offset)
	return err
}

// Exists reports whether the blob is neither removed nor erased.
func (b Blob) Exists() bool {
	start := Blob{Path: b.Path, Offset: max(b.Offset-recordHeaderSize, 0)}
	first := make([]byte, 1)
	return start.readAt(first) == nil && (b.Offset == 0 || first[0] != 0)
}

// ListLargeBlobs returns the node's fragments of content, and its replicas if it is large. They need not be intact.
// It does not ask the node, but searches in the direction in which blobs move, and so misses none.
func (n *Node) ListLargeBlobs(content []byte) (blobs []Blob) {
	fingerprint := sha256.Sum256(content)
	for _, directory := range append([]string{filepath.Join(n.DataDirectory, "blobs")}, n.DiskDirectories...) {
		files, _ := filepath.Glob(filepath.Join(directory, "files-*", HashContent(content).String()+"-*"))
		for _, path := range files {
			if info, err := os.Stat(path); err == nil {
				blobs = append(blobs, Blob{Path: path, Size: info.Size()})
			}
		}
		extents, _ := filepath.Glob(filepath.Join(directory, "extents", "*"))
		for _, path := range extents {
			blobs = append(blobs, findRecords(path, fingerprint[:])...)
		}
	}
	segments, _ := filepath.Glob(filepath.Join(n.DataDirectory, "blobs", "segments", "*"))
	for _, path := range segments {
		blobs = append(blobs, findResidentFragments(path, fingerprint[:])...)
	}
	return blobs
}

func findResidentFragments(segmentPath string, fingerprint []byte) (blobs []Blob) {
	data, _ := os.ReadFile(segmentPath) // empty for a removed file
	prefix := []byte(residentMagic)
	for _, rest, isFound := bytes.Cut(data, prefix); isFound; _, rest, isFound = bytes.Cut(rest, prefix) {
		offset := len(data) - len(rest) - len(prefix)
		header := data[offset:]
		if len(header) >= recordHeaderSize && bytes.HasPrefix(header[fingerprintOffset:], fingerprint) {
			size := int64(binary.BigEndian.Uint64(header[sizeOffset:]))
			blobs = append(blobs, Blob{Path: segmentPath, Offset: int64(offset + recordHeaderSize), Size: size})
		}
	}
	return blobs
}

func findRecords(extentPath string, fingerprint []byte) (blobs []Blob) {
	file, err := os.Open(extentPath)
	if err != nil {
		return nil // The extent was removed.
	}
	defer file.Close()
	header := make([]byte, recordHeaderSize)
	for offset := int64(0); ; offset += recordAlignment {
		if _, err := file.ReadAt(header, offset); err != nil {
			return blobs
		}
		if !bytes.HasPrefix(header, []byte(recordMagic)) {
			continue
		}
		size := int64(binary.BigEndian.Uint64(header[sizeOffset:]))
		if bytes.HasPrefix(header[fingerprintOffset:], fingerprint) {
			blobs = append(blobs, Blob{Path: extentPath, Offset: offset + recordHeaderSize, Size: size})
		}
		offset += size / recordAlignment * recordAlignment
	}
}
