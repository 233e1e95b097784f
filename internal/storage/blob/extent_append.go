package blob

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/directio"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	// A run is what one append writes and syncs. It is due at half of its maximum size.
	maxRunDivisor = 8
	// batchDelayEpochs is the time for which a disk's appends and erasures wait for others.
	batchDelayEpochs = 3
)

// getMaxRunSize is also the size of the largest blob that an extent takes. A file of that size is a run of its own.
func (c *Config) getMaxRunSize() int64 { return c.ExtentSize / maxRunDivisor }

func (c *Config) getBatchDelay() time.Duration {
	return max(batchDelayEpochs*c.Epochs.Interval(), compactionDelay)
}

// getPackedSize returns the size of a large blob as a record: a header, the bytes of its file, and padding.
func (c *Config) getPackedSize(row record) int64 { return alignOffset(headerSize + c.getFileSize(row)) }

func (c *Config) fitsExtent(row record) bool { return row.StoredSize <= c.getMaxRunSize() }

func alignOffset(offset int64) int64 {
	return (offset + diskBlockSize - 1) / diskBlockSize * diskBlockSize
}

// runWriter writes consecutive bytes to an extent, and sends them to the disk in windows.
type runWriter struct {
	file       *disk.File
	windowSize int64
	// The bytes from writebackOffset to offset are only in the page cache.
	writebackOffset, offset int64
}

func (x *extentSet) newRunWriter(file vfs.File, offset int64) *runWriter {
	windowSize := x.mount.config.getWindowSize()
	return &runWriter{file: file.(*disk.File), windowSize: windowSize, writebackOffset: offset, offset: offset}
}

func (w *runWriter) Write(data []byte) (int, error) {
	count, err := w.file.WriteAt(data, w.offset)
	if w.offset += int64(count); err == nil && w.offset-w.writebackOffset >= w.windowSize {
		err = w.writeBack()
	}
	return count, classifyWriteError(err)
}

func (w *runWriter) writeBack() error {
	start := w.writebackOffset
	if w.writebackOffset = w.offset; start == w.offset {
		return nil
	}
	size := w.offset - start
	if err := w.file.WriteBack(start, size, disk.Background); err != nil {
		return err
	}
	// Blobs that clients read are in the hot tier, and the next window can reuse these pages.
	_, err := disk.Control(w.file, func(raw vfs.File) (struct{}, error) {
		directio.Evict(raw, start, size)
		return struct{}{}, nil
	})
	return err
}

// syncRun makes the bytes durable. Sync alone would bypass the disk's queue.
func (w *runWriter) syncRun() error {
	if err := w.writeBack(); err != nil {
		return err
	}
	return w.file.Sync()
}

// packBlobs is appendBlobs for a caller without extentLock.
func (x *extentSet) packBlobs(ctx context.Context, source *mount, blobs []storedBlob) error {
	x.mount.extentLock.acquire()
	defer x.mount.extentLock.release()
	return x.appendBlobs(ctx, source, blobs)
}

// appendBlobs moves blobs from source to the active extent, with one run and one sync. It skips those that have changed
// or are changing, and continues past an unreadable one. A crash can leave both copies, of which adoption
// removes the one that the row does not name. Open Readers keep the old one.
func (x *extentSet) appendBlobs(ctx context.Context, source *mount, blobs []storedBlob) error {
	x.isAppending.Store(true)
	defer x.isAppending.Store(false)
	if x.mount.isDraining() { // RemoveDisk may have found the disk empty and idle since it was selected.
		return nil
	}
	blobs, release, err := source.claimBlobs(blobs)
	defer release()
	if err != nil || len(blobs) == 0 {
		return err
	}
	extent, writer, err := x.openActiveExtent()
	if err != nil {
		return classifyWriteError(err)
	}
	run := &run{extent: x.mount.getExtentID(extent), end: writer.offset, config: x.mount.config}
	err = errors.Join(run.copyBlobs(ctx, source, blobs, writer), writer.file.Close())
	var surplus []storedBlob
	if err == nil {
		surplus, err = x.commitRun(run)
	}
	if err != nil {
		x.abandonExtent(extent)
		return errors.Join(err, x.mount.mounts.removeSurplus(surplus))
	}
	if x.getUsage(extent) == (extentUsage{}) { // No source was readable, and the rescan removes the empty file.
		x.abandonExtent(extent)
	}
	coverage.Mark("blobs appended to an extent")
	if run.end >= x.mount.config.ExtentSize {
		x.active.Store(0)
		err = x.writeIndex(extent)
	}
	return errors.Join(err, run.readErr, x.mount.mounts.removeSurplus(surplus))
}

// openActiveExtent returns a writer at the end of the active extent, which it creates if there is none.
func (x *extentSet) openActiveExtent() (extent uint64, _ *runWriter, _ error) {
	m := x.mount
	if extent = x.active.Load(); extent != 0 {
		// An append to a truncated extent would hide the loss behind a hole.
		length, isExpected, err := x.checkLength(extent)
		if err != nil {
			return 0, nil, err
		}
		if isExpected {
			file, err := m.fs.OpenReadWrite(m.getExtentPath(extent), writeCategory)
			if err != nil {
				return 0, nil, err
			}
			return extent, x.newRunWriter(file, alignOffset(length)), nil
		}
	}
	extent = core.NewShortID[uint64]()>>1 | 1
	file, err := m.createExtent(extent)
	if err != nil {
		return 0, nil, err
	}
	m.disk.PinFile(m.getExtentPath(extent))
	x.active.Store(extent)
	return extent, x.newRunWriter(file, 0), nil
}

// commitRun points the rows at the durable records of r, and returns the copies that no row names anymore.
func (x *extentSet) commitRun(r *run) (surplus []storedBlob, _ error) {
	// The sync of a file that was removed or replaced meanwhile succeeds, and preserves nothing.
	length, err := x.mount.measureExtent(r.extent.number)
	if err != nil || len(r.copies) == 0 {
		return nil, err
	}
	if length != r.end {
		return nil, fmt.Errorf("%s has %d bytes after an append, expected %d",
			x.mount.getExtentPath(r.extent.number), length, r.end)
	}
	if surplus, err = x.mount.switchRows(r.copies); err != nil {
		return surplus, err
	}
	return surplus, x.recordLength(r.extent.number, length)
}

// run is one append to an extent.
type run struct {
	config *Config
	extent extentID
	end    int64
	copies []relocation
	// readErr is the last failure of a source.
	readErr error
}

// copyBlobs writes the records and syncs them. It fails only if the extent does.
func (r *run) copyBlobs(ctx context.Context, source *mount, blobs []storedBlob, writer *runWriter) error {
	output := bufio.NewWriterSize(writer, r.config.BlockSize)
	for _, b := range blobs {
		reader, err := source.openSource(b)
		if err != nil {
			r.readErr = err
			continue
		}
		if !reader.row.awaitsCompression() { // The file may have turned out to be an earlier form.
			err = r.copyBlob(ctx, reader, output)
		}
		if reader.Close(); err != nil {
			return err
		}
	}
	if err := output.Flush(); err != nil {
		return err
	}
	return writer.syncRun()
}

// copyBlob completes the record with zeros if source fails, so that the next one starts where its header says.
func (r *run) copyBlob(ctx context.Context, source *Reader, output *bufio.Writer) error {
	packed := source.row
	packed.Disk, packed.Extent, packed.Offset = r.extent.disk, r.extent.number, r.end+headerSize
	packed.PackedSize = r.config.getPackedSize(packed)
	if _, err := output.Write(encodeRecordHeader(storedBlob{source.key, packed})); err != nil {
		return err
	}
	size := r.config.getFileSize(packed)
	copiedSize, readErr := io.CopyN(output, io.NewSectionReader(fileReader{ctx, source}, 0, size), size)
	if _, err := io.CopyN(output, zeroReader{}, packed.PackedSize-headerSize-copiedSize); err != nil {
		return err
	}
	if readErr != nil {
		r.readErr = readErr
	}
	r.end += packed.PackedSize
	copied := relocation{source: storedBlob{source.key, source.row}, copy: packed, isIncomplete: readErr != nil}
	r.copies = append(r.copies, copied)
	return ctx.Err()
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}
