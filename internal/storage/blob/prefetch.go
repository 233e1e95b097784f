package blob

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/platform/directio"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// IsOnDisk reports whether the open file is on one of Config.Disks.
func (r *Reader) IsOnDisk() bool { return r.row.Disk != 0 }

// PrefetchBlock should precede each read of block index. If the blob is on a disk, it waits in that
// disk's queue, so that the read causes no seek of its own. A blob of up to 4 blocks is loaded whole, with its
// tables. It fails only if ctx ends.
func (r *Reader) PrefetchBlock(ctx context.Context, index int64, priority disk.Priority) error {
	return r.prefetchBlock(ctx, index, disk.Load{Priority: priority})
}

// PrefetchRun is PrefetchBlock for a caller that reads the whole blob. It loads about 8 blocks around index in one
// transfer, so that the calls for the others do no I/O.
func (r *Reader) PrefetchRun(ctx context.Context, index int64, priority disk.Priority) error {
	return r.prefetchBlock(ctx, index, disk.Load{Priority: priority, IsSequential: true})
}

// prefetchBlock completes load with the range of block index. If load has no span, it gets that of the blob.
func (r *Reader) prefetchBlock(ctx context.Context, index int64, load disk.Load) error {
	if load.Priority == disk.Foreground {
		r.mount.mounts.hotTier.recordRead(storedBlob{r.key, r.row}, index)
	}
	if !r.IsOnDisk() || index < 0 || index >= r.layout.CountBlocks() {
		return nil
	}
	config := r.mount.config
	load.Offset, load.Size = 0, 1
	// A blob of one window is loaded before its offset table is read, which would cost another seek.
	size := r.getSpan().Size
	if size > config.getWindowSize() || !load.IsSequential && size > config.getWindowSize()/2 {
		offset, size, err := r.locateBlock(index)
		_ = r.checkRead(err) // The read reports the error, unless ctx has ended.
		load.Offset, load.Size = offset, int64(size)
	} else if load.Span != (disk.Span{}) {
		load.Size = config.getFileSize(r.row)
	}
	return r.prefetchRange(ctx, load)
}

// EvictBlocks removes the blocks up to index from the page cache, if the blob has its own file in Config.Directory.
func (r *Reader) EvictBlocks(index int64) {
	if offset, size, err := r.locateBlock(index); err == nil && r.row.getPosition() == (Position{}) {
		directio.Evict(r.file, 0, offset+int64(size))
	}
}

// getSpan returns the part of the file that the blob occupies.
func (r *Reader) getSpan() disk.Span {
	if r.row.Extent != 0 {
		return r.row.getSpan()
	}
	return disk.Span{Size: r.mount.config.getFileSize(r.row)}
}

// prefetchRange takes a load whose offset is relative to the first stored byte. It marks a blob with a bad sector
// as corrupt, because a hedge may have ended ctx, so that no read follows. The blocks of one that does may be intact.
func (r *Reader) prefetchRange(ctx context.Context, load disk.Load) error {
	queued, isOnDisk := r.file.(*disk.File)
	if !isOnDisk {
		return ctx.Err()
	}
	if load.Span == (disk.Span{}) {
		load.Span = r.getSpan()
	}
	load.Offset += r.row.Offset - load.Span.Offset
	if err := queued.LoadRange(ctx, load); load.Span == r.getSpan() {
		_ = r.checkRead(err)
	}
	return ctx.Err()
}

// describeScan returns the load for background work that reads the neighbors of the blob too.
func (r *Reader) describeScan() disk.Load {
	load := disk.Load{Priority: disk.Background, IsSequential: true}
	if r.row.isInDiskExtent() {
		load.Span.Size = r.mount.catalog.getExtent(r.row.getExtentID()).Length
	}
	return load
}

// fileReader reads the blocks and the trailer of a large blob as they are, for a copy.
type fileReader struct {
	ctx    context.Context //nolint:containedctx // io.ReaderAt has no parameter for it
	source *Reader
}

func (f fileReader) ReadAt(buffer []byte, offset int64) (int, error) {
	load := f.source.describeScan()
	load.Offset, load.Size = offset, int64(len(buffer))
	if err := f.source.prefetchRange(f.ctx, load); err != nil {
		return 0, err
	}
	count, err := f.source.file.ReadAt(buffer, f.source.row.Offset+offset)
	return count, f.source.checkRead(err)
}
