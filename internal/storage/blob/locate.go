package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// IsRescanning reports whether the catalog is being rebuilt from the segments, because one of the two
// was lost or rolled back. The store serves requests meanwhile.
func (t *mountTable) IsRescanning() bool {
	return !core.IsClosed(t.data.extentsAdopted) && t.catalog.getState().NeedsRescan
}

// mayLackRows reports whether a rescan may still find a blob in a segment or an extent.
func (t *mountTable) mayLackRows() bool {
	isScanning := func(m *mount) bool { return !core.IsClosed(m.extentsAdopted) }
	return t.IsRescanning() || slices.ContainsFunc(*t.diskMounts.Load(), isScanning)
}

// accessBlob calls access with the copy that the row of key names, and again if the blob has moved meanwhile.
// It marks a blob whose file is missing or truncated as corrupt.
func (t *mountTable) accessBlob(key Key, access func(*mount, storedBlob) error) (record, error) {
	unadopted := t.listUnadoptedMounts()
	var missing *Position
	for {
		mayLackRows := t.mayLackRows()
		current, exists, err := t.catalog.getRecord(key)
		if err != nil {
			return current, err
		}
		m, b := t.findMount(current.Disk), storedBlob{key, current}
		switch {
		case exists && m != nil && (missing == nil || *missing != current.getPosition()):
			err := access(m, b)
			if !isMissing(err) {
				return current, m.checkRead(b, err)
			}
			missing = new(current.getPosition())
		case len(unadopted) > 0:
			if err := searchMounts(unadopted, key); err != nil {
				return current, err
			}
			unadopted = nil
		case m == nil:
			return current, fmt.Errorf("%w: blob %s is on disk %s: %w",
				core.ErrContentMissing, key, current.Disk, disk.ErrOffline)
		case mayLackRows:
			return current, fmt.Errorf("%w: the rescan has not found blob %s yet", core.ErrUnavailable, key)
		case !exists:
			return current, fmt.Errorf("%w: blob %s is not in the catalog", core.ErrContentMissing, key)
		default:
			return current, m.markMissing(b)
		}
	}
}

func (m *mount) markMissing(b storedBlob) error {
	cause := fmt.Errorf("%w: blob %s: %s: %w", core.ErrContentMissing, b.key, m.getPath(b), fs.ErrNotExist)
	return m.catalog.markCorrupt(b, cause)
}

// getPath returns the file that holds b.
func (m *mount) getPath(b storedBlob) string {
	if b.Extent != 0 {
		return m.getExtentPath(b.Extent)
	}
	return m.getFilePath(b.key)
}

// checkCopy returns io.EOF if the file of b ends before its blocks and tables. It reads nothing if the file has the
// expected length.
func (m *mount) checkCopy(b storedBlob) error {
	if m.stalledStats.contains(b.key) {
		return newStallError(b.key)
	}
	var length fileLength
	measureFile := func() (err error) {
		length, err = m.measureFile(b)
		return err
	}
	if err := m.runWithTimeout(b, &m.stalledStats, measureFile, func() {}); err != nil {
		return err
	}
	switch isComplete := length.bytes >= m.config.getCheckedEnd(b.record); {
	case isComplete && length.isExpected:
		return nil
	case isComplete:
		err := m.extents.checkHeaders(b)
		if errors.Is(err, errRecordErased) && m.hasIntactBlocks(context.Background(), b) {
			return nil
		}
		return err
	case b.Extent != 0:
		return io.EOF
	}
	opened, err := m.openTimedCopy(b) // The file may have been compressed since the row was written.
	if err != nil {
		return err
	}
	defer opened.Close()
	if opened.row == b.record {
		return io.EOF
	}
	return nil
}

// checkRead marks b as corrupt if err reports a truncated file, an unreadable sector or a lack of permission.
func (m *mount) checkRead(b storedBlob, err error) error {
	switch {
	case IsLost(err):
		return err
	case errors.Is(err, disk.ErrOffline):
		return fmt.Errorf("%w: read blob %s: %w", core.ErrContentMissing, b.key, err)
	case isDamage(err), errors.Is(err, fs.ErrPermission):
		// Callers must not mistake the result for io.EOF, so it holds only the text of err.
		return m.catalog.markCorrupt(b, fmt.Errorf("%w: read blob %s: %s", core.ErrCorrupt, b.key, err.Error()))
	}
	return err
}

// isDamage reports whether the error of a read means a truncated file, an unreadable sector, or an inode
// that the file system has found corrupt.
func isDamage(err error) bool {
	const errnoCorrupted = syscall.Errno(117) // EFSCORRUPTED, which package syscall has only on some systems
	damages := []error{io.EOF, syscall.EIO, syscall.EBADMSG, errnoCorrupted}
	return slices.ContainsFunc(damages, func(damage error) bool { return errors.Is(err, damage) })
}
