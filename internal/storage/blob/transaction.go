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
	catalog *catalog
	batch   *pebble.Batch
	state   catalogState
	// extents and disks hold the changed rows. A zero value removes its row.
	extents map[extentID]extentUsage
	disks   map[disk.ID]diskTotals
	// keySumDeltas is added to tableKeySums.
	keySumDeltas KeySums
}

// updateCatalog commits the changes of update, without a sync.
func (c *catalog) updateCatalog(update func(*transaction) error) error {
	c.catalogLock.acquire()
	defer c.catalogLock.release()
	t := &transaction{catalog: c, batch: c.config.DB.NewBatch(), state: c.state, keySumDeltas: KeySums{}}
	t.extents, t.disks = map[extentID]extentUsage{}, map[disk.ID]diskTotals{}
	defer t.batch.Close()
	if err := update(t); err != nil {
		return err
	}
	t.setRow([]byte(tableState), codec.Encode(&t.state))
	for id, usage := range t.extents {
		t.updateRow([]byte(tableExtents.appendExtent(id.disk, id.number)), codec.Encode(&usage), usage != extentUsage{})
	}
	for id, totals := range t.disks {
		t.updateRow([]byte(tableDisks.appendDisk(id)), codec.Encode(&totals), totals != diskTotals{})
	}
	t.writeKeySums()
	if err := c.failure.checkSync(t.batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	c.keySums.AddSums(t.keySumDeltas, 1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state = t.state
	for id, usage := range t.extents {
		c.storeExtent(id, usage)
	}
	for id, totals := range t.disks {
		storeRow(c.diskTotals, id, totals)
	}
	return nil
}

// updateExtent is updateCatalog for the row of one extent.
func (c *catalog) updateExtent(id extentID, update func(*extentUsage)) error {
	return c.updateCatalog(func(t *transaction) error {
		t.updateExtent(id, update)
		return nil
	})
}

// updateEach calls update for each of items, in several transactions.
func updateEach[Item any](c *catalog, items []Item, update func(*transaction, Item) error) error {
	for chunk := range slices.Chunk(items, maxTransactionKeys) {
		err := c.updateCatalog(func(t *transaction) error {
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
func (c *catalog) updateRecords(keys []Key, update func(t *transaction, key Key, current record)) error {
	// A transaction does not read its own writes, so a repeated key would be counted twice.
	keys = slices.Compact(slices.SortedFunc(slices.Values(keys), Key.Compare))
	return updateEach(c, keys, func(t *transaction, key Key) error {
		current, exists, err := c.getRecord(key)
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
		t.keySumDeltas.addConfirmedKey(key, previous, -1)
	}
	if next != nil {
		after, value = *next, codec.Encode(next)
		t.addToTotals(after, 1)
		t.keySumDeltas.addConfirmedKey(key, next, 1)
	}
	t.updateRow(encodeRowKey(tableBlobs, key), value, next != nil)
	if before.Pending || after.Pending {
		t.updateRow(encodeRowKey(tablePending, key), value, after.Pending)
	}
	if before.Corrupt || after.Corrupt {
		t.updateRow(encodeRowKey(tableCorrupt, key), value, after.Corrupt)
	}
	if previous != nil && before.Extent == 0 {
		t.deleteRow(encodeRowKey(before.getFileTable(), key))
	}
	if next != nil && after.Extent == 0 {
		t.setRow(encodeRowKey(after.getFileTable(), key), value)
	}
	if before.getExtentID() == after.getExtentID() && before.getSpan() == after.getSpan() {
		return
	}
	if before.Extent != 0 {
		t.deleteRow(encodeOffsetKey(tableMembers, key, before))
		t.updateExtent(before.getExtentID(), func(usage *extentUsage) {
			usage.LiveBytes -= before.getSpan().Size
			usage.GarbageBytes += before.getSpan().Size
		})
	}
	if after.Extent != 0 {
		t.setRow(encodeOffsetKey(tableMembers, key, after), nil)
		t.updateExtent(after.getExtentID(), func(usage *extentUsage) { usage.LiveBytes += after.getSpan().Size })
	}
}

// relocation is a durable copy of a blob that its row does not name yet.
type relocation struct {
	source storedBlob
	// copy has the position and the stored form of the copy.
	copy record
	// isIncomplete means that the source could not be read.
	isIncomplete bool
	// isFound means that the copy was found on a disk, and not made from the source.
	isFound bool
}

// relocateBlob points the row at the copy, unless it no longer names the source. Whichever of the two is then
// surplus is erased if it is a record, and left to the caller if it is a file. A record must count as garbage before.
func (t *transaction) relocateBlob(r relocation) (isMoved bool, _ error) {
	key := r.source.key
	current, exists, err := t.catalog.getRecord(key)
	if err != nil {
		return false, err
	}
	if !exists || r.isIncomplete || current.getPosition() != r.source.getPosition() {
		if r.copy.Extent != 0 {
			t.queueErasure(storedBlob{key, r.copy})
		}
		return false, nil
	}
	moved := r.copy
	moved.Epoch, moved.Pending = current.Epoch, current.Pending
	moved.Corrupt = moved.Corrupt || current.Corrupt && !r.isFound
	t.replaceRecord(key, &current, &moved)
	if moved.Extent != 0 {
		t.addGarbage(moved.getExtentID(), -moved.getSpan().Size)
	}
	if current.isInDiskExtent() { // A segment is removed right after its compaction.
		t.queueErasure(storedBlob{key, current})
	}
	return true, nil
}

// addGarbage accounts for size bytes of an extent that no row describes.
func (t *transaction) addGarbage(id extentID, size int64) {
	t.updateExtent(id, func(usage *extentUsage) { usage.GarbageBytes += size })
}

// discardRecord has a record erased that was not counted so far.
func (t *transaction) discardRecord(surplus storedBlob) {
	t.addGarbage(surplus.getExtentID(), surplus.getSpan().Size)
	t.queueErasure(surplus)
}

// queueErasure requires that the record is already counted as garbage.
func (t *transaction) queueErasure(deleted storedBlob) {
	t.setRow(encodeOffsetKey(tableErasures, deleted.key, deleted.record), codec.Encode(&deleted.record))
	t.updateExtent(deleted.getExtentID(), func(usage *extentUsage) { usage.QueuedBytes += deleted.getSpan().Size })
}

func (t *transaction) dequeueErasure(deleted storedBlob) {
	t.deleteRow(encodeOffsetKey(tableErasures, deleted.key, deleted.record))
	t.updateExtent(deleted.getExtentID(), func(usage *extentUsage) { usage.QueuedBytes -= deleted.getSpan().Size })
}

func (t *transaction) addToTotals(row record, sign int64) {
	totals := &t.state.Totals
	totals.BlobCount += sign
	totals.ContentBytes += sign * row.StoredSize
	totals.SavedBytes += sign * row.SavedBytes
	if !row.awaitsCompression() {
		totals.FinalCount += sign
		if row.Extent != 0 {
			t.updateExtent(row.getExtentID(), func(usage *extentUsage) {
				usage.FinalBytes += sign * row.getSpan().Size
			})
		}
	}
	if row.Pending {
		totals.PendingCount += sign
	}
	if row.Corrupt {
		totals.CorruptCount += sign
	}
	if row.Disk != 0 {
		t.addToDisk(row.Disk, diskTotals{BlobCount: sign, ContentBytes: sign * row.StoredSize})
	}
}

func (t *transaction) addToDisk(id disk.ID, delta diskTotals) {
	totals, isChanged := t.disks[id]
	if !isChanged {
		totals = t.catalog.diskTotals[id]
	}
	totals.BlobCount += delta.BlobCount
	totals.ContentBytes += delta.ContentBytes
	totals.GarbageBytes += delta.GarbageBytes
	t.disks[id] = totals
}

// updateExtent changes the row of an extent, and the totals derived from it.
func (t *transaction) updateExtent(id extentID, update func(*extentUsage)) {
	before, isChanged := t.extents[id]
	if !isChanged {
		before = t.catalog.extents[id.disk][id.number]
	}
	after := before
	update(&after)
	t.extents[id] = after
	if id.disk != 0 {
		t.addToDisk(id.disk, diskTotals{GarbageBytes: after.GarbageBytes - before.GarbageBytes})
		return
	}
	t.state.Totals.GarbageBytes += after.GarbageBytes - before.GarbageBytes
	t.state.Totals.SlackBytes += after.SlackBytes - before.SlackBytes
}

// cancelErasures leaves the garbage of an extent to compaction.
func (c *catalog) cancelErasures(id extentID) error {
	erasures, err := c.listErasures(id)
	if err != nil {
		return err
	}
	return updateEach(c, erasures, func(t *transaction, deleted storedBlob) error {
		t.dequeueErasure(deleted)
		return nil
	})
}

// forgetExtents removes the rows of extents of disk id, which have no live record.
func (c *catalog) forgetExtents(id disk.ID, extents []uint64) error {
	for _, extent := range extents {
		if err := c.cancelErasures(extentID{id, extent}); err != nil {
			return err
		}
	}
	return updateEach(c, extents, func(t *transaction, extent uint64) error {
		t.updateExtent(extentID{id, extent}, func(usage *extentUsage) { *usage = extentUsage{} })
		return nil
	})
}
