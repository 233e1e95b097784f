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

	// Residual garbage, which is below these ratios, costs many copied bytes per freed byte. After
	// each compaction of it the store waits residualDelay, and residualDelayPerSegment for each
	// SegmentSize bytes copied. See journal/residual-garbage.md.
	residualDelay           = 10 * time.Second
	residualDelayPerSegment = 5 * time.Minute

	// The output of a compaction is a fragment if it is below SegmentSize/fragmentDivisor.
	fragmentDivisor = 16
)

func (u segmentUsage) getGarbageRatio() float64 {
	return float64(u.GarbageBytes) / float64(u.GarbageBytes+u.LiveBytes)
}

func (s *Store) runCompactor(ctx context.Context) {
	residualTimer := time.NewTimer(residualDelay)
	defer residualTimer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.compactionTrigger:
			s.compactExcessGarbage(ctx)
		case <-residualTimer.C:
			residualTimer.Reset(residualDelay + s.compactResidualGarbage())
		}
	}
}

// compactExcessGarbage compacts until every segment is below the garbage threshold.
func (s *Store) compactExcessGarbage(ctx context.Context) {
	for delay := compactionDelay; core.Sleep(ctx, delay); {
		start, threshold := time.Now(), highGarbageRatio
		if totals := s.getState().Totals; float64(totals.GarbageBytes) > storeGarbageRatio*float64(totals.ContentBytes) {
			threshold = lowGarbageRatio
		}
		removedCount, _, err := s.compactSegments(threshold)
		delay = time.Since(start) // leaves at least half of the disk's time to clients
		if err != nil {
			s.config.Logger.Warn("segment compaction failed", "error", err)
			delay = compactionRetryDelay
		} else if removedCount == 0 {
			return
		}
	}
}

// compactResidualGarbage runs one compaction without a threshold, and returns the delay for its copy.
func (s *Store) compactResidualGarbage() time.Duration {
	if s.getState().Totals.GarbageBytes == 0 {
		return 0
	}
	_, liveBytes, err := s.compactSegments(0)
	if err != nil {
		s.config.Logger.Warn("compaction of residual garbage failed", "error", err)
		return 0
	}
	return time.Duration(float64(residualDelayPerSegment) * float64(liveBytes) / float64(s.config.SegmentSize))
}

// compactSegments merges the segments with the most garbage into one, and returns how many it
// removed and their live bytes. A failure at any step leaves every live record readable.
func (s *Store) compactSegments(threshold float64) (removedCount int, liveBytes int64, err error) {
	s.compactionLock.acquire()
	defer s.compactionLock.release()
	sources, liveBytes, err := s.planCompaction(threshold)
	if len(sources) == 0 {
		return 0, 0, err
	}
	s.log.lock.acquire()
	if slices.Contains(sources, s.log.segment) {
		err = s.log.closeSegment()
	}
	s.log.lock.release()
	if err != nil {
		return 0, 0, err
	}
	moveErr := s.moveRecords(sources)
	removedCount, err = s.removeEmptySegments(sources)
	return removedCount, liveBytes, errors.Join(moveErr, err)
}

// planCompaction selects segments with a garbage ratio of at least threshold, whose live records fit
// into one segment and into half of the free space. That includes the reserve, so compaction
// proceeds on a disk that refuses new blobs. Fragments join any compaction that has an output, because
// each occasional delete would otherwise leave one more file.
func (s *Store) planCompaction(threshold float64) (sources []uint64, outputSize int64, _ error) {
	availableBytes := int64(math.MaxInt64)
	if disk, err := s.fs.GetDiskUsage(s.config.Directory); err == nil {
		availableBytes = int64(disk.AvailBytes / 2)
	}
	s.mu.Lock()
	candidates, hasGarbage := map[uint64]segmentUsage{}, false
	for segment, usage := range s.segments {
		if usage.GarbageBytes > 0 && usage.getGarbageRatio() >= threshold {
			candidates[segment], hasGarbage = usage, true
		} else if segment%2 == compactedSegment && usage.GarbageBytes == 0 && usage.LiveBytes < s.config.SegmentSize/fragmentDivisor {
			candidates[segment] = usage
		}
	}
	s.mu.Unlock()

	for _, segment := range slices.SortedFunc(maps.Keys(candidates), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(candidates[b].getGarbageRatio(), candidates[a].getGarbageRatio()), cmp.Compare(a, b))
	}) {
		if candidates[segment].GarbageBytes == 0 && outputSize == 0 {
			break // only fragments remain
		}
		size := outputSize + candidates[segment].LiveBytes
		if size <= availableBytes && (size <= s.config.SegmentSize || len(sources) == 0) {
			sources, outputSize = append(sources, segment), size
		}
	}
	if len(sources) == 0 && hasGarbage {
		return nil, 0, fmt.Errorf("%w: the live records of no segment fit into %d bytes", core.ErrNoSpace, availableBytes)
	}
	return sources, outputSize, nil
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
