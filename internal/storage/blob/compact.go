package blob

import (
	"bufio"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

// compactSegments merges the due segments with the most reclaimable space into one, and returns
// how many it removed. A failure at any step leaves every live record readable.
func (s *Store) compactSegments(ctx context.Context, isDue func(segmentUsage) bool) (removedCount int, err error) {
	s.compactionLock.acquire()
	defer s.compactionLock.release()
	sources, err := s.planCompaction(isDue)
	if len(sources) == 0 {
		return 0, err
	}
	s.log.lock.acquire()
	if slices.Contains(sources, s.log.segment) {
		err = s.log.closeSegment()
	}
	s.log.lock.release()
	if err != nil {
		return 0, err
	}
	moveErr := s.moveRecords(ctx, sources)
	removedCount, err = s.removeEmptySegments(sources)
	return removedCount, errors.Join(moveErr, err)
}

// moveRecords copies the live records of sources to a new segment, and points the catalog at it.
func (s *Store) moveRecords(ctx context.Context, sources []uint64) error {
	var keys []Key
	for _, source := range sources {
		members, err := s.listKeys(tableMembers.appendNumber(source))
		if err != nil {
			return err
		}
		keys = append(keys, members...)
	}
	if len(keys) == 0 {
		return nil
	}
	output, file, err := s.createSegment(compactedSegment)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: s.config.BlockSize, NoSyncOnClose: true})
	copies, size, err := s.copyRecords(ctx, keys, output, file)
	if err := errors.Join(err, file.Close()); err != nil || size == 0 {
		return errors.Join(err, s.data.removeFile(s.getSegmentPath(output)))
	}
	// Each copy is garbage until its row is moved, so the copy of a blob that is deleted meanwhile
	// is accounted for, as is a crash between these transactions.
	if err := s.addGarbage(output, size); err != nil {
		return err
	}
	return updateEach(s, copies, func(t *transaction, copied segmentRecord) error {
		current, exists, err := s.getRecord(copied.key)
		if !exists || err != nil {
			t.queueErasure(copied.key, copied.record)
			return err
		}
		coverage.Mark("compaction moved a blob")
		moved := current.copyStoredForm(copied.record)
		moved.Segment, moved.Offset = output, copied.Offset
		t.replaceRecord(copied.key, &current, &moved)
		t.addToSegment(output, segmentUsage{GarbageBytes: -(headerSize + moved.StoredSize)})
		return nil
	})
}

// copyRecords writes the blobs that still exist to file, which is that of segment, and syncs it.
// An unreadable blob is marked as corrupt and copied as zeros, so that it cannot retain its source.
func (s *Store) copyRecords(
	ctx context.Context, keys []Key, segment uint64, file vfs.File,
) (copies []segmentRecord, size int64, err error) {
	output := bufio.NewWriterSize(file, s.config.BlockSize)
	buffer := make([]byte, headerSize+s.config.BlockSize)
	for _, key := range keys {
		current, err := s.accessFile(key, func(_ *mount, path string, row record) error {
			source, err := s.fs.Open(path)
			if err != nil {
				return err
			}
			_, err = source.ReadAt(buffer[:headerSize+row.StoredSize], row.Offset-headerSize)
			return errors.Join(err, source.Close())
		})
		encoded := buffer[:headerSize+current.StoredSize]
		switch {
		case err != nil && !IsLost(err):
			return nil, 0, err
		case current == record{}:
			continue
		case err != nil:
			clear(encoded)
		}
		if current.awaitsCompression() {
			current, encoded = s.finalizeRecord(key, current, encoded)
		}
		if err := ctx.Err(); err != nil {
			return nil, 0, err
		}
		if _, err := output.Write(encoded); err != nil {
			return nil, 0, err
		}
		current.Segment, current.Offset = segment, size+headerSize
		copies = append(copies, segmentRecord{key, current})
		size += int64(len(encoded))
	}
	if err := output.Flush(); err != nil {
		return nil, 0, err
	}
	return copies, size, s.checkSync(file.Sync())
}

// removeEmptySegments removes those of the closed segments that have no live record.
func (s *Store) removeEmptySegments(segments []uint64) (removedCount int, err error) {
	isEmpty := func(usage segmentUsage) bool { return usage.LiveBytes == 0 }
	segments = slices.DeleteFunc(s.listSegments(isEmpty), func(segment uint64) bool {
		return !slices.Contains(segments, segment)
	})
	for _, segment := range segments {
		if err := s.cancelErasures(segment); err != nil {
			return 0, err
		}
	}
	err = updateEach(s, segments, func(t *transaction, segment uint64) error {
		t.setSegment(segment, segmentUsage{})
		return nil
	})
	if err != nil || len(segments) == 0 {
		return 0, err
	}
	if err := s.advanceGeneration(); err != nil {
		return 0, err
	}
	for _, segment := range segments {
		err = errors.Join(err, s.data.removeFile(s.getSegmentPath(segment)))
	}
	// Without this sync, a crash could restore garbage that is no longer counted, until the next start.
	return len(segments), errors.Join(err, s.data.syncDirectory(s.data.joinPath(segmentDirectory, "")))
}
