package blob

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const adoptionRetryDelay = 10 * time.Second

// WaitForAdoption returns once the catalog has every blob on the disks that are online. Those that it
// lacked are pending, with UnknownEpoch.
func (t *mountTable) WaitForAdoption(ctx context.Context) error {
	for _, m := range append([]*mount{t.data}, *t.diskMounts.Load()...) {
		for _, adopted := range []chan struct{}{m.filesAdopted, m.extentsAdopted} {
			select {
			case <-adopted:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// retryAdoption repeats step until it succeeds. It returns false if ctx ends first.
func (m *mount) retryAdoption(ctx context.Context, step func() error) bool {
	for ctx.Err() == nil {
		err := step()
		if err == nil {
			return true
		}
		if ctx.Err() == nil {
			m.config.Logger.Warn("search for blobs without a catalog row failed",
				"directory", m.directory, "error", err)
		}
		core.Sleep(ctx, adoptionRetryDelay)
	}
	return false
}

// adoptFiles catalogs the files that have no row. It runs whenever a mount comes online, because
// a seal leaves no other evidence that the catalog has lost its row.
func (m *mount) adoptFiles(ctx context.Context) {
	defer close(m.filesAdopted)
	if m.disk == nil {
		m.retryAdoption(ctx, func() error { return m.catalog.completeFileRows(ctx) })
	}
	for _, directory := range listFileDirectories() {
		m.retryAdoption(ctx, func() error { return m.adoptDirectory(ctx, directory) })
	}
}

func (m *mount) adoptDirectory(ctx context.Context, directory string) error {
	names, err := m.fs.List(m.joinPath(directory, ""))
	if err != nil {
		return err
	}
	slices.Sort(names) // the order of the catalog, whose blocks are then read once
	for _, name := range names {
		key, ok := m.parseFileName(directory, name)
		if !ok {
			continue
		}
		row, exists, err := m.catalog.getRecord(key)
		if err == nil && (!exists || !m.isNamedFile(row)) {
			err = m.adoptFile(key)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// isNamedFile reports whether row names a file of its own in m.
func (m *mount) isNamedFile(row record) bool { return row.getPosition() == Position{Disk: m.id} }

// reverifyBlobs clears the corrupt state of the blobs in m that pass verification. The disk may have failed reads
// just before it went offline, or an old copy of it may have been mounted meanwhile.
func (m *mount) reverifyBlobs(ctx context.Context) error {
	return m.catalog.visitBlobs(tableCorrupt, Key{}, func(b storedBlob) error {
		if b.Disk != m.id || m.verifyCopy(ctx, b) != nil {
			return ctx.Err()
		}
		b.Corrupt = false
		defer m.queueMove(b.record)
		return m.catalog.updateRecords([]Key{b.key}, func(t *transaction, key Key, current record) {
			if verified := current; current.getPosition() == b.getPosition() {
				verified.Corrupt = false
				t.replaceRecord(key, &current, &verified)
			}
		})
	})
}

// listUnadoptedMounts returns the mounts that may have files which the catalog does not name.
func (t *mountTable) listUnadoptedMounts() (mounts []*mount) {
	if !core.IsClosed(t.data.filesAdopted) {
		mounts = append(mounts, t.data)
	}
	for _, m := range *t.diskMounts.Load() {
		if !core.IsClosed(m.filesAdopted) {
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

// adoptFile is adoptCopy for the file of key, if there is one.
func (m *mount) adoptFile(key Key) error {
	err := m.adoptCopy(key, func() (record, error) { return m.describeFile(key) })
	// One inode must not block the others.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || isDamage(err) {
		return nil
	}
	return err
}

// adoptCopy makes the catalog name the copy that describe finds, or else removes it as the duplicate of an intact one.
func (m *mount) adoptCopy(key Key, describe func() (record, error)) error {
	// A Delete that starts after this finds no row that names the copy, and so leaves it.
	m.mounts.changingBlobs.addExclusive(key)
	defer m.mounts.changingBlobs.remove(key)
	row, exists, err := m.catalog.getRecord(key)
	if err != nil {
		return err
	}
	found, err := describe()
	switch {
	case err != nil, exists && row.getPosition() == found.getPosition():
		return err
	case exists:
		return m.resolveDuplicate(storedBlob{key, row}, found)
	}
	coverage.Mark("blob file adopted")
	defer m.queueMove(found)
	return m.catalog.updateCatalog(func(t *transaction) error {
		t.replaceRecord(key, nil, &found)
		return nil
	})
}

// resolveDuplicate chooses between the copy that a row names, and another that was found in m.
func (m *mount) resolveDuplicate(named storedBlob, found record) error {
	isReplaced, err := m.isBetterCopy(storedBlob{named.key, found}, named)
	switch {
	case err != nil:
		return err
	case isReplaced:
		return m.takeOverBlob(relocation{source: named, copy: found, isFound: true})
	case found.Extent == 0:
		return m.unlinkFiles(named.key)
	}
	return m.catalog.updateCatalog(func(t *transaction) error {
		t.discardRecord(storedBlob{named.key, found})
		return nil
	})
}

// isBetterCopy reports whether found, which is in m, should replace named.
func (m *mount) isBetterCopy(found, named storedBlob) (bool, error) {
	if isPresent, err := m.isCopyPresent(found); !isPresent || named.isInSegment() {
		return false, err
	}
	holder := m.mounts.findMount(named.Disk)
	if holder == nil || named.Corrupt && !found.Corrupt {
		return !found.Corrupt, nil
	}
	isPresent, err := holder.isCopyPresent(named)
	return !isPresent, err
}

// isCopyPresent is checkCopy before the removal of another copy. It does not trust the length of an extent.
func (m *mount) isCopyPresent(b storedBlob) (bool, error) {
	check := m.checkCopy
	if b.isInDiskExtent() {
		check = m.extents.checkHeaders
	}
	err := check(b)
	if isMissing(err) {
		return false, nil
	}
	return err == nil, ignoreDamage(err)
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
	row, err := m.config.readTrailer(key, file, info.Size())
	row.Epoch, row.Pending, row.Disk = UnknownEpoch, true, m.id
	return row, err
}
