package blob

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// maxTransactionKeys bounds the lookups for which a group commit may wait on catalogLock.
const maxTransactionKeys = 32

// transaction is an atomic change of catalog rows and of the totals derived from them.
type transaction struct {
	store *Store
	batch *pebble.Batch
	state catalogState
	// segments and disks hold the changed rows. A zero value removes its row.
	segments map[uint64]segmentUsage
	disks    map[disk.ID]diskTotals
}

// updateCatalog commits the changes of update, without a sync.
func (s *Store) updateCatalog(update func(*transaction) error) error {
	s.catalogLock.acquire()
	defer s.catalogLock.release()
	defer s.recentRecords.endChanges()
	t := &transaction{store: s, batch: s.config.DB.NewBatch(), state: s.state}
	t.segments, t.disks = map[uint64]segmentUsage{}, map[disk.ID]diskTotals{}
	defer t.batch.Close()
	if err := update(t); err != nil {
		return err
	}
	t.setRow([]byte(tableState), codec.Encode(&t.state))
	for segment, usage := range t.segments {
		t.updateRow([]byte(tableSegments.appendNumber(segment)), codec.Encode(&usage), usage != segmentUsage{})
	}
	for id, totals := range t.disks {
		t.updateRow([]byte(tableDisks.appendNumber(uint64(id))), codec.Encode(&totals), totals != diskTotals{})
	}
	if err := s.checkSync(t.batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state = t.state
	applyChanges(s.segments, t.segments)
	applyChanges(s.diskTotals, t.disks)
	return nil
}

func applyChanges[ID, Row comparable](rows, changes map[ID]Row) {
	var absent Row
	for id, row := range changes {
		if rows[id] = row; row == absent {
			delete(rows, id)
		}
	}
}

// updateEach calls update for each of items, in several transactions.
func updateEach[Item any](s *Store, items []Item, update func(*transaction, Item) error) error {
	for chunk := range slices.Chunk(items, maxTransactionKeys) {
		err := s.updateCatalog(func(t *transaction) error {
			for _, item := range chunk {
				if err := update(t, item); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// updateRecords calls update for each of keys that is in the catalog, in several transactions.
func (s *Store) updateRecords(keys []Key, update func(t *transaction, key Key, current record)) error {
	// A transaction does not read its own writes, so a repeated key would be counted twice.
	keys = slices.Compact(slices.SortedFunc(slices.Values(keys), Key.Compare))
	return updateEach(s, keys, func(t *transaction, key Key) error {
		current, exists, err := s.getRecord(key)
		if exists && err == nil {
			update(t, key, current)
		}
		return err
	})
}

// Set and Delete fail only on an indexed batch.
func (t *transaction) setRow(rowKey, value []byte) { _ = t.batch.Set(rowKey, value, nil) }
func (t *transaction) deleteRow(rowKey []byte)     { _ = t.batch.Delete(rowKey, nil) }

func (t *transaction) updateRow(rowKey, value []byte, exists bool) {
	if exists {
		t.setRow(rowKey, value)
	} else {
		t.deleteRow(rowKey)
	}
}

// replaceRecord changes the record of key, its secondary rows and the totals. Nil means absent.
func (t *transaction) replaceRecord(key Key, previous, next *record) {
	var before, after record
	var value []byte
	if previous != nil {
		before = *previous
		t.addToTotals(before, -1)
	}
	if next != nil {
		after, value = *next, codec.Encode(next)
		t.addToTotals(after, 1)
	}
	t.store.recentRecords.beginChange(key)
	t.updateRow(encodeRowKey(tableBlobs, key), value, next != nil)
	if before.Pending || after.Pending {
		t.updateRow(encodeRowKey(tablePending, key), value, after.Pending)
	}
	if before.Corrupt || after.Corrupt {
		t.updateRow(encodeRowKey(tableCorrupt, key), value, after.Corrupt)
	}
	if previous != nil && before.isMovable() {
		t.deleteRow(encodeRowKey(tableFiles.appendNumber(uint64(before.Disk)), key))
	}
	if next != nil && after.isMovable() && (after.Disk != 0 || t.store.HasDisks()) {
		t.setRow(encodeRowKey(tableFiles.appendNumber(uint64(after.Disk)), key), value)
	}
	if before.Segment == after.Segment && before.Offset == after.Offset && before.StoredSize == after.StoredSize {
		return
	}
	if before.Segment != 0 {
		t.deleteRow(encodeOffsetKey(tableMembers, key, before))
		size := headerSize + before.StoredSize
		t.addToSegment(before.Segment, segmentUsage{LiveBytes: -size, GarbageBytes: size})
	}
	if after.Segment != 0 {
		t.setRow(encodeOffsetKey(tableMembers, key, after), nil)
		t.addToSegment(after.Segment, segmentUsage{LiveBytes: headerSize + after.StoredSize})
	}
}

func (t *transaction) addToTotals(row record, sign int64) {
	totals := &t.state.Totals
	totals.BlobCount += sign
	totals.ContentBytes += sign * row.StoredSize
	totals.SavedBytes += sign * row.SavedBytes
	if !row.awaitsCompression() {
		totals.FinalCount += sign
		if row.Segment != 0 {
			t.addToSegment(row.Segment, segmentUsage{FinalBytes: sign * (headerSize + row.StoredSize)})
		}
	}
	if row.Pending {
		totals.PendingCount += sign
	}
	if row.Corrupt {
		totals.CorruptCount += sign
	}
	if row.Disk != 0 {
		t.addToDisk(row, sign)
	}
}

func (t *transaction) addToDisk(row record, sign int64) {
	totals, isChanged := t.disks[row.Disk]
	if !isChanged {
		totals = t.store.diskTotals[row.Disk]
	}
	totals.BlobCount += sign
	totals.ContentBytes += sign * row.StoredSize
	t.disks[row.Disk] = totals
}

func (t *transaction) getSegment(segment uint64) segmentUsage {
	if usage, isChanged := t.segments[segment]; isChanged {
		return usage
	}
	return t.store.segments[segment]
}

func (t *transaction) setSegment(segment uint64, usage segmentUsage) {
	previous := t.getSegment(segment)
	t.state.Totals.GarbageBytes += usage.GarbageBytes - previous.GarbageBytes
	t.state.Totals.SlackBytes += usage.SlackBytes - previous.SlackBytes
	t.segments[segment] = usage
}

func (t *transaction) addToSegment(segment uint64, delta segmentUsage) {
	usage := t.getSegment(segment)
	usage.LiveBytes += delta.LiveBytes
	usage.GarbageBytes += delta.GarbageBytes
	usage.QueuedBytes += delta.QueuedBytes
	usage.SlackBytes += delta.SlackBytes
	usage.FinalBytes += delta.FinalBytes
	usage.HoleBytes += delta.HoleBytes
	t.setSegment(segment, usage)
}
