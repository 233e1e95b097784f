package blob

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Reader reads the blocks of one blob. It pins the bytes: its open file outlasts deletion and
// compaction, and erasure waits for it. It is safe for concurrent use.
type Reader struct {
	mount  *mount
	key    Key
	row    record
	layout Layout
	file   vfs.File
	// digest is that of a fragment, once its trailer has been read.
	digest atomic.Pointer[core.Fingerprint]

	// readers is nil for a Reader that pins nothing but its file.
	readers        *readerTable
	referenceCount int // guarded by readers.mu
}

// openCopy returns a Reader that no readerTable has. It reads nothing from an extent.
func (m *mount) openCopy(b storedBlob) (*Reader, error) { return m.openCopyWith(b, m.openBlobFile) }

func (m *mount) openBlobFile(b storedBlob) (vfs.File, error) {
	if b.isInDiskExtent() { // The kernel would read ahead into other blobs, and bypass the disk's queue.
		return m.fs.Open(m.getPath(b), vfs.RandomReadsOption)
	}
	return m.fs.Open(m.getPath(b))
}

// openCopyWith is openCopy that gets the file from openFile.
func (m *mount) openCopyWith(b storedBlob, openFile func(storedBlob) (vfs.File, error)) (*Reader, error) {
	if err := checkFormat(headerVersion, headerVersion, b.Encoding); err != nil {
		return nil, err
	}
	file, err := openFile(b)
	if err != nil {
		return nil, err
	}
	r := &Reader{mount: m, key: b.key, row: b.record, file: file}
	r.layout = m.config.getLayout(b.key.Fingerprint, b.getRawSize())
	switch {
	case b.Extent != 0:
	case b.Encoding.has(flagFragment):
		r.layout, err = r.LoadLayout()
	default:
		err = r.matchFileLength()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

// Close releases the pin.
func (r *Reader) Close() {
	if r.readers == nil || r.readers.releaseReader(r) {
		_ = r.file.Close() // read-only
	}
}

// Layout returns the layout of the blob. The blocks of a fragment verify only against that of LoadLayout.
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
	layout, err := r.LoadLayout()
	if err != nil {
		return nil, err
	}
	if err := layout.VerifyBlock(index, encoded); err != nil {
		return nil, r.markCorrupt(err)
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
		return nil, r.checkRead(err)
	}
	proofOffset, proofSize := r.layout.getProofRange(index)
	encoded := buffer[:storedSize+proofSize]
	_, err = r.file.ReadAt(encoded[:storedSize], r.row.Offset+offset)
	if err == nil && proofSize > 0 {
		_, err = r.file.ReadAt(encoded[storedSize:], r.row.Offset+r.row.StoredSize+proofOffset)
	}
	return encoded, r.checkRead(err)
}

func (r *Reader) checkRead(err error) error { return r.mount.checkRead(storedBlob{r.key, r.row}, err) }

func (r *Reader) markCorrupt(cause error) error {
	return r.mount.catalog.markCorrupt(storedBlob{r.key, r.row}, cause)
}
