package blob

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

// recoverSegments replays the log from the catalog's tail, and returns the segments that need a rescan.
func (s *segmentSet) recoverSegments() ([]uint64, error) {
	files, err := s.mount.listExtentFiles()
	if err != nil {
		return nil, err
	}
	s.lastSegment.Store(slices.Max(append(s.mount.addCatalogedExtents(files), s.catalog.state.TailSegment)))
	if err := s.checkCatalog(files); err != nil {
		return nil, err
	}
	for _, segment := range files {
		if segment&1 == logSegment && segment >= s.catalog.state.TailSegment {
			err := s.replaySegment(segment)
			if isDamage(err) { // A rescan also finds the records after a bad sector.
				s.config.Logger.Warn("the end of the log is unreadable, so the segments are rescanned", "error", err)
				err = s.resetCatalog(true)
			}
			if err != nil {
				return nil, fmt.Errorf("replay segment %016x: %w", segment, err)
			}
		}
		// Under a matching catalog, an unlisted segment is the unfinished output of a compaction, or has no record.
		if s.catalog.getExtent(extentID{number: segment}) == (extentUsage{}) && !s.catalog.state.NeedsRescan {
			if err := s.mount.removeFile(s.mount.getExtentPath(segment)); err != nil {
				return nil, err
			}
		}
	}
	if !s.catalog.state.NeedsRescan {
		return nil, s.mount.syncExtentDirectory() // makes the removals durable
	}
	return s.mount.addCatalogedExtents(files), nil
}

// replaySegment catalogs the intact records after the tail. No segment is appended to after a
// restart, so a torn batch is always the last of its segment.
func (s *segmentSet) replaySegment(segment uint64) error {
	var offset int64
	if segment == s.catalog.state.TailSegment {
		offset = s.catalog.state.TailOffset
	}
	file, err := s.config.FS.Open(s.mount.getExtentPath(segment))
	if err != nil {
		return err
	}
	tail, err := io.ReadAll(io.NewSectionReader(file, offset, math.MaxInt64-offset))
	if err := errors.Join(err, file.Close(), s.mount.syncExtent(segment)); err != nil {
		return err
	}
	return s.catalog.updateCatalog(func(t *transaction) error {
		for {
			h, err := decodeHeader(tail)
			if err != nil && !errors.Is(err, core.ErrCorrupt) {
				return err
			}
			end := headerSize + h.size
			if err != nil || end > int64(len(tail)) {
				t.addGarbage(extentID{number: segment}, countNonzeroBytes(tail))
				return nil
			}
			if rawSize, isIntact := h.verifyRecord(tail[headerSize:], s.config.BlockSize); isIntact {
				coverage.Mark("segment record replayed")
				t.insertLogRecord(h.key, h.describeRecord(segment, offset, rawSize))
			} else {
				t.addGarbage(extentID{number: segment}, end)
			}
			tail, offset = tail[end:], offset+end
		}
	})
}
