package blob

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	maxAuditExamples = 10
	// maxAuditStalls ends an audit of a file system that hangs as a whole. Each stall holds a thread.
	maxAuditStalls = 16
)

// Audit compares the catalog with the files in both directions, and with verify rereads all bytes. Blobs without
// intact bytes are marked as corrupt. One whose read stalls is only reported so. Concurrent writes and deletions
// cause no false report. Without verify, its cost follows the number of extents, of blobs that have their own file, and
// of findings.
func (s *Store) Audit(ctx context.Context, verify bool) (AuditReport, error) {
	if err := s.WaitForAdoption(ctx); err != nil {
		return AuditReport{}, err
	}
	a := &auditor{mounts: s.mountTable, segments: s.segments}
	for _, m := range s.listMounts() {
		if err := a.auditMount(ctx, m, verify); err != nil && !m.isOffline() {
			return a.report, err
		}
	}
	for _, id := range s.ListOfflineDisks() {
		count := s.getDiskTotals(id).BlobCount
		a.addFinding(&a.report.MissingBlobs, count, fmt.Sprintf("%d blobs are on disk %s, which is offline", count, id))
	}
	err := s.visitBlobs(tableCorrupt, Key{}, func(b storedBlob) error {
		a.stalled = slices.DeleteFunc(a.stalled, func(key Key) bool { return key == b.key })
		switch err := s.CheckPresence(b.key); {
		case errors.Is(err, disk.ErrOffline):
		case errors.Is(err, fs.ErrNotExist):
			a.addFinding(&a.report.MissingBlobs, 1, err.Error())
		case errors.Is(err, core.ErrCorrupt), errors.Is(err, core.ErrUnavailable), errors.Is(err, errStalled):
			a.addFinding(&a.report.CorruptBlobs, 1, err.Error())
		case err != nil && !IsLost(err):
			return err
		}
		return ctx.Err()
	})
	for _, key := range a.stalled {
		a.addFinding(&a.report.CorruptBlobs, 1, newStallError(key).Error())
	}
	return a.report, err
}

// auditor holds the state of one Audit.
type auditor struct {
	mounts   *mountTable
	segments *segmentSet
	report   AuditReport
	// stalled has the blobs whose check has timed out.
	stalled []Key
}

func (a *auditor) addFinding(counter *int64, count int64, description string) {
	*counter += count
	if len(a.report.Examples) < maxAuditExamples {
		a.report.Examples = append(a.report.Examples, description)
	}
}

// ignoreFinding returns nil if err, the result of a check of the blob of key, is one that the table of corrupt blobs or
// a.stalled records, or that a change has caused.
func (a *auditor) ignoreFinding(key Key, err error) error {
	if errors.Is(err, errStalled) && len(a.stalled) < maxAuditStalls {
		if !slices.Contains(a.stalled, key) {
			a.stalled = append(a.stalled, key)
		}
		return nil
	}
	if IsLost(err) || errors.Is(err, core.ErrUnavailable) {
		return nil
	}
	return err
}

func (a *auditor) auditMount(ctx context.Context, m *mount, verify bool) error {
	if err := a.auditExtents(ctx, m); err != nil {
		return err
	}
	hotWindow := m.computeHotWindow()
	auditCopy := func(b storedBlob) error {
		err := a.mounts.CheckPresence(b.key)
		if err == nil && verify {
			err = a.mounts.verifyBlob(ctx, b.key, func(storedBlob, int) error { return nil })
		}
		if err == nil && m.canMove(b.record) && !hotWindow.contains(a.mounts.hotTier.getLastUse(b)) {
			a.report.UnmovedBlobs++
		}
		return errors.Join(a.ignoreFinding(b.key, err), ctx.Err())
	}
	var err error
	if verify || m.isDraining() {
		err = m.visitCopies(&scrubCursor{}, auditCopy)
	} else {
		err = m.visitFiles(&scrubCursor{}, auditCopy)
	}
	if err == nil && verify {
		err = a.auditHoles(ctx, m)
	}
	for _, directory := range m.listDirectories() {
		if err == nil {
			err = a.auditDirectory(ctx, m, directory)
		}
	}
	return err
}

// auditExtents marks the records that a missing or truncated extent has lost.
func (a *auditor) auditExtents(ctx context.Context, m *mount) error {
	if m.disk != nil {
		return m.extents.reconcileExtents(ctx, false)
	}
	for _, segment := range m.catalog.listExtents(m.id, nil) {
		last, exists, err := m.catalog.findLastMember(m.getExtentID(segment))
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if !exists || a.mounts.CheckPresence(last) == nil {
			continue
		}
		members, err := m.catalog.listMembers(m.getExtentID(segment))
		for _, member := range members {
			if err == nil {
				err = a.ignoreFinding(member.key, a.mounts.CheckPresence(member.key))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) auditDirectory(ctx context.Context, m *mount, directory string) error {
	if directory == m.getExtentDirectory() {
		m.extentLock.acquire()
		defer m.extentLock.release()
	}
	names, err := m.fs.List(m.joinPath(directory, ""))
	if err != nil {
		return err
	}
	for _, name := range names {
		isReferenced, err := a.isFileReferenced(m, directory, name)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if isReferenced {
			continue
		}
		// A reference outlives its file, so a file that still exists now is an orphan.
		path := m.joinPath(directory, name)
		if _, err := m.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) && !m.isOffline() {
			a.addFinding(&a.report.OrphanedFiles, 1, "file "+path+" is not in the catalog")
		}
	}
	return nil
}

func (a *auditor) isFileReferenced(m *mount, directory, name string) (bool, error) {
	t := a.mounts
	switch directory {
	case uploadDirectory:
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.uploads[name] == m, nil
	case extentDirectory:
		_, ok := parseExtentName(name) // An extent without a row is about to be rescanned.
		return ok, nil
	case segmentDirectory:
		a.segments.log.lock.acquire() // waits for the first batch of a new segment
		defer a.segments.log.lock.release()
		segment, ok := parseExtentName(name)
		return ok && t.catalog.getExtent(m.getExtentID(segment)) != extentUsage{}, nil
	}
	key, ok := m.parseFileName(directory, name)
	if !ok {
		return false, nil
	}
	t.catalog.catalogLock.acquire() // keeps a seal or a move from finishing between the two lookups
	defer t.catalog.catalogLock.release()
	row, exists, err := t.catalog.getRecord(key)
	return exists && m.isNamedFile(row) || t.changingBlobs.contains(key), err
}
