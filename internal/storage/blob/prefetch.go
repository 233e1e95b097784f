package blob

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// IsOnDisk reports whether the open file is on one of Config.Disks.
func (r *Reader) IsOnDisk() bool { return r.row.Disk != 0 }

// PrefetchBlock should precede each read of block index. If the blob is on a disk, it waits in that
// disk's queue, so that the read causes no seek of its own. It fails only if ctx ends.
func (r *Reader) PrefetchBlock(ctx context.Context, index int64, priority disk.Priority) error {
	if r.row.Disk == 0 || index < 0 || index >= r.layout.CountBlocks() {
		return nil
	}
	offset, size, _ := r.locateBlock(index) // the read reports an error
	return r.PrefetchRange(ctx, offset, int64(size), priority)
}

// PrefetchRange is PrefetchBlock for size stored bytes at offset.
func (r *Reader) PrefetchRange(ctx context.Context, offset, size int64, priority disk.Priority) error {
	if queued, ok := r.file.(*disk.File); ok {
		return queued.LoadRange(ctx, offset, size, priority)
	}
	return ctx.Err()
}
