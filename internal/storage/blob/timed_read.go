package blob

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/platform/buffer"
)

// backgroundReadTimeout bounds a read of background work in Config.Directory. A disk detects its own stalls.
const backgroundReadTimeout = 30 * time.Second

// timedFile keeps a read of blob that hangs from blocking its caller, and the locks that it holds. Since the stall may
// end, blob is marked as corrupt only if that read then fails.
type timedFile struct {
	vfs.File
	mount *mount
	blob  storedBlob
	// stalledReads are those that have timed out. hasStalled means that there was one.
	stalledReads sync.WaitGroup
	hasStalled   atomic.Bool
}

// checkStall fails while a read of the blob of key that has timed out is still running.
func (m *mount) checkStall(key Key) error {
	if m.stalledBlobs.contains(key) {
		return newStallError(key)
	}
	return nil
}

func newStallError(key Key) error {
	return fmt.Errorf("a read of blob %s has not returned within %v", key, backgroundReadTimeout)
}

// openTimedCopy is openCopy for background work that continues with other blobs after an error.
func (m *mount) openTimedCopy(b storedBlob) (*Reader, error) {
	if err := m.checkStall(b.key); err != nil {
		return nil, err
	}
	reader, err := m.openCopy(b)
	if err == nil && m.disk == nil {
		reader.file = &timedFile{File: reader.file, mount: m, blob: b}
	}
	return reader, err
}

func (f *timedFile) ReadAt(destination []byte, offset int64) (int, error) {
	var count int
	var err error
	scratch, finished := buffer.New(len(destination)), make(chan struct{}) // The read may outlast destination.
	go func() {
		defer close(finished)
		count, err = f.File.ReadAt(scratch.Data, offset)
	}()
	timer := time.NewTimer(backgroundReadTimeout)
	defer timer.Stop()
	select {
	case <-finished:
		defer scratch.Release()
		return copy(destination, scratch.Data[:count]), err
	case <-timer.C:
	}
	f.mount.stalledBlobs.add(f.blob.key)
	f.hasStalled.Store(true)
	f.stalledReads.Go(func() {
		<-finished
		scratch.Release()
		if lateReads := f.mount.mounts.lateReads; lateReads.Enter() {
			_ = f.mount.checkRead(f.blob, err) // The caller has left. The next read repeats a mark that fails.
			lateReads.Leave()
		}
		f.mount.stalledBlobs.remove(f.blob.key)
	})
	return 0, newStallError(f.blob.key)
}

// Close leaves the file open until the reads that have timed out return.
func (f *timedFile) Close() error {
	if !f.hasStalled.Load() {
		return f.File.Close()
	}
	go func() {
		f.stalledReads.Wait()
		_ = f.File.Close() // read-only
	}()
	return nil
}
