package blob

import (
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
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
	err := s.visitBlobs(Key{}, func(key Key) error {
		err := s.CheckPresence(key)
		if err == nil && verify {
			err = s.verifyBlob(key, buffer, func(int) error { return ctx.Err() })
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
			report.addFinding(&report.MissingBlobs, err.Error())
		case errors.Is(err, core.ErrCorrupt):
			report.addFinding(&report.CorruptBlobs, err.Error())
		case err != nil && !IsLost(err):
			return err
		}
		return ctx.Err()
	})
	for _, directory := range listDirectories() {
		if err == nil {
			err = s.auditDirectory(ctx, directory, &report)
		}
	}
	return report, err
}

func (r *AuditReport) addFinding(counter *int64, description string) {
	*counter++
	if len(r.Examples) < maxAuditExamples {
		r.Examples = append(r.Examples, description)
	}
}

// visitBlobs calls visit for each key that follows after. It holds no iterator during a call.
func (s *Store) visitBlobs(after Key, visit func(Key) error) error {
	for {
		page, err := s.Scan(after, scanPageSize)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, info := range page {
			if err := visit(info.Key); err != nil {
				return err
			}
			after = info.Key
		}
	}
}

func (s *Store) auditDirectory(ctx context.Context, directory string, report *AuditReport) error {
	if directory == segmentDirectory {
		s.compactionLock.acquire()
		defer s.compactionLock.release()
	}
	names, err := s.fs.List(s.joinPath(directory, ""))
	if err != nil {
		return err
	}
	for _, name := range names {
		isReferenced, err := s.isFileReferenced(directory, name)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if isReferenced {
			continue
		}
		// A reference outlives its file, so a file that still exists now is an orphan.
		path := s.joinPath(directory, name)
		if _, err := s.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			report.addFinding(&report.OrphanedFiles, "file "+path+" is not in the catalog")
		}
	}
	return nil
}

func (s *Store) isFileReferenced(directory, name string) (bool, error) {
	switch directory {
	case uploadDirectory:
		s.mu.Lock()
		defer s.mu.Unlock()
		_, isOpen := s.uploads[name]
		return isOpen, nil
	case segmentDirectory:
		s.log.lock.acquire() // waits for the first batch of a new segment
		defer s.log.lock.release()
		s.mu.Lock()
		defer s.mu.Unlock()
		segment, ok := parseSegmentName(name)
		return ok && s.segments[segment] != segmentUsage{}, nil
	}
	key, ok := s.parseFileName(directory, name)
	if !ok {
		return false, nil
	}
	s.catalogLock.acquire() // keeps a seal from finishing between the two lookups
	defer s.catalogLock.release()
	_, exists, err := s.getRecord(key)
	return exists || s.changingBlobs.contains(key), err
}

// parseFileName is the inverse of getFilePath.
func (s *Store) parseFileName(directory, name string) (Key, bool) {
	encoded, err := hex.DecodeString(strings.Replace(name, "-", "", 1))
	if err != nil || len(encoded) != keySize {
		return Key{}, false
	}
	key := decodeKey(encoded)
	return key, s.getFilePath(key) == s.joinPath(directory, name)
}
