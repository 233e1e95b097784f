package blob

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const adoptionRetryDelay = 10 * time.Second

// WaitForAdoption returns once the catalog has every blob on the disks that are online. Those that it
// lacked are pending, with UnknownEpoch.
func (s *Store) WaitForAdoption(ctx context.Context) error {
	channels := []chan struct{}{s.segmentsAdopted}
	for _, m := range s.listUnadoptedMounts() {
		channels = append(channels, m.adopted)
	}
	for _, adopted := range channels {
		select {
		case <-adopted:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// retryAdoption repeats step until it succeeds. It returns false if ctx ends first.
func (s *Store) retryAdoption(ctx context.Context, step func() error) bool {
	for ctx.Err() == nil {
		err := step()
		if err == nil {
			return true
		}
		if ctx.Err() == nil {
			s.config.Logger.Warn("search for blobs without a catalog row failed", "error", err)
		}
		core.Sleep(ctx, adoptionRetryDelay)
	}
	return false
}

// adoptFiles catalogs the large blobs that have no row. It runs whenever a mount comes online, because
// a seal leaves no other evidence that the catalog has lost its row.
func (m *mount) adoptFiles(ctx context.Context) {
	defer close(m.adopted)
	adoptFile := func(key Key) error {
		row, exists, err := m.store.getRecord(key)
		switch {
		case err != nil:
			return err
		case !exists || row.Disk != m.id:
			return m.adoptFile(key)
		case m.disk == nil && m.store.HasDisks() && row.isMovable(): // tableFiles lacks a row from before the disks.
			return m.store.updateRecords([]Key{key}, func(t *transaction, key Key, current record) {
				t.replaceRecord(key, &current, &current)
			})
		case row.Corrupt && m.disk != nil:
			return m.store.reverifyBlob(ctx, key)
		}
		return nil
	}
	for _, directory := range listFileDirectories() {
		m.store.retryAdoption(ctx, func() error { return m.visitFiles(ctx, directory, adoptFile) })
	}
}

// visitFiles calls visit with the key of each blob file in directory, until it fails.
func (m *mount) visitFiles(ctx context.Context, directory string, visit func(Key) error) error {
	names, err := m.fs.List(m.joinPath(directory, ""))
	if err != nil {
		return err
	}
	slices.Sort(names) // the order of the catalog, whose blocks are then read once
	for _, name := range names {
		if key, ok := m.parseFileName(directory, name); ok {
			if err := errors.Join(visit(key), ctx.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}

// reverifyBlob clears the corrupt state of a blob that passes verification. Its disk may have failed reads
// just before it went offline, or an old copy of the disk may have been mounted meanwhile.
func (s *Store) reverifyBlob(ctx context.Context, key Key) error {
	buffer := make([]byte, s.config.BlockSize+MaxProofSize)
	if s.verifyBlob(key, buffer, func(int) error { return ctx.Err() }) != nil {
		return nil
	}
	return s.updateRecords([]Key{key}, func(t *transaction, key Key, current record) {
		verified := current
		verified.Corrupt = false
		t.replaceRecord(key, &current, &verified)
	})
}

// listUnadoptedMounts returns the mounts that may have files which the catalog does not name.
func (s *Store) listUnadoptedMounts() (mounts []*mount) {
	if !core.IsClosed(s.data.adopted) {
		mounts = append(mounts, s.data)
	}
	for _, m := range *s.diskMounts.Load() {
		if !core.IsClosed(m.adopted) {
			mounts = append(mounts, m)
		}
	}
	return mounts
}

// searchMounts adopts the files of key that adoptFiles has not reached yet.
func searchMounts(mounts []*mount, key Key) error {
	for _, m := range mounts {
		if _, err := m.fs.Stat(m.getFilePath(key)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := m.adoptFile(key); err != nil && !errors.Is(err, disk.ErrOffline) {
			return err
		}
	}
	return nil
}

// adoptFile makes the catalog name the file of key, if there is one, or else removes it as the duplicate
// of an intact one.
func (m *mount) adoptFile(key Key) error {
	s := m.store
	// A Delete that starts after this finds no row that names the file, and so leaves it.
	s.changingBlobs.addExclusive(key)
	defer s.changingBlobs.remove(key)
	row, exists, err := s.getRecord(key)
	if err != nil || exists && (row.Disk == m.id || row.Segment != 0) {
		return err
	}
	adopted, err := m.describeFile(key)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case isDamage(err) && m.disk != nil: // One inode must not block the others. Audit reports the file.
		return nil
	case err != nil:
		return err
	case exists:
		return m.resolveDuplicate(key, row, adopted)
	}
	coverage.Mark("blob file adopted")
	return s.updateCatalog(func(t *transaction) error {
		t.replaceRecord(key, nil, &adopted)
		return nil
	})
}

// resolveDuplicate chooses between the file that row names on another mount, and the one found in m.
func (m *mount) resolveDuplicate(key Key, row, found record) error {
	if named := m.store.findMount(row.Disk); named != nil && (!row.Corrupt || found.Corrupt) {
		err := named.checkFileSize(key, named.getFilePath(key), row)
		if err == nil {
			return m.unlinkFiles(key)
		}
		if !errors.Is(err, fs.ErrNotExist) && !isDamage(err) {
			return err
		}
	}
	return m.takeOverBlob(key, func(current record) record {
		found.Epoch, found.Pending = current.Epoch, current.Pending
		return found
	})
}

// describeFile returns the row with which the file of key is adopted.
func (m *mount) describeFile(key Key) (record, error) {
	file, err := m.fs.Open(m.getFilePath(key))
	if err != nil {
		return record{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return record{}, err
	}
	row, err := m.store.readTrailer(key, file, info.Size())
	row.Epoch, row.Pending, row.Disk = UnknownEpoch, true, m.id
	return row, err
}

// isDamage reports whether the error of a read means a truncated file, an unreadable sector, or an inode
// that the file system has found corrupt.
func isDamage(err error) bool {
	const errnoCorrupted = syscall.Errno(117) // EFSCORRUPTED, which package syscall has only on some systems
	damages := []error{io.EOF, syscall.EIO, syscall.EBADMSG, errnoCorrupted}
	return slices.ContainsFunc(damages, func(damage error) bool { return errors.Is(err, damage) })
}
