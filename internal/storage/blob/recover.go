package blob

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/durable"
)

// recoverState repairs the effects of a crash, and returns the segments that need a rescan. It may be
// interrupted at any point.
func (s *Store) recoverState() ([]uint64, error) {
	steps := []func() error{s.loadCatalog, s.createDirectory, s.data.recoverDirectory, s.migrateCatalog, s.loadDisks}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return s.recoverSegments()
}

// loadCatalog leaves state.Version at zero if there is no catalog.
func (s *Store) loadCatalog() error {
	s.state = catalogState{BlockSize: s.config.BlockSize}
	if _, err := database.Get(s.config.DB, []byte(tableState), &s.state); err != nil {
		return err
	}
	if s.state.Version > catalogVersion {
		return fmt.Errorf("blob catalog version %d is not supported: expected 1 to %d", s.state.Version, catalogVersion)
	}
	if s.state.BlockSize != s.config.BlockSize {
		return fmt.Errorf("BlockSize is %d, but the store was written with %d", s.config.BlockSize, s.state.BlockSize)
	}
	s.lastSegment.Store(s.state.TailSegment)
	return s.scanRows(tableSegments, nil, noLimit, func(suffix, value []byte) error {
		var usage segmentUsage
		err := codec.Decode(value, &usage)
		segment := binary.BigEndian.Uint64(suffix)
		s.segments[segment] = usage
		s.lastSegment.Store(max(s.lastSegment.Load(), segment))
		return err
	})
}

// migrateCatalog converts version 1 in one transaction. That version removed the files in
// tableUnlink at each start, but a row may be left from a seal that was later acknowledged.
func (s *Store) migrateCatalog() error {
	if s.state.Version != 1 {
		return nil
	}
	return s.updateCatalog(func(t *transaction) error {
		keys, err := s.listKeys(tableUnlink)
		for _, key := range keys {
			t.deleteRow(encodeRowKey(tableUnlink, key))
		}
		t.state.Version = catalogVersion
		return err
	})
}

// recoverDirectory creates the subdirectories, and removes unsealed uploads.
func (m *mount) recoverDirectory() error {
	for _, directory := range m.listDirectories() {
		if err := m.fs.MkdirAll(m.joinPath(directory, ""), 0o700); err != nil {
			return err
		}
	}
	if err := m.syncDirectory(m.directory); err != nil {
		return err
	}
	if err := m.removeUploads(); err != nil {
		return err
	}
	return m.syncSubdirectories()
}

func (s *Store) createDirectory() error { return durable.CreateDirectory(s.fs, s.config.Directory) }

func (m *mount) removeUploads() error {
	names, err := m.fs.List(m.joinPath(uploadDirectory, ""))
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := m.fs.RemoveAll(m.joinPath(uploadDirectory, name)); err != nil {
			return err
		}
	}
	return nil
}

// syncSubdirectories makes the links and unlinks of a killed process durable. A power cut could otherwise
// restore a deleted blob, or remove the file of an adopted one.
func (m *mount) syncSubdirectories() error {
	var group errgroup.Group
	for _, directory := range m.listDirectories() {
		group.Go(func() error { return m.syncDirectory(m.joinPath(directory, "")) })
	}
	return group.Wait()
}

func parseSegmentName(name string) (segment uint64, ok bool) {
	segment, err := strconv.ParseUint(name, 16, 63)
	return segment, err == nil && len(name) == 16 && segment != 0
}

// listSegmentFiles returns the segments that have a file, in ascending order.
func (s *Store) listSegmentFiles() ([]uint64, error) {
	names, err := s.fs.List(s.data.joinPath(segmentDirectory, ""))
	var segments []uint64
	for _, name := range names {
		if segment, ok := parseSegmentName(name); ok {
			segments = append(segments, segment)
		}
	}
	slices.Sort(segments)
	return segments, err
}

// recoverSegments replays the log from the catalog's tail, and returns the segments that need a rescan.
func (s *Store) recoverSegments() ([]uint64, error) {
	files, err := s.listSegmentFiles()
	if err != nil {
		return nil, err
	}
	if len(files) > 0 {
		s.lastSegment.Store(max(s.lastSegment.Load(), slices.Max(files)))
	}
	if err := s.checkCatalog(files); err != nil {
		return nil, err
	}
	for _, segment := range files {
		if segment&1 == logSegment && segment >= s.state.TailSegment {
			if err := s.replaySegment(segment); err != nil {
				return nil, fmt.Errorf("replay segment %016x: %w", segment, err)
			}
		}
		// Under a matching catalog, an unlisted segment is the unfinished output or the source of a compaction.
		if _, isListed := s.segments[segment]; !isListed && !s.state.NeedsRescan {
			if err := s.data.removeFile(s.getSegmentPath(segment)); err != nil {
				return nil, err
			}
		}
	}
	if !s.state.NeedsRescan {
		return nil, s.data.syncDirectory(s.data.joinPath(segmentDirectory, "")) // makes the removals durable
	}
	segments := slices.AppendSeq(files, maps.Keys(s.segments))
	slices.Sort(segments)
	return slices.Compact(segments), nil
}

// syncSegment makes the appends and erasures of a killed process durable. A power cut could otherwise
// remove a record that has a row, or restore one that has none.
func (s *Store) syncSegment(segment uint64) error {
	file, err := s.fs.Open(s.getSegmentPath(segment))
	if err != nil {
		return err
	}
	return errors.Join(s.checkSync(file.SyncData()), file.Close())
}

// replaySegment catalogs the intact records after the tail. No segment is appended to after a
// restart, so a torn batch is always the last of its segment.
func (s *Store) replaySegment(segment uint64) error {
	var offset int64
	if segment == s.state.TailSegment {
		offset = s.state.TailOffset
	}
	file, err := s.fs.Open(s.getSegmentPath(segment))
	if err != nil {
		return err
	}
	tail, err := io.ReadAll(io.NewSectionReader(file, offset, math.MaxInt64-offset))
	if err := errors.Join(err, file.Close(), s.syncSegment(segment)); err != nil {
		return err
	}
	return s.updateCatalog(func(t *transaction) error {
		for {
			h, err := decodeHeader(tail)
			if err != nil && !errors.Is(err, core.ErrCorrupt) {
				return err
			}
			end := headerSize + h.size
			if err != nil || end > int64(len(tail)) {
				t.addToSegment(segment, segmentUsage{GarbageBytes: countNonzeroBytes(tail)})
				return nil
			}
			if rawSize, isIntact := h.verifyRecord(tail[headerSize:], s.config.BlockSize); isIntact {
				coverage.Mark("segment record replayed")
				t.insertLogRecord(h.key, h.describeRecord(segment, offset, rawSize))
			} else {
				t.addToSegment(segment, segmentUsage{GarbageBytes: end})
			}
			tail, offset = tail[end:], offset+end
		}
	})
}
