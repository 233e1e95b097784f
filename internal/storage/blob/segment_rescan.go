package blob

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
)

// adoptSegments rescans segments, which are all closed. If ctx ends first, the next start repeats the rescan.
func (s *segmentSet) adoptSegments(ctx context.Context, segments []uint64) {
	m := s.mount
	for _, segment := range segments {
		if !m.retryAdoption(ctx, func() error { return s.rescanSegment(segment) }) {
			return
		}
	}
	if !m.mounts.IsRescanning() || m.retryAdoption(ctx, s.finishRescan) {
		close(m.extentsAdopted)
	}
}

func (s *segmentSet) finishRescan() error {
	return s.catalog.updateCatalog(func(t *transaction) error {
		totals := t.state.Totals
		s.config.Logger.Info("rescanned the segments", "blob_count", totals.BlobCount,
			"corrupt_count", totals.CorruptCount)
		t.state.NeedsRescan = false
		return nil
	})
}

// rescanSegment gives each intact record of segment a row, and marks its other rows as corrupt.
func (s *segmentSet) rescanSegment(segment uint64) error {
	if err := s.mount.syncExtent(segment); ignoreDamage(err) != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	data, err := s.readSegment(segment)
	if ignoreDamage(err) != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	found, garbageBytes := findRecords(segment, data, s.config.BlockSize)
	keys, err := s.catalog.listKeys(tableMembers.appendNumber(segment))
	if err != nil {
		return err
	}
	keys = slices.AppendSeq(keys, maps.Keys(found))
	slices.SortFunc(keys, Key.Compare)
	err = updateEach(s.catalog, slices.Compact(keys), func(t *transaction, key Key) error {
		current, exists, err := s.catalog.getRecord(key)
		next, isFound := found[key]
		switch {
		case isFound && exists: // a compaction that the catalog has lost may have moved the record here
			next.Epoch, next.Pending = current.Epoch, current.Pending
			t.replaceRecord(key, &current, &next)
		case isFound:
			t.replaceRecord(key, nil, &next)
		case exists:
			next = current
			next.Corrupt = true
			t.replaceRecord(key, &current, &next)
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(found) == 0 {
		garbageBytes = max(garbageBytes, 1) // gives an empty file a row, so that compaction removes it
	}
	// A queued erasure may point at a record that has just been adopted.
	return errors.Join(s.catalog.cancelErasures(extentID{number: segment}), s.addGarbage(segment, garbageBytes))
}

// readSegment returns the bytes of segment, with zeros for the disk blocks that are unreadable.
func (s *segmentSet) readSegment(segment uint64) ([]byte, error) {
	file, err := s.config.FS.Open(s.mount.getExtentPath(segment))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	for offset := 0; offset < len(data); offset += diskBlockSize {
		block := data[offset:min(offset+diskBlockSize, len(data))]
		if _, err := file.ReadAt(block, int64(offset)); err != nil && !isDamage(err) {
			return nil, err
		}
	}
	return data, nil
}

// findRecords returns rows for the intact records in data, which is all of segment, and the number of
// other bytes that are not erased.
//
// After a hole or damage it searches for the next header, which may be part of a client's file. Such a
// record is harmless: its hash is verified, its epoch is ignored, and no entry lists it.
func findRecords(segment uint64, data []byte, blockSize int) (found map[Key]record, garbageBytes int64) {
	found = map[Key]record{}
	for offset := int64(0); offset < int64(len(data)); {
		rest := data[offset:]
		h, rawSize, isIntact := decodeIntactRecord(rest, blockSize)
		if _, isRepeated := found[h.key]; isIntact && !isRepeated {
			h.epoch = UnknownEpoch
			found[h.key] = h.describeRecord(segment, offset, rawSize)
			offset += headerSize + h.size
			continue
		}
		skipped, _, _ := bytes.Cut(rest[1:], []byte(headerMagic))
		garbageBytes += countNonzeroBytes(rest[:1+len(skipped)])
		offset += int64(1 + len(skipped))
	}
	return found, garbageBytes
}

func decodeIntactRecord(data []byte, blockSize int) (h header, rawSize int64, isIntact bool) {
	h, err := decodeHeader(data)
	if err == nil {
		rawSize, isIntact = h.verifyRecord(data[headerSize:], blockSize)
	}
	return h, rawSize, isIntact
}

func countNonzeroBytes(data []byte) int64 { return int64(len(data) - bytes.Count(data, []byte{0})) }
