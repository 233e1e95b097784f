package blob

import (
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	maxAuditExamples = 10
	scanPageSize     = 256
)

// Audit compares the catalog with the files in both directions, and with verify rereads all bytes.
// Damaged blobs are marked as corrupt. Concurrent writes and deletions cause no false report.
func (s *Store) Audit(ctx context.Context, verify bool) (AuditReport, error) {
	var report AuditReport
	if err := s.WaitForAdoption(ctx); err != nil {
		return report, err
	}
	buffer := make([]byte, s.config.BlockSize+MaxProofSize)
	err := s.visitBlobs(Key{}, func(info Info) error {
		key := info.Key
		err := s.CheckPresence(key)
		if err == nil && verify {
			err = s.verifyBlob(key, buffer, func(int) error { return ctx.Err() })
		}
		switch {
		case err == nil && s.isAwaitingMove(key):
			report.UnmovedBlobs++
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, disk.ErrOffline):
			report.addFinding(&report.MissingBlobs, err.Error())
		case errors.Is(err, core.ErrCorrupt):
			report.addFinding(&report.CorruptBlobs, err.Error())
		case err != nil && !IsLost(err):
			return err
		}
		return ctx.Err()
	})
	for _, m := range s.listMounts() {
		for _, directory := range m.listDirectories() {
			if err == nil {
				err = ignoreOffline(m.auditDirectory(ctx, directory, &report))
			}
		}
	}
	return report, err
}

func (s *Store) isAwaitingMove(key Key) bool {
	if !s.HasDisks() {
		return false
	}
	row, exists, _ := s.getRecord(key) // CheckPresence reports a failing catalog
	m := s.findMount(row.Disk)
	return exists && row.isMovable() && m != nil && m.selectMoveTarget(s.getTableEnd(row)+headerSize) != nil
}

func (r *AuditReport) addFinding(counter *int64, description string) {
	*counter++
	if len(r.Examples) < maxAuditExamples {
		r.Examples = append(r.Examples, description)
	}
}

// visitBlobs calls visit for each blob whose key follows after. It holds no iterator during a call.
func (s *Store) visitBlobs(after Key, visit func(Info) error) error {
	for {
		page, err := s.Scan(after, scanPageSize)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, info := range page {
			if err := visit(info); err != nil {
				return err
			}
			after = info.Key
		}
	}
}

func (m *mount) auditDirectory(ctx context.Context, directory string, report *AuditReport) error {
	s := m.store
	if directory == segmentDirectory {
		s.compactionLock.acquire()
		defer s.compactionLock.release()
	}
	names, err := m.fs.List(m.joinPath(directory, ""))
	if err != nil {
		return err
	}
	for _, name := range names {
		isReferenced, err := m.isFileReferenced(directory, name)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if isReferenced {
			continue
		}
		// A reference outlives its file, so a file that still exists now is an orphan.
		path := m.joinPath(directory, name)
		if _, err := m.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) && !m.isOffline() {
			report.addFinding(&report.OrphanedFiles, "file "+path+" is not in the catalog")
		}
	}
	return nil
}

func (m *mount) isFileReferenced(directory, name string) (bool, error) {
	s := m.store
	switch directory {
	case uploadDirectory:
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.uploads[name] == m, nil
	case segmentDirectory:
		s.log.lock.acquire() // waits for the first batch of a new segment
		defer s.log.lock.release()
		s.mu.Lock()
		defer s.mu.Unlock()
		segment, ok := parseSegmentName(name)
		return ok && s.segments[segment] != segmentUsage{}, nil
	}
	key, ok := m.parseFileName(directory, name)
	if !ok {
		return false, nil
	}
	s.catalogLock.acquire() // keeps a seal or a move from finishing between the two lookups
	defer s.catalogLock.release()
	row, exists, err := s.getRecord(key)
	return exists && row.Disk == m.id || s.changingBlobs.contains(key), err
}

// parseFileName is the inverse of getFilePath.
func (m *mount) parseFileName(directory, name string) (Key, bool) {
	encoded, err := hex.DecodeString(strings.Replace(name, "-", "", 1))
	if err != nil || len(encoded) != keySize {
		return Key{}, false
	}
	key := decodeKey(encoded)
	return key, m.getFilePath(key) == m.joinPath(directory, name)
}
