package blob

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// An extent on a disk holds records that start at multiples of diskBlockSize. A record is a header, the bytes that the
// blob's own file would have, and zeros. A closed extent ends with an extentIndex and a footer, and then one zero for
// each later erasure.

const (
	// recordHeaderVersion distinguishes the header of a record from that in its trailer.
	recordHeaderVersion = 2

	// The footer has the size of the index, a CRC32C of the extent's number and the index, and footerMagic.
	footerMagic = "DVINDEX1"
	footerSize  = 8 + crc32.Size + len(footerMagic)
	// maxFooterDistance exceeds the number of records in an extent, and so that of its erasures.
	maxFooterDistance = 512 << 10
	// These bound what damaged bytes can claim.
	maxIndexSize   = 64 << 20
	maxContentSize = 1 << 50
)

// encodeRecordHeader stores the content size in the field of the epoch, which adoption cannot trust.
func encodeRecordHeader(b storedBlob) []byte {
	h := header{key: b.key, size: b.StoredSize, epoch: core.Epoch(b.getRawSize()), flags: b.Encoding}
	return h.appendVersion(nil, recordHeaderVersion)
}

// readRecord describes the record at offset, or returns zero if no intact header is there. isComplete means that
// its trailer ends with a header too.
func (x *extentSet) readRecord(file vfs.File, extent uint64, offset int64) (b storedBlob, isComplete bool, err error) {
	config, encoded := x.mount.config, make([]byte, headerSize)
	if _, err := file.ReadAt(encoded, offset); err != nil {
		return b, false, ignoreDamage(err)
	}
	h, err := decodeVersion(encoded, recordHeaderVersion)
	rawSize := int64(h.epoch)
	if err != nil || h.size <= 0 || rawSize < h.size || rawSize > maxContentSize {
		return b, false, nil //nolint:nilerr // The bytes are no record.
	}
	b.key = h.key
	b.record = record{StoredSize: h.size, SavedBytes: rawSize - h.size, Encoding: h.flags | flagFinal}
	b.Disk, b.Extent, b.Offset = x.mount.id, extent, offset+headerSize
	b.PackedSize = config.getPackedSize(b.record)
	trailer, err := readHeader(file, config.getTableEnd(b.record))
	return b, err == nil && trailer.size == rawSize, ignoreDamage(err)
}

// ignoreDamage returns nil if err means only that some bytes are absent or invalid.
func ignoreDamage(err error) error {
	if isDamage(err) || errors.Is(err, core.ErrCorrupt) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// computeIndexChecksum covers the extent's random number, so that no client's bytes can pass for an index.
func computeIndexChecksum(extent uint64, encoded []byte) uint32 {
	return crc32.Update(crc32.Checksum(binary.BigEndian.AppendUint64(nil, extent), castagnoli), castagnoli, encoded)
}

func encodeIndex(extent uint64, members []storedBlob) []byte {
	var index extentIndex
	for _, member := range members {
		index.Entries = append(index.Entries, indexEntry{Key: member.key, Row: member.record})
	}
	encoded := codec.Encode(&index)
	checksum := computeIndexChecksum(extent, encoded)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(len(encoded)))
	return append(binary.BigEndian.AppendUint32(encoded, checksum), footerMagic...)
}

// readIndex returns the index of an extent of length bytes and its offset, or nil if it has no intact one.
func readIndex(file io.ReaderAt, extent uint64, length int64) (_ *extentIndex, offset int64, _ error) {
	tail := make([]byte, min(length, maxFooterDistance))
	if _, err := file.ReadAt(tail, length-int64(len(tail))); err != nil {
		return nil, 0, ignoreDamage(err)
	}
	trimmed := bytes.TrimRight(tail, "\x00")
	if len(trimmed) < footerSize || !bytes.HasSuffix(trimmed, []byte(footerMagic)) {
		return nil, 0, nil
	}
	footer := trimmed[len(trimmed)-footerSize:]
	footerOffset := length - int64(len(tail)-len(trimmed)+footerSize)
	size := binary.BigEndian.Uint64(footer)
	if size > uint64(min(footerOffset, maxIndexSize)) {
		return nil, 0, nil
	}
	encoded, offset := make([]byte, size), footerOffset-int64(size)
	if _, err := file.ReadAt(encoded, offset); err != nil {
		return nil, 0, ignoreDamage(err)
	}
	if binary.BigEndian.Uint32(footer[8:]) != computeIndexChecksum(extent, encoded) {
		return nil, 0, nil
	}
	index := &extentIndex{}
	return index, offset, codec.Decode(encoded, index)
}

// indexClosedExtents writes the indexes that a restart or a failure has left out.
func (x *extentSet) indexClosedExtents() (err error) {
	m := x.mount
	m.extentLock.acquire()
	defer m.extentLock.release()
	lacksIndex := func(extent uint64, usage extentUsage) bool {
		return !usage.IsIndexed && usage.LiveBytes > 0 && usage.Length > 0 && extent != x.active.Load()
	}
	for _, extent := range x.catalog.listExtents(m.id, lacksIndex) {
		err = errors.Join(err, x.writeIndex(extent))
	}
	return err
}

// writeIndex ends a closed extent with its index. It requires extentLock.
func (x *extentSet) writeIndex(extent uint64) error {
	m, id := x.mount, x.mount.getExtentID(extent)
	length, isExpected, err := x.checkLength(extent)
	if !isExpected {
		return err
	}
	members, err := x.catalog.listMembers(id)
	if err != nil || len(members) == 0 {
		return err
	}
	erasures, err := x.catalog.listErasures(id)
	isTruncated := func(b storedBlob) bool { return b.getEnd() > length }
	if err != nil || slices.ContainsFunc(append(erasures, members...), isTruncated) {
		return err // The extent was truncated. Its index follows once the lost records are deleted and erased.
	}
	file, err := m.fs.OpenReadWrite(m.getExtentPath(extent), writeCategory)
	if err != nil {
		return err
	}
	writer := x.newRunWriter(file, alignOffset(length))
	if _, err = writer.Write(encodeIndex(extent, members)); err == nil {
		err = writer.syncRun()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return x.catalog.updateExtent(id, func(usage *extentUsage) {
		usage.Length, usage.IsErasing, usage.IsIndexed = writer.offset, false, true
	})
}
