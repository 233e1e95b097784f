package blob

import (
	"encoding/binary"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// table is a prefix of Pebble keys.
type table string

const (
	tableState    table = "bv" // the catalogState
	tableBlobs    table = "bb" // Key → record
	tablePending  table = "bp" // Key → record, for pending blobs
	tableCorrupt  table = "bc" // Key → record, for corrupt blobs
	tableExtents  table = "bs" // extent → extentUsage
	tableMembers  table = "bm" // extent, offset, Key → nothing, for the live records of each extent
	tableErasures table = "be" // extent, offset, Key → record, for the deleted records to erase
	tableDisks    table = "bt" // disk → diskTotals
	tableFiles    table = "bf" // disk, Key → record, for the blobs that have their own file and may move
	tableResident table = "bg" // Key → record, for those that may not
	tableScrub    table = "br" // disk → scrubCursor
	tableKeySums  table = "bk" // Bucket → the sum of the hashed keys of its confirmed blobs
	tableUnlink   table = "bu" // Key → nothing, in version 1 only

	// diskExtentMarker precedes the disk of an extent in a key. No segment's number starts with it.
	diskExtentMarker = "\xff"

	keySize = len(core.Fingerprint{}) + len(core.BlobID{})
)

func (t table) appendNumber(number uint64) table {
	return table(binary.BigEndian.AppendUint64([]byte(t), number))
}

func (t table) appendDisk(id disk.ID) table { return t.appendNumber(uint64(id)) }

func (t table) appendExtent(id disk.ID, extent uint64) table {
	if id != 0 {
		t = (t + diskExtentMarker).appendDisk(id)
	}
	return t.appendNumber(extent)
}

// decodeExtentKey is the inverse of appendExtent.
func decodeExtentKey(suffix []byte) (id disk.ID, extent uint64) {
	if suffix[0] == diskExtentMarker[0] {
		id, suffix = disk.ID(binary.BigEndian.Uint64(suffix[1:])), suffix[9:]
	}
	return id, binary.BigEndian.Uint64(suffix)
}

func encodeRowKey(t table, key Key) []byte {
	return slices.Concat([]byte(t), key.Fingerprint[:], key.ID[:])
}

// encodeOffsetKey orders the records of an extent by offset, so that they are accessed sequentially.
func encodeOffsetKey(t table, key Key, row record) []byte {
	return encodeRowKey(t.appendExtent(row.Disk, row.Extent).appendNumber(uint64(row.Offset)), key)
}

// getFileTable returns the table that lists a blob which has its own file.
func (r record) getFileTable() table {
	if r.isMovable() {
		return tableFiles.appendDisk(r.Disk)
	}
	return tableResident
}

func decodeKey(encoded []byte) Key {
	return Key{Fingerprint: core.Fingerprint(encoded), ID: core.BlobID(encoded[len(core.Fingerprint{}):])}
}

// decodeLastKey returns the Key with which a row's key ends.
func decodeLastKey(rowKey []byte) Key { return decodeKey(rowKey[len(rowKey)-keySize:]) }

// getUpperBound exceeds the keys of all rows in t.
func (t table) getUpperBound() []byte {
	return append([]byte(t), slices.Repeat([]byte{0xff}, keySize+1)...)
}
