package blob

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The catalog and the segments are separate directories, and either can be lost or rolled back alone.
// The generation detects that. It is a counter that rises before any record is erased or any segment
// removed, and it is stored on both sides: in catalogState, and in the name of an empty directory
// beside the segments. Renaming that needs no free space, so a full disk can still free some.

const (
	generationPrefix = "generation-"
	// maxReplayBytes bounds the log that Open reads. A crash loses the rows of a few batches at most.
	maxReplayBytes = 512 << 20
)

func (s *segmentSet) getGenerationPath(generation uint64) string {
	return s.config.FS.PathJoin(s.config.Directory, fmt.Sprint(generationPrefix, generation))
}

func (s *segmentSet) prepareDestruction(segments []uint64) ([]uint64, error) {
	return segments, s.advanceGeneration()
}

// advanceGeneration makes all earlier transactions durable, and every catalog without them
// recognizable as stale. It must precede the destruction of the records that they removed.
func (s *segmentSet) advanceGeneration() error {
	next := max(s.generation, s.catalog.getState().MaxGeneration) + 1
	if err := s.setGenerationRange(s.generation, next); err != nil {
		return err
	}
	// Without this sync, a crash could restore rows that point at destroyed records.
	if err := s.catalog.syncCatalog(); err != nil {
		return err
	}
	if err := s.config.FS.Rename(s.getGenerationPath(s.generation), s.getGenerationPath(next)); err != nil {
		return err
	}
	s.generation = next
	// Without this sync, a crash could keep the destruction and lose its evidence.
	if err := s.mount.syncDirectory(s.config.Directory); err != nil {
		return err
	}
	return s.setGenerationRange(next, next)
}

func (s *segmentSet) setGenerationRange(first, last uint64) error {
	return s.catalog.updateCatalog(func(t *transaction) error {
		t.state.MinGeneration, t.state.MaxGeneration = first, last
		return nil
	})
}

// listGenerations returns the generations on the disk in ascending order, and creates generation 0 if
// there is none. Copying a backup over the store leaves several.
func (s *segmentSet) listGenerations() ([]uint64, error) {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil {
		return nil, err
	}
	var generations []uint64
	for _, name := range names {
		number, hasPrefix := strings.CutPrefix(name, generationPrefix)
		if generation, err := strconv.ParseUint(number, 10, 63); hasPrefix && err == nil {
			generations = append(generations, generation)
		}
	}
	if len(generations) == 0 {
		return []uint64{0}, s.config.FS.MkdirAll(s.getGenerationPath(0), 0o700)
	}
	slices.Sort(generations)
	return generations, nil
}

// checkCatalog creates an absent catalog, and requests a rescan unless the catalog describes files,
// the segments on the disk.
func (s *segmentSet) checkCatalog(files []uint64) error {
	generations, err := s.listGenerations()
	if err != nil {
		return err
	}
	s.generation = slices.Max(generations)
	if mismatch := s.describeMismatch(files, generations); mismatch != "" {
		s.config.Logger.Warn("the blob catalog does not match the segments, which are now rescanned",
			"reason", mismatch)
		err = s.resetCatalog(true)
	} else if s.catalog.state.Version == 0 {
		err = s.resetCatalog(false)
	}
	for _, older := range generations[:len(generations)-1] {
		if err == nil {
			err = s.mount.removeFile(s.getGenerationPath(older))
		}
	}
	return err
}

// resetCatalog starts a new generation, and a log that follows all existing segments. It keeps all rows.
func (s *segmentSet) resetCatalog(needsRescan bool) error {
	err := s.catalog.updateCatalog(func(t *transaction) error {
		t.state.Version, t.state.NeedsRescan = catalogVersion, needsRescan
		t.state.TailSegment, t.state.TailOffset = s.lastSegment.Load()+1, 0
		return nil
	})
	if err != nil {
		return err
	}
	return s.advanceGeneration()
}

// describeMismatch names a difference between the catalog and the disk that no crash explains, if any.
func (s *segmentSet) describeMismatch(files, generations []uint64) string {
	tailIndex, _ := slices.BinarySearch(files, s.catalog.state.TailSegment)
	switch {
	case s.catalog.state.Version == 0 && len(files) > 0:
		return "the catalog is absent"
	case slices.Max(generations) > s.catalog.state.MaxGeneration:
		return "the catalog is older than the segments"
	case slices.Min(generations) < s.catalog.state.MinGeneration:
		return "the segments are older than the catalog"
	case int64(len(files)-tailIndex-1)*s.config.SegmentSize > maxReplayBytes:
		return fmt.Sprintf("the catalog lacks the last %d segments", len(files)-tailIndex)
	case s.catalog.state.NeedsRescan: // The interrupted rescan covers the differences below.
		return ""
	}
	for _, segment := range s.catalog.listExtents(0, func(_ uint64, usage extentUsage) bool {
		return usage.LiveBytes > 0
	}) {
		if _, exists := slices.BinarySearch(files, segment); !exists {
			return fmt.Sprintf("segment %016x is missing", segment)
		}
	}
	if s.isLastRecordLost() {
		return "the last record of the log is missing"
	}
	return ""
}

// isLastRecordLost detects an old copy of the newest segment, whose padding hides that it is too short.
// It ignores other errors, which the next access to the record reports.
func (s *segmentSet) isLastRecordLost() bool {
	key, exists, _ := s.catalog.findLastMember(extentID{number: s.catalog.state.TailSegment})
	if !exists {
		return false
	}
	row, _, err := s.catalog.getRecord(key)
	return err == nil && IsLost(s.mount.verifyCopy(context.Background(), storedBlob{key, row}))
}
