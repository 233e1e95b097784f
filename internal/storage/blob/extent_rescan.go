package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/directio"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// extentScan is what the file of an extent holds.
type extentScan struct {
	// records are in the order of their offsets, and end before recordsEnd.
	records    []storedBlob
	recordsEnd int64
	length     int64
	isIndexed  bool
}

// rescanExtent gives each record of an extent a row, marks its other rows as corrupt, and has all other bytes erased.
// Until it records the length, checkCopy reads the headers of these blobs.
func (x *extentSet) rescanExtent(ctx context.Context, extent uint64) error {
	m, id := x.mount, x.mount.getExtentID(extent)
	m.extentLock.acquire()
	defer m.extentLock.release()
	length, err := m.measureExtent(extent)
	switch usage := x.getUsage(extent); {
	case err != nil:
		return err
	case usage == extentUsage{} && length == 0:
		// An unreadable file has length 0 too, and may hold records. The next comparison tries it again.
		if info, err := m.fs.Stat(m.getExtentPath(extent)); isDamage(err) || err == nil && info.Size() > 0 {
			return nil
		}
		x.active.CompareAndSwap(extent, 0)
		return m.removeExtents([]uint64{extent})
	case usage.matchesLength(length):
		return nil
	default:
		m.config.Logger.Warn("an extent does not match the blob catalog, and is now rescanned",
			"path", m.getExtentPath(extent), "length", length, "expected_length", usage.Length)
	}
	coverage.Mark("extent rescanned")
	x.active.CompareAndSwap(extent, 0)
	m.disk.UnpinFile(m.getExtentPath(extent)) // It may have been replaced.
	scan, err := x.scanExtent(ctx, extent, length)
	if err != nil {
		return err
	}
	if err := x.reconcileRows(ctx, id, scan); err != nil {
		return err
	}
	m.disk.PinFile(m.getExtentPath(extent))
	m.mounts.rescanCount.Add(1)
	defer core.Notify(m.garbageAdded)
	return x.catalog.updateExtent(id, func(usage *extentUsage) {
		usage.Length, usage.IsErasing, usage.IsIndexed = scan.length, false, scan.isIndexed
		usage.SlackBytes, usage.HoleBytes = 0, 0 // reconcileRows has queued every gap for another erasure.
	})
}

func (x *extentSet) scanExtent(ctx context.Context, extent uint64, length int64) (scan extentScan, err error) {
	if length == 0 {
		return scan, nil
	}
	if err := x.mount.syncExtent(extent); err != nil {
		return scan, err
	}
	file, err := x.mount.fs.Open(x.mount.getExtentPath(extent), vfs.RandomReadsOption)
	if err != nil {
		return scan, err
	}
	defer file.Close()
	index, indexOffset, err := readIndex(file, extent, length)
	if err != nil {
		return scan, err
	}
	if index == nil {
		scan = extentScan{length: length, recordsEnd: length}
		scan.records, err = x.walkRecords(ctx, file, extent, length)
		return scan, err
	}
	scan = extentScan{length: length, recordsEnd: indexOffset, isIndexed: true}
	scan.records, err = x.selectUnerased(file, index)
	return scan, err
}

// findData is directio.FindData for a file on a disk.
func findData(file vfs.File, offset int64) (int64, error) {
	return disk.Control(file, func(raw vfs.File) (int64, error) { return directio.FindData(raw, offset) })
}

// selectUnerased returns the records of index that were not erased since it was written. It needs no seek if the file
// system reports holes.
func (x *extentSet) selectUnerased(file vfs.File, index *extentIndex) (records []storedBlob, _ error) {
	for _, entry := range index.Entries {
		b := storedBlob{entry.Key, entry.Row}
		b.Disk = x.mount.id
		dataOffset, err := findData(file, b.getSpan().Offset)
		isPresent := dataOffset == b.getSpan().Offset
		if err != nil {
			if _, isPresent, err = x.readRecord(file, b.Extent, b.getSpan().Offset); err != nil {
				return nil, err
			}
		}
		if isPresent {
			records = append(records, b)
		}
	}
	return records, nil
}

// walkRecords follows the headers of an extent without an index.
//
// After damage it searches for the next header, which may be part of a client's file. Such a record is harmless:
// its hash is verified, it displaces no other record, and no entry lists it.
func (x *extentSet) walkRecords(
	ctx context.Context, file vfs.File, extent uint64, length int64,
) (records []storedBlob, _ error) {
	for offset := int64(0); offset < length && ctx.Err() == nil; {
		if dataOffset, err := findData(file, offset); err == nil && dataOffset > offset {
			offset = alignOffset(min(dataOffset, length))
			continue
		}
		b, isComplete, err := x.readRecord(file, extent, offset)
		if err != nil {
			return nil, err
		}
		if isComplete {
			records = append(records, b)
		}
		offset += max(b.PackedSize, diskBlockSize)
	}
	return records, ctx.Err()
}

// reconcileRows makes the rows of an extent describe scan.
func (x *extentSet) reconcileRows(ctx context.Context, id extentID, scan extentScan) error {
	// A concurrent deletion turns a member into an erasure, so this order misses no record.
	members, err := x.catalog.listMembers(id)
	if err != nil {
		return err
	}
	erasures, err := x.catalog.listErasures(id)
	if err != nil {
		return err
	}
	for _, member := range members {
		index, isFound := slices.BinarySearchFunc(scan.records, member, compareOffsets)
		if (!isFound || scan.records[index].key != member.key) && !x.mount.hasIntactBlocks(ctx, member) {
			cause := fmt.Errorf("%w: %s", errRecordErased, x.mount.getExtentPath(id.number))
			if err := x.catalog.setCorrupt(member, cause); err != nil {
				return err
			}
		}
	}
	known := slices.SortedFunc(slices.Values(slices.Concat(members, erasures)), compareOffsets)
	unknown := slices.DeleteFunc(scan.records, func(b storedBlob) bool { return overlapsAny(known, b) })
	if err := x.adoptRecords(ctx, unknown, scan.isIndexed); err != nil {
		return err
	}
	accounted := slices.SortedFunc(slices.Values(slices.Concat(known, unknown)), compareOffsets)
	return updateEach(x.catalog, listGaps(id, accounted, scan.recordsEnd), func(t *transaction, gap storedBlob) error {
		t.discardRecord(gap)
		return nil
	})
}

func compareOffsets(a, b storedBlob) int { return cmp.Compare(a.Offset, b.Offset) }

// overlapsAny reports whether b shares a byte with any of sorted.
func overlapsAny(sorted []storedBlob, b storedBlob) bool {
	next, _ := slices.BinarySearchFunc(sorted, b, compareOffsets)
	overlapsPrevious := next > 0 && sorted[next-1].getEnd() > b.getSpan().Offset
	return overlapsPrevious || next < len(sorted) && sorted[next].getSpan().Offset < b.getEnd()
}

// listGaps returns a record without a key for each range before end that none of sorted covers.
func listGaps(id extentID, sorted []storedBlob, end int64) (gaps []storedBlob) {
	var offset int64
	addGap := func(gapEnd int64) {
		if size := min(gapEnd, end) - offset; size > 0 {
			gap := record{Disk: id.disk, Extent: id.number, Offset: offset + headerSize, PackedSize: size}
			gaps = append(gaps, storedBlob{record: gap})
		}
	}
	for _, b := range sorted {
		addGap(b.getSpan().Offset)
		offset = max(offset, b.getEnd())
	}
	addGap(end)
	return gaps
}

// adoptRecords makes the catalog name each of records, or else has it erased as the duplicate of an intact copy.
// isDurable means that they were synced before their index was written, and so cannot be torn.
func (x *extentSet) adoptRecords(ctx context.Context, records []storedBlob, isDurable bool) error {
	m := x.mount
	if len(records) > 0 && core.IsClosed(m.extentsAdopted) {
		defer m.mounts.announceReturn() // The fence for these blobs must follow the last of them.
		m.mounts.announceReturn()
	}
	for _, b := range records {
		b.Epoch, b.Pending = UnknownEpoch, true
		if !isDurable {
			err := m.verifyCopy(ctx, b)
			if b.Corrupt = errors.Is(err, core.ErrCorrupt); err != nil && !b.Corrupt {
				return err
			}
		}
		err := errors.Join(m.adoptCopy(b.key, func() (record, error) { return b.record, nil }), ctx.Err())
		if err != nil {
			return err
		}
	}
	return nil
}
