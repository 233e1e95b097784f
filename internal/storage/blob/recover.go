package blob

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

// recoverState brings the catalog and the files into agreement. It may be interrupted at any point.
func (s *Store) recoverState() error {
	for _, step := range []func() error{s.loadCatalog, s.createDirectories, s.removeUnsealedFiles, s.recoverSegments} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) loadCatalog() error {
	s.state = catalogState{Version: formatVersion, BlockSize: s.config.BlockSize}
	if _, err := database.Get(s.config.DB, []byte(tableState), &s.state); err != nil {
		return err
	}
	if err := checkFormat(s.state.Version, encodingRaw); err != nil {
		return err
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

func listDirectories() []string {
	directories := []string{segmentDirectory, uploadDirectory}
	for index := range byte(fileDirectoryCount) {
		directories = append(directories, formatFileDirectory(index))
	}
	return directories
}

func (s *Store) createDirectories() error {
	// Any directory below the nearest existing ancestor is new, and needs its parent synced.
	unsynced := []string{s.config.Directory}
	for path, exists := s.config.Directory, false; !exists && path != s.fs.PathDir(path); {
		path = s.fs.PathDir(path)
		unsynced = append(unsynced, path)
		_, err := s.fs.Stat(path)
		exists = err == nil
	}
	for _, directory := range listDirectories() {
		if err := s.fs.MkdirAll(s.joinPath(directory, ""), 0o700); err != nil {
			return err
		}
	}
	for _, path := range unsynced {
		if err := s.syncDirectory(path); err != nil {
			return err
		}
	}
	return nil
}

// removeUnsealedFiles removes uploads, and the files of interrupted seals and deletions.
func (s *Store) removeUnsealedFiles() error {
	names, err := s.fs.List(s.joinPath(uploadDirectory, ""))
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := s.fs.RemoveAll(s.joinPath(uploadDirectory, name)); err != nil {
			return err
		}
	}
	keys, err := s.listKeys(tableUnlink)
	if err != nil {
		return err
	}
	return s.unlinkFiles(keys)
}

func parseSegmentName(name string) (segment uint64, ok bool) {
	segment, err := strconv.ParseUint(name, 16, 63)
	return segment, err == nil && len(name) == 16 && segment != 0
}

// recoverSegments replays the log from the catalog's tail, and removes the segments that the
// catalog does not list even then.
func (s *Store) recoverSegments() error {
	names, err := s.fs.List(s.joinPath(segmentDirectory, ""))
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		segment, ok := parseSegmentName(name)
		if !ok {
			continue
		}
		s.lastSegment.Store(max(s.lastSegment.Load(), segment))
		if segment&1 == logSegment && segment >= s.state.TailSegment {
			if err := s.replaySegment(segment); err != nil {
				return fmt.Errorf("replay segment %s: %w", name, err)
			}
		}
		if _, isListed := s.segments[segment]; !isListed {
			if err := s.removeFile(s.getSegmentPath(segment)); err != nil {
				return err
			}
		}
	}
	return nil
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
	if err := errors.Join(err, file.Close()); err != nil {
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
				return nil
			}
			if sha256.Sum256(tail[headerSize:end]) == h.key.Fingerprint {
				coverage.Mark("segment record replayed")
				t.insertLogRecord(segment, offset, h)
			}
			tail, offset = tail[end:], offset+end
		}
	})
}
