package blob

import (
	"bufio"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

// compactSegments merges the due segments with the most garbage into one, and returns how many it
// removed. A failure at any step leaves every live record readable.
func (s *Store) compactSegments(ctx context.Context, policy compactionPolicy) (removedCount int, err error) {
	s.compactionLock.acquire()
	defer s.compactionLock.release()
	sources, err := s.planCompaction(policy)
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
	moveErr := s.moveRecords(ctx, sources, policy.limiter)
	removedCount, err = s.removeEmptySegments(sources)
	return removedCount, errors.Join(moveErr, err)
}

// moveRecords copies the live records of sources to a new segment, and points the catalog at it.
func (s *Store) moveRecords(ctx context.Context, sources []uint64, limiter *rate.Limiter) error {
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
	offsets, size, err := s.copyRecords(ctx, keys, file, limiter)
	if err := errors.Join(err, file.Close()); err != nil || size == 0 {
		return errors.Join(err, s.removeFile(s.getSegmentPath(output)))
	}
	// Each copy is garbage until its row is moved, so the copy of a blob that is deleted meanwhile
	// is accounted for, as is a crash between these transactions.
	err = s.updateCatalog(func(t *transaction) error {
		t.addToSegment(output, 0, size)
		return nil
	})
	if err != nil {
		return err
	}
	return s.updateRecords(slices.Collect(maps.Keys(offsets)), func(t *transaction, key Key, current record) {
		coverage.Mark("compaction moved a blob")
		moved := current
		moved.Segment, moved.Offset = output, offsets[key]
		t.replaceRecord(key, &current, &moved)
		t.addToSegment(output, 0, -(headerSize + current.Size))
	})
}

// copyRecords writes the blobs that still exist to file and syncs it. It returns their new offsets.
// An unreadable blob is marked as corrupt and copied as zeros, so that it cannot retain its segment.
func (s *Store) copyRecords(ctx context.Context, keys []Key, file vfs.File, limiter *rate.Limiter) (offsets map[Key]int64, size int64, err error) {
	offsets = make(map[Key]int64, len(keys))
	output := bufio.NewWriterSize(file, s.config.BlockSize)
	buffer := make([]byte, headerSize+s.config.BlockSize)
	for _, key := range keys {
		current, err := s.accessFile(key, func(path string, row record) error {
			source, err := s.fs.Open(path)
			if err != nil {
				return err
			}
			_, err = source.ReadAt(buffer[:headerSize+row.Size], row.Offset-headerSize)
			return errors.Join(err, source.Close())
		})
		encoded := buffer[:headerSize+current.Size]
		switch {
		case err != nil && !IsLost(err):
			return nil, 0, err
		case current == record{}:
			continue
		case err != nil:
			clear(encoded)
		}
		if err := limiter.WaitN(ctx, len(encoded)); err != nil {
			return nil, 0, err
		}
		if _, err := output.Write(encoded); err != nil {
			return nil, 0, err
		}
		offsets[key] = size + headerSize
		size += int64(len(encoded))
	}
	if err := output.Flush(); err != nil {
		return nil, 0, err
	}
	return offsets, size, s.checkSync(file.Sync())
}

// removeEmptySegments removes those of the closed segments that have no live record.
func (s *Store) removeEmptySegments(segments []uint64) (removedCount int, err error) {
	var paths []string
	err = s.updateCatalog(func(t *transaction) error {
		for _, segment := range segments {
			if usage := s.segments[segment]; usage.LiveBytes == 0 {
				t.addToSegment(segment, 0, -usage.GarbageBytes)
				paths = append(paths, s.getSegmentPath(segment))
			}
		}
		return nil
	})
	// Without this sync, a crash could restore rows that point into a removed segment.
	if err := errors.Join(err, s.syncCatalog()); err != nil {
		return 0, err
	}
	for _, path := range paths {
		err = errors.Join(err, s.removeFile(path))
	}
	return len(paths), err
}
