package blob

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/platform/buffer"
)

// backgroundReadTimeout bounds a file operation of background work in Config.Directory. A disk detects its own stalls.
const backgroundReadTimeout = 30 * time.Second

var errStalled = fmt.Errorf("has not returned within %v", backgroundReadTimeout)

// timedFile keeps a read of blob that hangs from blocking its caller, and the locks that it holds. Since the stall may
// end, blob is marked as corrupt only if that read then fails.
type timedFile struct {
	vfs.File
	mount *mount
	blob  storedBlob
	// runningReads includes those that have timed out. hasStalled means that there was one.
	runningReads sync.WaitGroup
	hasStalled   atomic.Bool
}

// checkStall fails while a read of the blob of key that has timed out is still running.
func (m *mount) checkStall(key Key) error {
	if m.stalledBlobs.contains(key) {
		return newStallError(key)
	}
	return nil
}

func newStallError(key Key) error { return fmt.Errorf("a read of blob %s %w", key, errStalled) }

// listStalledExtents returns the extents that have a blob for which checkStall fails.
func (m *mount) listStalledExtents() (extents []uint64) {
	for _, key := range m.stalledBlobs.listKeys() {
		// After an error, the compaction of the extent fails at checkStall.
		if row, exists, _ := m.catalog.getRecord(key); exists && row.Disk == m.id && row.Extent != 0 {
			extents = append(extents, row.Extent)
		}
	}
	return extents
}

// runWithTimeout returns errStalled if access, a file operation for b, takes longer than backgroundReadTimeout. b is then
// in stalled until access has returned, and discard has run. Since access may outlast the store, it must not use Config.DB.
func (m *mount) runWithTimeout(b storedBlob, stalled *keySet, access func() error, discard func()) error {
	if m.disk != nil {
		return access()
	}
	result := make(chan error, 1)
	go func() { result <- access() }()
	timer := time.NewTimer(backgroundReadTimeout)
	defer timer.Stop()
	select {
	case err := <-result:
		return err
	case <-timer.C:
	}
	stalled.add(b.key)
	go func() {
		err := <-result
		discard()
		if lateReads := m.mounts.lateReads; lateReads.Enter() {
			_ = m.checkRead(b, err) // The caller has left. The next read repeats a mark that fails.
			lateReads.Leave()
		}
		stalled.remove(b.key)
	}()
	return newStallError(b.key)
}

// openTimedFile opens the file that holds b. In Config.Directory, it returns a timedFile.
func (m *mount) openTimedFile(b storedBlob) (vfs.File, error) {
	if m.disk != nil {
		return m.openBlobFile(b)
	}
	if err := m.checkStall(b.key); err != nil {
		return nil, err
	}
	var file vfs.File
	openFile := func() (err error) {
		file, err = m.openBlobFile(b)
		return err
	}
	closeFile := func() {
		if file != nil {
			_ = file.Close() // read-only
		}
	}
	if err := m.runWithTimeout(b, &m.stalledBlobs, openFile, closeFile); err != nil {
		return nil, err
	}
	return &timedFile{File: file, mount: m, blob: b}, nil
}

// openTimedCopy is openCopy for background work that continues with other blobs after an error.
func (m *mount) openTimedCopy(b storedBlob) (*Reader, error) {
	return m.openCopyWith(b, m.openTimedFile)
}

func (f *timedFile) ReadAt(destination []byte, offset int64) (int, error) {
	var count int
	scratch := buffer.New(len(destination)) // The read may outlast destination.
	f.runningReads.Add(1)
	err := f.mount.runWithTimeout(f.blob, &f.mount.stalledBlobs, func() (err error) {
		defer f.runningReads.Done()
		count, err = f.File.ReadAt(scratch.Data, offset)
		return err
	}, scratch.Release)
	if errors.Is(err, errStalled) {
		f.hasStalled.Store(true)
		return 0, err
	}
	defer scratch.Release()
	return copy(destination, scratch.Data[:count]), err
}

// Close leaves the file open until the reads that have timed out return.
func (f *timedFile) Close() error {
	if !f.hasStalled.Load() {
		return f.File.Close()
	}
	go func() {
		f.runningReads.Wait()
		_ = f.File.Close() // read-only
	}()
	return nil
}
