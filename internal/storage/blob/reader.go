package blob

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// Reader reads the blocks of one blob. It pins the bytes: its open file outlasts deletion and
// compaction, and erasure waits for it. It is safe for concurrent use.
type Reader struct {
	store          *Store
	mount          *mount
	key            Key
	layout         Layout
	file           vfs.File
	row            record
	referenceCount int // guarded by store.mu
}

// OpenReader returns a Reader, which the caller must close once, or core.ErrContentMissing. It
// succeeds for a corrupt blob, whose other blocks may be intact, and for a deleted blob that
// another Reader still pins.
func (s *Store) OpenReader(key Key) (*Reader, error) {
	if shared := s.shareReader(key, nil); shared != nil {
		return shared, nil
	}
	s.openingBlobs.add(key)
	defer s.openingBlobs.remove(key)
	var opened *Reader
	_, err := s.accessFile(key, func(m *mount, path string, row record) (err error) {
		opened, err = m.openBlobFile(key, path, row)
		return err
	})
	if err != nil {
		return nil, err
	}
	shared := s.shareReader(key, opened)
	if shared != opened {
		_ = opened.file.Close() // read-only
	}
	return shared, nil
}

// openBlobFile returns an unregistered Reader for the blob that row locates in the file at path.
func (m *mount) openBlobFile(key Key, path string, row record) (*Reader, error) {
	s := m.store
	if err := checkFormat(headerVersion, row.Encoding); err != nil {
		return nil, err
	}
	file, err := m.fs.Open(path)
	if err != nil {
		return nil, err
	}
	layout := s.GetLayout(key.Fingerprint, row.getRawSize())
	if row.Encoding.has(flagFragment) {
		h, err := readHeader(file, s.getTableEnd(row))
		if err == nil {
			err = checkFragmentID(key, h.key.Fingerprint)
		}
		if errors.Is(err, core.ErrCorrupt) {
			err = s.markCorrupt(key, err)
		}
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		layout.Fingerprint = h.key.Fingerprint
	}
	opened := &Reader{store: s, mount: m, key: key, layout: layout, file: file, row: row}
	if row.Segment == 0 && !row.Encoding.has(flagFragment) {
		if err := opened.matchFileLength(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return opened, nil
}

// shareReader references the Reader of key. If there is none it registers opened, which may be nil.
func (s *Store) shareReader(key Key, opened *Reader) *Reader {
	s.mu.Lock()
	defer s.mu.Unlock()
	reader := s.readers[key]
	if reader == nil || reader.mount.isOffline() { // The blob may have moved, or its disk returned.
		if opened == nil {
			return nil
		}
		reader, s.readers[key] = opened, opened
	}
	reader.referenceCount++
	return reader
}

// isPinned reports whether a Reader may still read the deleted blob key. A false result is final.
func (s *Store) isPinned(key Key) bool {
	// OpenReader adds to readers before it removes from openingBlobs, so this order misses no Reader.
	if s.openingBlobs.contains(key) {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.readers[key] != nil
}

// Close releases the pin.
func (r *Reader) Close() {
	r.store.mu.Lock()
	r.referenceCount--
	isLast := r.referenceCount == 0
	if isLast && r.store.readers[r.key] == r {
		delete(r.store.readers, r.key)
	}
	r.store.mu.Unlock()
	if isLast {
		_ = r.file.Close() // read-only
	}
}

// Layout returns the layout of the blob.
func (r *Reader) Layout() Layout { return r.layout }

// GetInfo describes the blob as it was when it was opened.
func (r *Reader) GetInfo() Info { return r.row.getInfo(r.key) }

// ReadBlock returns encoded block index, verified, in buffer, whose capacity must be MaxProofSize
// more than Layout.GetDataSize. On core.ErrCorrupt the blob is marked as corrupt.
func (r *Reader) ReadBlock(index int64, buffer []byte) ([]byte, error) {
	encoded, err := r.ReadUnverifiedBlock(index, buffer)
	if err != nil {
		return nil, err
	}
	if err := r.layout.VerifyBlock(index, encoded); err != nil {
		return nil, r.store.markCorrupt(r.key, err)
	}
	return encoded, nil
}

// ReadUnverifiedBlock is ReadBlock for a peer that calls Layout.DecodeBlock itself.
func (r *Reader) ReadUnverifiedBlock(index int64, buffer []byte) ([]byte, error) {
	if index < 0 || index >= r.layout.CountBlocks() {
		return nil, fmt.Errorf("%w: blob %s of %d bytes has no block %d", core.ErrInvalid, r.key, r.layout.Size, index)
	}
	offset, storedSize, err := r.locateBlock(index)
	if err != nil {
		return nil, r.store.checkRead(r.key, err)
	}
	proofOffset, proofSize := r.layout.getProofRange(index)
	encoded := buffer[:storedSize+proofSize]
	_, err = r.file.ReadAt(encoded[:storedSize], r.row.Offset+offset)
	if err == nil && proofSize > 0 {
		_, err = r.file.ReadAt(encoded[storedSize:], r.row.StoredSize+proofOffset)
	}
	return encoded, r.store.checkRead(r.key, err)
}

// checkRead marks the blob as corrupt if err reports a truncated file or an unreadable sector.
func (s *Store) checkRead(key Key, err error) error {
	if errors.Is(err, disk.ErrOffline) {
		return fmt.Errorf("%w: read blob %s: %w", core.ErrContentMissing, key, err)
	}
	if isDamage(err) {
		// Callers must not mistake the result for io.EOF, so it holds only the text of err.
		return s.markCorrupt(key, fmt.Errorf("%w: read blob %s: %s", core.ErrCorrupt, key, err.Error()))
	}
	return err
}

// accessFile calls access with the file of key, again if the blob has moved meanwhile. It marks a blob
// whose file is missing or truncated as corrupt.
func (s *Store) accessFile(key Key, access func(m *mount, path string, row record) error) (record, error) {
	unadopted := s.listUnadoptedMounts()
	for missingPath := ""; ; {
		isRescanning := s.IsRescanning()
		current, exists, err := s.recentRecords.getRecord(key, s.getRecord)
		if err != nil {
			return current, err
		}
		m, path := s.locateFile(key, current)
		switch {
		case exists && m != nil && path != missingPath:
			if err := access(m, path, current); !errors.Is(err, fs.ErrNotExist) {
				return current, s.checkRead(key, err)
			}
			missingPath = path
		case len(unadopted) > 0:
			if err := searchMounts(unadopted, key); err != nil {
				return current, err
			}
			unadopted = nil
		case m == nil:
			return current, fmt.Errorf("%w: blob %s is on disk %s: %w", core.ErrContentMissing, key, current.Disk, disk.ErrOffline)
		case isRescanning:
			return current, fmt.Errorf("%w: the rescan of the segments has not found blob %s yet", core.ErrUnavailable, key)
		case !exists:
			return current, fmt.Errorf("%w: blob %s is not in the catalog", core.ErrContentMissing, key)
		default:
			cause := fmt.Errorf("%w: blob %s: %s: %w", core.ErrContentMissing, key, path, fs.ErrNotExist)
			return current, s.markCorrupt(key, cause)
		}
	}
}

// locateFile returns the file that row names. The mount is nil if its disk is offline.
func (s *Store) locateFile(key Key, row record) (m *mount, path string) {
	if row.Segment != 0 {
		return s.data, s.getSegmentPath(row.Segment)
	}
	if m = s.findMount(row.Disk); m == nil {
		return nil, ""
	}
	return m, m.getFilePath(key)
}

// checkFileSize returns io.EOF if the file at path ends before the blocks and tables of the blob key.
func (m *mount) checkFileSize(key Key, path string, row record) error {
	info, err := m.fs.Stat(path)
	if err != nil || info.Size() >= m.store.getTableEnd(row) {
		return err
	}
	opened, err := m.openBlobFile(key, path, row) // The file may have been compressed since the row was written.
	if err != nil {
		return err
	}
	defer opened.file.Close()
	if opened.row == row {
		return io.EOF
	}
	return nil
}

// markCorrupt adds the blob to ListCorrupt and returns cause.
func (s *Store) markCorrupt(key Key, cause error) error {
	return errors.Join(cause, s.updateRecords([]Key{key}, func(t *transaction, key Key, current record) {
		if marked := current; !current.Corrupt {
			s.config.Logger.Error("blob is corrupt", "blob", key, "error", cause)
			coverage.Mark("corrupt blob found")
			marked.Corrupt = true
			t.replaceRecord(key, &current, &marked)
		}
	}))
}
