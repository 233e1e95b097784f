package blob

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

const (
	// diskBlockSize is the unit in which the file system is assumed to deallocate.
	diskBlockSize = 4096
	// erasureBatchSize is the number of records after which a batch takes no further segment.
	erasureBatchSize = 16 << 10
)

// erasure is a deleted record that its segment still holds.
type erasure struct {
	segmentRecord
	// holeBytes is the space that erasing the record has freed.
	holeBytes int64
}

// queueErasure requires that the record is already counted as garbage.
func (t *transaction) queueErasure(key Key, row record) {
	t.setRow(encodeOffsetKey(tableErasures, key, row), codec.Encode(&row))
	t.addToSegment(row.Segment, segmentUsage{QueuedBytes: headerSize + row.StoredSize})
}

func (t *transaction) dequeueErasure(e erasure) {
	t.deleteRow(encodeOffsetKey(tableErasures, e.key, e.record))
	t.addToSegment(e.Segment, segmentUsage{QueuedBytes: -(headerSize + e.StoredSize)})
}

func (s *Store) listErasures(segment uint64) ([]erasure, error) {
	var erasures []erasure
	err := s.scanRows(tableErasures.appendNumber(segment), nil, noLimit, func(suffix, value []byte) error {
		deleted := segmentRecord{key: decodeKey(suffix[len(suffix)-keySize:])}
		err := codec.Decode(value, &deleted.record)
		erasures = append(erasures, erasure{segmentRecord: deleted})
		return err
	})
	return erasures, err
}

// cancelErasures leaves the garbage of segment to compaction.
func (s *Store) cancelErasures(segment uint64) error {
	erasures, err := s.listErasures(segment)
	if err != nil {
		return err
	}
	return updateEach(s, erasures, func(t *transaction, e erasure) error {
		t.dequeueErasure(e)
		return nil
	})
}

// eraseSegments erases the deleted records of segments that no Reader pins. A segment that fails does
// not hold up the others.
func (s *Store) eraseSegments(ctx context.Context, segments []uint64) (lastErr error) {
	s.compactionLock.acquire()
	defer s.compactionLock.release()
	for len(segments) > 0 {
		var batch [][]erasure
		for count := 0; len(segments) > 0 && count < erasureBatchSize; segments = segments[1:] {
			erasures, err := s.listErasures(segments[0])
			if err != nil {
				return err
			}
			erasures = slices.DeleteFunc(erasures, func(e erasure) bool { return s.isPinned(e.key) })
			if len(erasures) > 0 {
				batch, count = append(batch, erasures), count+len(erasures)
			}
		}
		if len(batch) == 0 {
			break
		}
		// This follows the listing, so every catalog of the new generation has all these deletions.
		if err := s.advanceGeneration(); err != nil {
			return err
		}
		for _, erasures := range batch {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := s.eraseRecords(erasures); err != nil {
				lastErr = err
			}
		}
	}
	return lastErr
}

// eraseRecords performs and dequeues erasures, which are all in one segment.
func (s *Store) eraseRecords(erasures []erasure) error {
	switch err := s.zeroRecords(erasures); {
	case isDamage(err): // an unreadable block cannot be changed in part, but compaction can drop it
		return s.cancelErasures(erasures[0].Segment)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	}
	coverage.Mark("record erased in place")
	return updateEach(s, erasures, func(t *transaction, e erasure) error {
		size := headerSize + e.StoredSize
		t.dequeueErasure(e)
		t.addToSegment(e.Segment, segmentUsage{GarbageBytes: -size, SlackBytes: size - e.holeBytes, HoleBytes: e.holeBytes})
		return nil
	})
}

// zeroRecords durably zeroes the records of erasures, and sets their holeBytes. It neither creates
// nor extends the segment, because its length is the evidence that the other records exist.
func (s *Store) zeroRecords(erasures []erasure) error {
	path := s.getSegmentPath(erasures[0].Segment)
	info, err := s.fs.Stat(path)
	if err != nil {
		return err
	}
	file, err := s.fs.OpenReadWrite(path, writeCategory)
	if err != nil {
		return err
	}
	for index := range erasures {
		e := &erasures[index]
		start, end := e.Offset-headerSize, min(e.Offset+e.StoredSize, info.Size())
		if start >= end {
			continue
		}
		if e.holeBytes, err = zeroRange(file, start, end); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	// Without this sync, a crash could restore the bytes and keep the removal of their rows.
	return errors.Join(s.checkSync(file.Sync()), file.Close())
}

// zeroRange punches a hole, or writes zeros if the file system cannot. It returns the freed space.
//
// A disk block at either end may hold live records too. It is rewritten with their bytes unchanged, so
// any mix of old and new sectors after a power cut preserves them. Appending to a log relies on the same.
func zeroRange(file vfs.File, start, end int64) (holeBytes int64, err error) {
	if punchHole(file, start, end-start) == nil {
		firstBlock, endBlock := (start+diskBlockSize-1)/diskBlockSize, end/diskBlockSize
		return max(endBlock-firstBlock, 0) * diskBlockSize, nil
	}
	_, err = file.WriteAt(make([]byte, end-start), start)
	return 0, err
}
