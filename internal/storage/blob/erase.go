package blob

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/directio"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	// diskBlockSize is the unit in which the file system is assumed to deallocate.
	diskBlockSize = 4096
	// A batch takes no further extent once it has this many records or extents.
	erasureBatchRecordCount = 16 << 10
	erasureBatchExtentCount = 256
	// maxZeroWriteSize bounds the memory for an erasure on a file system without holes.
	maxZeroWriteSize = 2 << 20
)

// erasure is the work of one batch on one extent.
type erasure struct {
	extent  uint64
	records []storedBlob
	// holeBytes has the space that erasing each record has freed.
	holeBytes []int64
	// file is open from the first change until its sync. It stays nil if the extent is missing.
	file   vfs.File
	length int64
	err    error
}

// eraseExtents erases the deleted records of extents that no Reader pins. An extent that fails does
// not hold up the others.
func (c *collector) eraseExtents(ctx context.Context, extents []uint64) (lastErr error) {
	c.mount.extentLock.acquire()
	defer c.mount.extentLock.release()
	for len(extents) > 0 && ctx.Err() == nil {
		var batch []*erasure
		for count := 0; len(extents) > 0 && count < erasureBatchRecordCount && len(batch) < erasureBatchExtentCount; {
			records, err := c.catalog.listErasures(c.mount.getExtentID(extents[0]))
			if err != nil {
				return err
			}
			if records = slices.DeleteFunc(records, c.readers.isPinned); len(records) > 0 {
				batch, count = append(batch, &erasure{extent: extents[0], records: records}), count+len(records)
			}
			extents = extents[1:]
		}
		if err := c.eraseBatch(batch); err != nil {
			lastErr = err
		}
	}
	return errors.Join(lastErr, ctx.Err())
}

// eraseBatch changes all extents before it syncs the first, so that they share one commit of the file system's journal.
func (c *collector) eraseBatch(batch []*erasure) (lastErr error) {
	if len(batch) == 0 {
		return nil
	}
	var extents []uint64
	for _, e := range batch {
		extents = append(extents, e.extent)
	}
	// This follows the listing, so every catalog that matches the erased extents has all these deletions.
	permitted, err := c.owner.prepareDestruction(extents)
	if err != nil {
		return err
	}
	batch = slices.DeleteFunc(batch, func(e *erasure) bool { return !slices.Contains(permitted, e.extent) })
	for _, e := range batch {
		e.err = c.zeroRecords(e)
	}
	for _, e := range batch {
		if err := c.finishErasure(e); err != nil {
			lastErr = err
		}
	}
	return lastErr
}

// zeroRecords neither creates the extent nor writes past its end, because its length is the evidence that the
// other records exist.
func (c *collector) zeroRecords(e *erasure) (err error) {
	m := c.mount
	e.holeBytes = make([]int64, len(e.records))
	if e.length, err = m.measureExtent(e.extent); err != nil || e.length == 0 {
		return err
	}
	if e.file, err = m.fs.OpenReadWrite(m.getExtentPath(e.extent), writeCategory); err != nil {
		return err
	}
	end := e.length
	if m.disk != nil {
		if e.length, err = markChange(e.file, e.length); err != nil {
			return err
		}
	}
	// Adjacent records become one hole, which also frees the disk blocks that they share.
	for first, next := 0, 0; first < len(e.records); first = next {
		for next++; next < len(e.records) && e.records[next].getSpan().Offset == e.records[next-1].getEnd(); {
			next++
		}
		start := e.records[first].getSpan().Offset
		hole, err := zeroSpan(e.file, disk.Span{Offset: start, Size: min(e.records[next-1].getEnd(), end) - start})
		if err != nil {
			return err
		}
		for index := first; index < next; index++ {
			deleted := e.records[index]
			e.holeBytes[index] = max(min(deleted.getEnd(), hole.Offset+hole.Size)-max(deleted.getSpan().Offset, hole.Offset), 0)
		}
	}
	return nil
}

// finishErasure syncs the extent and dequeues the records.
func (c *collector) finishErasure(e *erasure) error {
	m, id := c.mount, c.mount.getExtentID(e.extent)
	if e.file != nil {
		if e.err == nil { // Without this sync, a crash could restore the bytes and keep the removal of their rows.
			e.err = m.checkSync(e.file.Sync())
		}
		e.err = errors.Join(e.err, e.file.Close())
	}
	if isDamage(e.err) { // An unreadable block cannot be changed in part, but compaction can drop it.
		return c.catalog.cancelErasures(id)
	}
	if e.err != nil {
		return e.err
	}
	coverage.Mark("record erased in place")
	index := 0
	err := updateEach(c.catalog, e.records, func(t *transaction, deleted storedBlob) error {
		t.dequeueErasure(deleted)
		t.updateExtent(id, func(usage *extentUsage) {
			size := deleted.getSpan().Size
			usage.GarbageBytes -= size
			usage.SlackBytes += size - e.holeBytes[index]
			usage.HoleBytes += e.holeBytes[index]
		})
		index++
		return nil
	})
	if err != nil || m.disk == nil || e.file == nil {
		return err
	}
	return m.extents.recordLength(e.extent, e.length)
}

// zeroSpan punches a hole, or writes zeros if the file system cannot. It returns the freed range.
//
// A disk block at either end may hold live records too. It is rewritten with their bytes unchanged, so
// any mix of old and new sectors after a power cut preserves them. Appending to a log relies on the same.
func zeroSpan(file vfs.File, span disk.Span) (hole disk.Span, err error) {
	if span.Size <= 0 {
		return hole, nil
	}
	start, end := span.Offset, span.Offset+span.Size
	isPunched, err := disk.Control(file, func(raw vfs.File) (bool, error) {
		return directio.PunchHole(raw, span.Offset, span.Size) == nil, nil
	})
	if isPunched || err != nil {
		firstBlock, endBlock := (start+diskBlockSize-1)/diskBlockSize, end/diskBlockSize
		return disk.Span{Offset: firstBlock * diskBlockSize, Size: max(endBlock-firstBlock, 0) * diskBlockSize}, err
	}
	zeros := make([]byte, min(span.Size, maxZeroWriteSize))
	for offset := start; offset < end && err == nil; offset += int64(len(zeros)) {
		_, err = file.WriteAt(zeros[:min(int64(len(zeros)), end-offset)], offset)
	}
	return hole, err
}
