package blob

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/directio"
)

const (
	// releaseStepSize is the number of bytes that one truncation frees.
	releaseStepSize = 4 << 20
	// A truncation is followed by a pause of releaseSpacing times its duration.
	releaseSpacing = 3
	// After maxReleaseDuration, or beyond maxReleaseCount files, the blocks are freed at once.
	maxReleaseDuration = 30 * time.Second
	maxReleaseCount    = 256
	// readerPollInterval separates the checks whether a reader still has the file open.
	readerPollInterval = 100 * time.Millisecond
)

// releaser frees the blocks of the unlinked files of Config.Directory in steps. A file system that discards them
// all at once delays every fsync on the device until it has finished. See journal/gradual-release.md.
type releaser struct {
	group     *core.Group
	fileSlots *semaphore.Weighted
	// stepLock is held across a truncation and its pause.
	stepLock ioLock
	// openingBlobs may have been looked up for a Reader that is not in the readerTable yet.
	openingBlobs keySet
}

func newReleaser() *releaser {
	return &releaser{
		group: core.NewGroup(), fileSlots: semaphore.NewWeighted(maxReleaseCount), stepLock: make(ioLock, 1),
	}
}

// releaseFile closes the file of key, which is open for writing. If it has no link, it first shrinks in the
// background, once no reader has it open.
func (r *releaser) releaseFile(file vfs.File, key Key) {
	size := directio.MeasureUnlinkedFile(file)
	isStarted := size > releaseStepSize && r.fileSlots.TryAcquire(1) && r.group.Go(func() {
		defer r.fileSlots.Release(1)
		defer file.Close()
		r.shrinkFile(file, key, size)
	})
	if !isStarted {
		_ = file.Close() // Its bytes are synced or not needed.
	}
}

// shrinkFile returns after any error, because closing the file frees the remaining blocks.
func (r *releaser) shrinkFile(file vfs.File, key Key, size int64) {
	ctx, cancel := context.WithTimeout(r.group.Context(), maxReleaseDuration)
	defer cancel()
	for r.openingBlobs.contains(key) && ctx.Err() == nil { // An open may have resolved the name before the unlink.
		core.Sleep(ctx, readerPollInterval)
	}
	for size > releaseStepSize && ctx.Err() == nil {
		nextSize := (size - 1) / releaseStepSize * releaseStepSize
		switch isTruncated, err := r.runStep(ctx, file, nextSize); {
		case err != nil:
			return
		case isTruncated:
			size = nextSize
		default:
			core.Sleep(ctx, readerPollInterval)
		}
	}
}

func (r *releaser) runStep(ctx context.Context, file vfs.File, size int64) (isTruncated bool, err error) {
	r.stepLock.acquire()
	defer r.stepLock.release()
	start := time.Now()
	if isTruncated, err = directio.TruncateUnshared(file, size); isTruncated {
		core.Sleep(ctx, releaseSpacing*time.Since(start))
	}
	return isTruncated, err
}

// removeBlobFile is removeFile for the file of key. A power cut may restore a shorter file, so the removal of
// its row must be durable.
func (m *mount) removeBlobFile(key Key) error {
	path := m.getFilePath(key)
	if m.disk != nil { // No small save waits for a disk.
		return m.removeFile(path)
	}
	if info, err := m.fs.Stat(path); err == nil && info.Size() > releaseStepSize {
		if file, err := m.fs.OpenReadWrite(path, writeCategory); err == nil {
			defer m.mounts.releaser.releaseFile(file, key)
		}
	}
	return m.removeFile(path)
}
