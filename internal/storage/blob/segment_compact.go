package blob

import (
	"bufio"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
)

// The output of a compaction is small if it is below SegmentSize/smallOutputDivisor.
const smallOutputDivisor = 16

func (c *Config) isSmallOutput(segment uint64, usage extentUsage) bool {
	return segment%2 == compactedSegment && usage.LiveBytes < c.SegmentSize/smallOutputDivisor
}

// needsCompaction reports whether the segment has garbage that cannot be erased in place, or a copy
// would write no more bytes than were deleted.
func (*segmentSet) needsCompaction(_ uint64, u extentUsage) bool {
	return u.GarbageBytes > u.QueuedBytes || u.GarbageBytes+u.SlackBytes+u.HoleBytes >= u.LiveBytes
}

// moveRecords copies the live records of sources to a new segment, and points the catalog at it.
func (s *segmentSet) moveRecords(ctx context.Context, sources []uint64) error {
	var keys []Key
	for _, source := range sources {
		members, err := s.catalog.listKeys(tableMembers.appendNumber(source))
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
		return errors.Join(err, s.mount.removeFile(s.mount.getExtentPath(output)))
	}
	// Each copy is garbage until its row is moved, so the copy of a blob that is deleted meanwhile
	// is accounted for, as is a crash between these transactions.
	if err := s.addGarbage(output, size); err != nil {
		return err
	}
	return updateEach(s.catalog, copies, func(t *transaction, copied relocation) error {
		coverage.Mark("compaction moved a blob")
		_, err := t.relocateBlob(copied)
		return err
	})
}

// copyRecords writes the blobs that still exist to file, which is that of segment, and syncs it.
// An unreadable blob is marked as corrupt and copied as zeros, so that it cannot retain its source.
func (s *segmentSet) copyRecords(
	ctx context.Context, keys []Key, segment uint64, file vfs.File,
) (copies []relocation, size int64, err error) {
	output := bufio.NewWriterSize(file, s.config.BlockSize)
	buffer := make([]byte, 2*headerSize+s.config.BlockSize)
	for _, key := range keys {
		current, err := s.mount.mounts.accessBlob(key, func(m *mount, row storedBlob) error {
			source, err := m.openTimedFile(row)
			if err != nil {
				return err
			}
			_, err = source.ReadAt(buffer[:row.getSpan().Size], row.getSpan().Offset)
			return errors.Join(err, source.Close())
		})
		encoded := buffer[:current.getSpan().Size]
		switch {
		case err != nil && !IsLost(err):
			return nil, 0, err
		case current == record{}:
			continue
		case err != nil:
			clear(encoded)
		}
		source := storedBlob{key, current}
		if current.awaitsCompression() {
			current, encoded = s.finalizeRecord(key, current, encoded)
		}
		if err := ctx.Err(); err != nil {
			return nil, 0, err
		}
		if _, err := output.Write(encoded); err != nil {
			return nil, 0, err
		}
		current.Extent, current.Offset = segment, size+headerSize
		copies = append(copies, relocation{source: source, copy: current})
		size += int64(len(encoded))
	}
	if err := output.Flush(); err != nil {
		return nil, 0, err
	}
	return copies, size, s.mount.checkSync(file.Sync())
}

// finalizeRecord compresses encoded, a raw record with its header, in place. A damaged one is left unchanged.
func (s *segmentSet) finalizeRecord(key Key, row record, encoded []byte) (record, []byte) {
	row.Encoding |= flagFinal
	h, rawSize, isIntact := decodeIntactRecord(encoded, s.config.BlockSize)
	if !isIntact || h.key != key || rawSize != row.StoredSize {
		return row, encoded
	}
	scratch := buffer.New(s.config.BlockSize)
	defer scratch.Release()
	block := CompressBlock(encoded[headerSize:], scratch.Data)
	h.size, h.flags = int64(len(block.Data)), newEncodingFlags(block.IsCompressed(), true)
	return row.copyStoredForm(h.describeRecord(0, 0, rawSize)), append(h.appendTo(encoded[:0]), block.Data...)
}
