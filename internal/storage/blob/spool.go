package blob

import (
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// Spool is a temporary file of raw blocks. Nothing sends it to the disk, so it normally stays in the
// page cache. One goroutine may append while another reads.
type Spool struct {
	file *uploadFile
	size int64
	// isAnonymous marks a result of CreateAnonymousSpool.
	isAnonymous bool
}

// SpoolEntry locates a block in a Spool.
type SpoolEntry struct {
	offset   int64
	size     int
	checksum uint32
}

// CreateSpool returns an empty Spool, which counts as an unsealed upload.
func (t *mountTable) CreateSpool() (*Spool, error) {
	file, err := t.data.createUploadFile(1, disk.Foreground)
	if err != nil {
		return nil, err
	}
	return &Spool{file: file}, nil
}

// CreateAnonymousSpool returns an empty Spool for a cache. Its file has no name, and counts only against the free space.
func (t *mountTable) CreateAnonymousSpool() (*Spool, error) {
	s, err := t.CreateSpool()
	if err != nil {
		return nil, err
	}
	if err := s.file.removeName(); err != nil {
		return nil, errors.Join(err, s.file.File.Close())
	}
	s.isAnonymous = true
	return s, nil
}

// AppendBlock writes data. After an error, the earlier blocks stay readable.
func (s *Spool) AppendBlock(data []byte) (SpoolEntry, error) {
	m, size := s.file.mount, int64(len(data))
	entry := SpoolEntry{offset: s.size, size: len(data), checksum: crc32.Checksum(data, castagnoli)}
	if m.mounts.selectUploadMount(size) != m || s.isAnonymous && !m.mounts.hasHeadroom(size, moveHeadroomPercent) {
		return entry, fmt.Errorf("%w: %s has no headroom for a spool", core.ErrNoSpace, m.directory)
	}
	if err := m.admitWrite(size); err != nil {
		return entry, err
	}
	if s.size += size; !s.isAnonymous {
		m.mounts.unsealedBytes.Add(size)
	}
	_, err := s.file.WriteAt(data, entry.offset)
	return entry, classifyWriteError(err)
}

// ReadBlock returns the block of entry in buffer. It verifies the checksum, because the block becomes
// the source of all replicas without being hashed again.
func (s *Spool) ReadBlock(entry SpoolEntry, buffer []byte) ([]byte, error) {
	data := buffer[:entry.size]
	if _, err := s.file.ReadAt(data, entry.offset); err != nil {
		return nil, err
	}
	if crc32.Checksum(data, castagnoli) != entry.checksum {
		return nil, fmt.Errorf("%w: spooled block at offset %d fails its checksum", core.ErrCorrupt, entry.offset)
	}
	return data, nil
}

// Close removes the file. It must be called exactly once, after the last append. A read that overlaps it may fail.
func (s *Spool) Close() error {
	if s.isAnonymous {
		s.file.mount.mounts.releaser.releaseFile(s.file.File, Key{})
		return nil
	}
	s.file.mount.mounts.unsealedBytes.Add(-s.size)
	return s.file.Close()
}
