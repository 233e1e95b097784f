package blob

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// table is a prefix of Pebble keys.
type table string

const (
	tableState    table = "bv" // the catalogState
	tableBlobs    table = "bb" // Key → record
	tablePending  table = "bp" // Key → record, for pending blobs
	tableCorrupt  table = "bc" // Key → record, for corrupt blobs
	tableSegments table = "bs" // segment → segmentUsage
	tableMembers  table = "bm" // segment, offset, Key → nothing, for the live records of each segment
	tableErasures table = "be" // segment, offset, Key → record, for the deleted records to erase
	tableDisks    table = "bt" // disk → diskTotals
	tableFiles    table = "bf" // disk, Key → record, for the movable blobs; disk 0 only while there are others
	tableUnlink   table = "bu" // Key → nothing, in version 1 only

	catalogVersion = 2

	keySize = len(core.Fingerprint{}) + len(core.BlobID{})
)

func (t table) appendNumber(number uint64) table {
	return table(binary.BigEndian.AppendUint64([]byte(t), number))
}

func encodeRowKey(t table, key Key) []byte {
	return slices.Concat([]byte(t), key.Fingerprint[:], key.ID[:])
}

// encodeOffsetKey orders the records of a segment by offset, so that they are accessed sequentially.
func encodeOffsetKey(t table, key Key, row record) []byte {
	return encodeRowKey(t.appendNumber(row.Segment).appendNumber(uint64(row.Offset)), key)
}

func decodeKey(encoded []byte) Key {
	return Key{Fingerprint: core.Fingerprint(encoded), ID: core.BlobID(encoded[len(core.Fingerprint{}):])}
}

// Scan returns up to limit sealed blobs whose keys follow after, in Key order.
func (s *Store) Scan(after Key, limit int) ([]Info, error) {
	return s.listBlobs(tableBlobs, after, limit)
}

// ListPending is Scan for the blobs that are not confirmed. Its cost follows their number.
func (s *Store) ListPending(after Key, limit int) ([]Info, error) {
	if s.getState().Totals.PendingCount == 0 {
		return nil, nil // skips the tombstones of confirmed blobs
	}
	return s.listBlobs(tablePending, after, limit)
}

// ListCorrupt is Scan for the blobs that failed verification or lost their file.
func (s *Store) ListCorrupt(after Key, limit int) ([]Info, error) {
	return s.listBlobs(tableCorrupt, after, limit)
}

// ScanDisk is Scan for the blobs on disk id. Zero selects those that may yet move to a disk.
func (s *Store) ScanDisk(id disk.ID, after Key, limit int) ([]Info, error) {
	return s.listBlobs(tableFiles.appendNumber(uint64(id)), after, limit)
}

func (s *Store) listBlobs(t table, after Key, limit int) ([]Info, error) {
	var infos []Info
	err := s.scanRows(t, append(encodeRowKey("", after), 0), limit, func(suffix, value []byte) error {
		var row record
		err := codec.Decode(value, &row)
		infos = append(infos, row.getInfo(decodeKey(suffix)))
		return err
	})
	return infos, err
}

const noLimit = -1

var errLimitReached = errors.New("row limit reached")

func (s *Store) listKeys(t table) ([]Key, error) {
	var keys []Key
	err := s.scanRows(t, nil, noLimit, func(suffix, _ []byte) error {
		keys = append(keys, decodeKey(suffix[len(suffix)-keySize:]))
		return nil
	})
	return keys, err
}

// scanRows visits up to limit rows of t, from the key suffix start.
func (s *Store) scanRows(t table, start []byte, limit int, visit func(suffix, value []byte) error) error {
	end := append([]byte(t), slices.Repeat([]byte{0xff}, keySize+1)...)
	err := database.Scan(s.config.DB, append([]byte(t), start...), end, func(rowKey, value []byte) error {
		if limit == 0 {
			return errLimitReached
		}
		limit--
		return visit(rowKey[len(t):], value)
	})
	if errors.Is(err, errLimitReached) {
		return nil
	}
	return err
}

func (s *Store) getRecord(key Key) (row record, exists bool, err error) {
	exists, err = database.Get(s.config.DB, encodeRowKey(tableBlobs, key), &row)
	return row, exists, err
}

func (s *Store) getState() catalogState {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state
}

// listSegments returns the segments whose usage satisfies isSelected, in ascending order.
func (s *Store) listSegments(isSelected func(segmentUsage) bool) []uint64 {
	var segments []uint64
	s.mu.Lock()
	for segment, usage := range s.segments {
		if isSelected(usage) {
			segments = append(segments, segment)
		}
	}
	s.mu.Unlock()
	slices.Sort(segments)
	return segments
}

// syncCatalog makes all earlier transactions durable.
func (s *Store) syncCatalog() error {
	return s.checkSync(s.config.DB.LogData(nil, pebble.Sync))
}
