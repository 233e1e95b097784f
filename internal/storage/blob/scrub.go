package blob

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// minScrubCost is the least number of bytes that a read is charged, which bounds reads per second.
const minScrubCost = 64 << 10

// scrubber verifies all blobs of one mount, again and again.
type scrubber struct {
	mount  *mount
	cursor scrubCursor
	// delay is the time that the reads since the last sleep have earned.
	delay time.Duration
}

func (s *scrubber) run(ctx context.Context) {
	for core.Sleep(ctx, s.mount.config.ScrubInterval) {
		if err := s.scrubBlobs(ctx); err != nil && ctx.Err() == nil {
			s.mount.config.Logger.Warn("scrub failed", "directory", s.mount.directory, "error", err)
		}
	}
}

func (s *scrubber) getCursorKey() []byte { return []byte(tableScrub.appendDisk(s.mount.id)) }

// scrubBlobs verifies the blobs from the saved cursor to the last. It sleeps about once per second and then
// saves the cursor, so that restarts do not starve the last blobs.
func (s *scrubber) scrubBlobs(ctx context.Context) error {
	m := s.mount
	s.cursor = scrubCursor{}
	if _, err := database.Get(m.config.DB, s.getCursorKey(), &s.cursor); err != nil {
		return err
	}
	err := m.visitCopies(&s.cursor, func(b storedBlob) error {
		err := m.mounts.verifyBlob(ctx, b.key, func(current storedBlob, size int) error {
			return s.paceRead(ctx, current, size)
		})
		if ignoreStop(err) != nil && !IsLost(err) && ctx.Err() == nil {
			m.config.Logger.Warn("scrub skipped a blob", "blob", b.key, "error", err)
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return m.config.DB.Delete(s.getCursorKey(), pebble.NoSync)
}

// paceRead follows each read of b. It stops a verification that would retain the space of a deleted blob.
func (s *scrubber) paceRead(ctx context.Context, b storedBlob, size int) error {
	config := s.mount.config
	cost := max(size, min(minScrubCost, config.BlockSize))
	s.delay += time.Duration(cost) * time.Second / time.Duration(config.ScrubBytesPerSecond)
	if s.delay < time.Second || !core.Sleep(ctx, s.delay) {
		return ctx.Err()
	}
	s.delay = 0
	row, exists, err := s.mount.catalog.getRecord(b.key)
	if err == nil && (!exists || row.getPosition() != b.getPosition()) {
		err = errStopScan
	}
	return errors.Join(err, config.DB.Set(s.getCursorKey(), codec.Encode(&s.cursor), pebble.NoSync))
}

// visitFiles calls visit for the blobs that have their own file in m, from cursor on, which it advances.
func (m *mount) visitFiles(cursor *scrubCursor, visit func(storedBlob) error) error {
	for tables := m.listFileTables(); cursor.TableCount < len(tables); cursor.TableCount++ {
		err := m.catalog.visitBlobs(tables[cursor.TableCount], cursor.Key, func(b storedBlob) error {
			err := visit(b)
			cursor.Key = b.key
			return err
		})
		if err != nil {
			return err
		}
		cursor.Key = Key{}
	}
	return nil
}

// visitCopies is visitFiles, and then visits the records in m in the order of their positions.
func (m *mount) visitCopies(cursor *scrubCursor, visit func(storedBlob) error) error {
	if err := m.visitFiles(cursor, visit); err != nil {
		return err
	}
	isAhead := func(extent uint64, _ extentUsage) bool { return extent > cursor.Extent }
	for _, extent := range m.catalog.listExtents(m.id, isAhead) {
		members, err := m.catalog.listMembers(m.getExtentID(extent))
		if err != nil {
			return err
		}
		for _, member := range members {
			if err := visit(member); err != nil {
				return err
			}
		}
		cursor.Extent = extent
	}
	return nil
}

// VerifyBlob reads every block of a blob for a caller that waits, and marks a damaged one as corrupt. It calls
// recordProgress after each block, with the number of stored bytes that are left.
func (t *mountTable) VerifyBlob(ctx context.Context, key Key, recordProgress func(remainingBytes int64)) error {
	_, err := t.accessBlob(key, func(m *mount, b storedBlob) error {
		remainingBytes := b.StoredSize
		return m.verifyBlocks(ctx, b, disk.Foreground, func(size int) error {
			remainingBytes = max(remainingBytes-int64(size), 0)
			recordProgress(remainingBytes)
			return ctx.Err()
		})
	})
	return err
}

// verifyBlob reads every block of a blob, wherever it is now, and calls afterRead with the size of each.
func (t *mountTable) verifyBlob(ctx context.Context, key Key, afterRead func(b storedBlob, size int) error) error {
	_, err := t.accessBlob(key, func(m *mount, b storedBlob) error {
		reader, err := m.openTimedCopy(b)
		if err != nil {
			return err
		}
		defer reader.Close()
		return m.verifyReader(ctx, reader, disk.Background, func(size int) error { return afterRead(b, size) })
	})
	return err
}

// verifyCopy reads every block of one copy. If that is damaged and its row names it, the blob is marked as corrupt.
func (m *mount) verifyCopy(ctx context.Context, b storedBlob) error {
	err := m.verifyBlocks(ctx, b, disk.Background, func(int) error { return ctx.Err() })
	if isMissing(err) {
		return m.markMissing(b)
	}
	return m.checkRead(b, err)
}

// hasIntactBlocks overrules the headers of a record. No read or verification uses them, so their damage may be old,
// and b has counted as a copy since.
func (m *mount) hasIntactBlocks(ctx context.Context, b storedBlob) bool {
	return m.verifyBlocks(ctx, b, disk.Background, func(int) error { return ctx.Err() }) == nil
}

func (m *mount) verifyBlocks(
	ctx context.Context, b storedBlob, priority disk.Priority, afterRead func(size int) error,
) error {
	reader, err := m.openCopy(b)
	if err != nil {
		return err
	}
	defer reader.Close()
	return m.verifyReader(ctx, reader, priority, afterRead)
}

// verifyReader expects, in the background, that the blobs after that of reader are read next.
func (m *mount) verifyReader(
	ctx context.Context, reader *Reader, priority disk.Priority, afterRead func(size int) error,
) error {
	for index := range reader.layout.CountBlocks() {
		load := disk.Load{Priority: priority, IsSequential: true}
		if priority == disk.Background {
			load = reader.describeScan()
		}
		if err := reader.prefetchBlock(ctx, index, load); err != nil {
			return err
		}
		scratch := buffer.New(m.config.BlockSize) // for one block, since afterRead may wait long
		encoded, err := reader.ReadBlock(index, scratch.Data)
		scratch.Release()
		if err != nil {
			return err
		}
		if err := afterRead(len(encoded)); err != nil {
			return err
		}
	}
	return nil
}
