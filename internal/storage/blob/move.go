package blob

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const moveInterval = 2 * time.Second

// maintainFiles runs the background work of a mount until ctx ends.
func (m *mount) maintainFiles(ctx context.Context) {
	m.adoptFiles(ctx)
	for m.store.HasDisks() && core.Sleep(ctx, core.ComputeTickDelay(moveInterval)) {
		if m.selectMoveTarget(1) == nil {
			continue
		}
		if err := m.moveFiles(ctx); err != nil && ctx.Err() == nil {
			m.store.config.Logger.Warn("blobs were not moved to another disk", "directory", m.directory, "error", err)
		}
	}
}

func (r record) isMovable() bool {
	return r.Segment == 0 && (r.Disk != 0 || !r.Encoding.has(flagResident))
}

// selectMoveTarget returns the mount to which a blob of size bytes should move from m, or nil.
func (m *mount) selectMoveTarget(size int64) *mount {
	s := m.store
	switch {
	case m.disk == nil:
	case !m.disk.IsDraining():
		return nil
	case len(s.listActiveMounts()) == 0 && s.hasHeadroom(size, uploadHeadroomPercent):
		return s.data
	}
	return s.selectDisk(size, m.id) // The drain may have been canceled since the check above.
}

// LacksMoveTarget reports whether the blob of key is on a draining disk, and the node has no space to move it to.
func (s *Store) LacksMoveTarget(key Key) bool {
	row, exists, _ := s.getRecord(key)
	m := s.findMount(row.Disk)
	isDraining := exists && m != nil && m.disk != nil && m.disk.IsDraining()
	return isDraining && m.selectMoveTarget(s.getTableEnd(row)+headerSize) == nil
}

// moveFiles moves the large blobs that are due, one for each disk at a time. It continues after a failure.
func (m *mount) moveFiles(ctx context.Context) error {
	s := m.store
	isUrgent := m.disk != nil || !s.hasHeadroom(0, moveHeadroomPercent)
	var moves errgroup.Group
	moves.SetLimit(max(len(s.listActiveMounts()), 1))
	if m.disk != nil {
		moves.SetLimit(2) // The source is the bottleneck, and would only seek more.
	}
	for after := (Key{}); ; {
		page, err := s.ScanDisk(m.id, after, scanPageSize)
		if err != nil || len(page) == 0 || ctx.Err() != nil {
			return errors.Join(err, moves.Wait())
		}
		for _, info := range page {
			if after = info.Key; isUrgent || s.config.IsDueForMove(info) {
				moves.Go(func() error { return m.moveFile(ctx, info.Key) })
			}
		}
	}
}

// moveFile copies the file of key to another mount as it is. A crash can leave both files, of which
// adoption removes the one that the row does not name. Open Readers keep the old one.
func (m *mount) moveFile(ctx context.Context, key Key) error {
	s := m.store
	s.changingBlobs.addExclusive(key)
	defer s.changingBlobs.remove(key)
	row, exists, err := s.getRecord(key)
	if !exists || row.Disk != m.id || row.Corrupt { // Repair replaces a corrupt blob.
		return err
	}
	target := m.selectMoveTarget(s.getTableEnd(row) + headerSize)
	if target == nil {
		return nil
	}
	copied, err := target.createUploadFile(row.StoredSize, disk.Background)
	if err != nil {
		return err
	}
	defer copied.Close()
	if err := m.copyFile(ctx, key, row, copied); err != nil {
		return err
	}
	if err := target.removeFile(target.getFilePath(key)); err != nil { // the copy of an interrupted move
		return err
	}
	if err := copied.linkBlob(key); err != nil {
		return err
	}
	coverage.Mark("blob moved to another disk")
	return target.takeOverBlob(key, func(current record) record { return current })
}

// copyFile durably fills destination with the file of key.
func (m *mount) copyFile(ctx context.Context, key Key, row record, destination *uploadFile) error {
	source, err := m.openBlobFile(key, m.getFilePath(key), row)
	if errors.Is(err, fs.ErrNotExist) {
		return m.store.markCorrupt(key, err)
	}
	if err != nil {
		return m.store.checkRead(key, err)
	}
	defer source.file.Close()
	size := m.store.getTableEnd(source.row) + headerSize
	err = destination.fillPrefix(size, func(block []byte, offset int64) error {
		if err := source.PrefetchRange(ctx, offset, int64(len(block)), disk.Background); err != nil {
			return err
		}
		_, err := source.file.ReadAt(block, offset)
		return m.store.checkRead(key, err)
	})
	if err != nil {
		return err
	}
	return destination.syncContents(size)
}

// takeOverBlob points the row of key at a durable file in m, and then removes the previous file. describe
// derives the new row from the current one. The caller has key in changingBlobs exclusively.
func (m *mount) takeOverBlob(key Key, describe func(current record) record) error {
	s := m.store
	surplus := m // unless the row changes
	err := s.updateRecords([]Key{key}, func(t *transaction, key Key, current record) {
		if current.Disk == m.id { // The file in m is the only one.
			surplus = nil
			return
		}
		if m.isOffline() {
			return
		}
		next := describe(current)
		next.Disk, surplus = m.id, s.findMount(current.Disk)
		t.replaceRecord(key, &current, &next)
	})
	if err == nil {
		err = s.syncCatalog()
	}
	if err != nil || surplus == nil {
		return err
	}
	return surplus.unlinkFiles(key)
}
