package blob

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// compactionDelay lets a burst of deletions finish before its survivors are copied.
	compactionDelay      = time.Second
	compactionRetryDelay = 10 * time.Second

	// A segment is compacted at highGarbageRatio. While the store's garbage exceeds
	// storeGarbageRatio of its content, a segment is compacted at lowGarbageRatio.
	highGarbageRatio  = 0.5
	lowGarbageRatio   = 0.06
	storeGarbageRatio = 0.015
)

func (u segmentUsage) getGarbageRatio() float64 {
	return float64(u.GarbageBytes) / float64(u.GarbageBytes+u.LiveBytes)
}

func (s *Store) runCompactor(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.compactionTrigger:
		}
		for delay := compactionDelay; core.Sleep(ctx, delay); {
			start := time.Now()
			removedCount, err := s.compactSegments()
			delay = time.Since(start) // leaves at least half of the disk's time to clients
			if err != nil {
				s.config.Logger.Warn("segment compaction failed", "error", err)
				delay = compactionRetryDelay
			} else if removedCount == 0 {
				break
			}
		}
	}
}

// compactSegments merges the segments with the most garbage into one, and returns how many it
// removed. A failure at any step leaves every live record readable.
func (s *Store) compactSegments() (removedCount int, err error) {
	s.compactionLock.acquire()
	defer s.compactionLock.release()
	sources, err := s.planCompaction()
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
	moveErr := s.moveRecords(sources)
	removedCount, err = s.removeEmptySegments(sources)
	return removedCount, errors.Join(moveErr, err)
}

// planCompaction selects segments whose live records fit into one segment and into half of the
// free space. That includes the reserve, so compaction proceeds on a disk that refuses new blobs.
func (s *Store) planCompaction() ([]uint64, error) {
	availableBytes := int64(math.MaxInt64)
	if disk, err := s.fs.GetDiskUsage(s.config.Directory); err == nil {
		availableBytes = int64(disk.AvailBytes / 2)
	}
	s.mu.Lock()
	threshold := highGarbageRatio
	if totals := s.state.Totals; float64(totals.GarbageBytes) > storeGarbageRatio*float64(totals.ContentBytes) {
		threshold = lowGarbageRatio
	}
	candidates := map[uint64]segmentUsage{}
	for segment, usage := range s.segments {
		if usage.getGarbageRatio() >= threshold {
			candidates[segment] = usage
		}
	}
	s.mu.Unlock()

	var sources []uint64
	var outputSize int64
	for _, segment := range slices.SortedFunc(maps.Keys(candidates), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(candidates[b].getGarbageRatio(), candidates[a].getGarbageRatio()), cmp.Compare(a, b))
	}) {
		size := outputSize + candidates[segment].LiveBytes
		if size <= availableBytes && (size <= s.config.SegmentSize || len(sources) == 0) {
			sources, outputSize = append(sources, segment), size
		}
	}
	if len(sources) == 0 && len(candidates) > 0 {
		return nil, fmt.Errorf("%w: the live records of no segment fit into %d bytes", core.ErrNoSpace, availableBytes)
	}
	return sources, nil
}

// moveRecords copies the live records of sources to a new segment, and points the catalog at it.
func (s *Store) moveRecords(sources []uint64) error {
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
	offsets, size, err := s.copyRecords(keys, file)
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
		moved := current
		moved.Segment, moved.Offset = output, offsets[key]
		t.replaceRecord(key, &current, &moved)
		t.addToSegment(output, 0, -(headerSize + current.Size))
	})
}

// copyRecords writes the blobs that still exist to file and syncs it. It returns their new offsets.
// An unreadable blob is marked as corrupt and copied as zeros, so that it cannot retain its segment.
func (s *Store) copyRecords(keys []Key, file vfs.File) (offsets map[Key]int64, size int64, err error) {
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
