package blob

import (
	"context"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// Blobs that format 1 wrote, or whose upload left blocks uncompressed, are compressed in the background.
// They keep their keys, so the index is not involved. Compaction rewrites the small ones. A large one gets
// a shorter file under the same name, and an open compares the file's length with the row.

const (
	recompressionInterval = 5 * time.Second
	// scanDelayPerBlob lengthens the interval, so that scans of the catalog use a few percent of one core.
	scanDelayPerBlob = 20 * time.Microsecond
)

func (r record) awaitsCompression() bool { return !r.Encoding.has(flagFinal) && !r.Corrupt }

func (u extentUsage) awaitsCompression() bool { return u.FinalBytes < u.LiveBytes }

// CountUncompressed returns the number of blobs that await compression.
func (u Usage) CountUncompressed() int64 { return u.BlobCount - u.FinalCount }

// copyStoredForm returns r with the sizes and the encoding of source.
func (r record) copyStoredForm(source record) record {
	r.StoredSize, r.SavedBytes, r.Encoding = source.StoredSize, source.SavedBytes, source.Encoding
	return r
}

// compressor compresses the blobs that have their own file.
type compressor struct {
	mounts *mountTable
}

func (c *compressor) run(ctx context.Context) {
	t := c.mounts
	for core.Sleep(ctx, core.ComputeTickDelay(recompressionInterval)) {
		if t.catalog.getState().Totals.CountUncompressed() == 0 {
			continue
		}
		fileCount, err := c.compressFiles(ctx)
		if err != nil && ctx.Err() == nil {
			t.config.Logger.Warn("some blobs were not compressed", "error", err)
		}
		core.Sleep(ctx, time.Duration(fileCount)*scanDelayPerBlob)
	}
}

// compressFiles makes one pass over the rows of the files, and continues after a failure.
func (c *compressor) compressFiles(ctx context.Context) (fileCount int, lastErr error) {
	for _, m := range c.mounts.listMounts() {
		err := m.catalog.visitBlobs(tableFiles.appendDisk(m.id), Key{}, func(b storedBlob) error {
			if fileCount++; b.awaitsCompression() && !b.Pending {
				if err := m.compressFile(ctx, b.key); err != nil && !IsLost(err) {
					lastErr = err
				}
			}
			return ctx.Err()
		})
		if err != nil {
			return fileCount, err
		}
	}
	return fileCount, lastErr
}

// movesBeforeCompression reports whether the file of row should leave m as it is.
func (m *mount) movesBeforeCompression(row record) bool {
	isLeaving := m.disk == nil && !m.config.fitsExtent(row) || m.mounts.HasDisks() && m.isShortOfSpace()
	return m.isDraining() || isLeaving && m.canMove(row)
}

// compressFile makes the blob key final, if its file is in m.
func (m *mount) compressFile(ctx context.Context, key Key) error {
	m.mounts.changingBlobs.addExclusive(key)
	defer m.mounts.changingBlobs.remove(key)
	row, exists, err := m.catalog.getRecord(key)
	if !exists || !m.isNamedFile(row) || m.movesBeforeCompression(row) {
		return err
	}
	// OpenReader may return a shared Reader, whose file has been replaced or moved.
	source, err := m.openSource(storedBlob{key, row})
	if err != nil {
		return err
	}
	defer source.Close()
	final := source.row
	if !final.Encoding.has(flagFinal) {
		if final, err = source.rewriteFile(ctx); err != nil {
			return err
		}
	}
	final.Encoding |= flagFinal
	isDeleted := true
	err = m.catalog.updateRecords([]Key{key}, func(t *transaction, key Key, current record) {
		isDeleted = false
		t.replaceRecord(key, &current, new(current.copyStoredForm(final)))
	})
	m.queueMove(final) // It may now fit an extent.
	if err != nil || !isDeleted {
		return err
	}
	// The rename may have followed the unlink of a concurrent Delete, whose row may not be durable yet.
	if err := m.catalog.syncCatalog(); err != nil {
		return err
	}
	return m.unlinkFiles(key)
}

// rewriteFile replaces the file of r if compression shortens it, and returns the stored form of the result.
func (r *Reader) rewriteFile(ctx context.Context) (record, error) {
	// Both forms exist for a while. Taking at most half of the free space leaves the rest to saves.
	if err := r.mount.admitWrite(2 * r.row.StoredSize); err != nil {
		return r.row, err
	}
	if isShorter, err := r.predictShorterFile(ctx); err != nil || !isShorter {
		return r.row, err
	}
	file, err := r.mount.createUploadFile(1, disk.Background)
	if err != nil {
		return r.row, err
	}
	w := &Writer{mounts: r.mount.mounts, file: file, expectedSize: r.row.StoredSize, isDirect: true}
	defer w.Close()
	err = r.visitFinalBlocks(ctx, func(block StoredBlock, end Checkpoint, _ int) (bool, error) {
		err := w.AppendStoredBlock(block, end)
		if err == nil && w.file != file { // the Writer has continued on a disk, to which the blob will move first
			err = fmt.Errorf("%w: %s cannot hold a second form of blob %s", core.ErrNoSpace, r.mount.directory, r.key)
		}
		return true, err
	})
	rewritten := record{StoredSize: w.storedSize, SavedBytes: w.rawSize - w.storedSize}
	rewritten.Encoding = flagCompressed | flagFinal
	if err != nil || r.mount.config.getTableEnd(rewritten) >= r.mount.config.getTableEnd(r.row) {
		return r.row, err
	}
	// The new bytes are durable before the rename, so a crash leaves one whole file or the other.
	if err := w.finishFile(r.layout, rewritten.Encoding); err != nil {
		return r.row, err
	}
	path := r.mount.getFilePath(r.key)
	if err := r.mount.fs.Rename(file.getPath(), path); err != nil {
		return r.row, err
	}
	coverage.Mark("blob file compressed in the background")
	return rewritten, r.mount.syncDirectory(r.mount.config.FS.PathDir(path))
}

// predictShorterFile reads until compression has saved more than an offset table costs. An incompressible
// blob is therefore read once and never written.
func (r *Reader) predictShorterFile(ctx context.Context) (bool, error) {
	remainingCost := r.layout.CountBlocks() * offsetEntrySize
	err := r.visitFinalBlocks(ctx, func(_ StoredBlock, _ Checkpoint, savedBytes int) (bool, error) {
		remainingCost -= int64(savedBytes)
		return remainingCost > 0, nil
	})
	return remainingCost <= 0, err
}

// visitFinalBlocks verifies each block and compresses it if it is raw. It idles for half of the time.
func (r *Reader) visitFinalBlocks(
	ctx context.Context, visit func(block StoredBlock, end Checkpoint, savedBytes int) (shouldContinue bool, err error),
) error {
	input, output := buffer.New(int(r.layout.BlockSize)), buffer.New(int(r.layout.BlockSize))
	defer input.Release()
	defer output.Release()
	for index := range r.layout.CountBlocks() {
		start := time.Now()
		if err := r.checkNotLeaving(); err != nil {
			return err
		}
		if err := r.PrefetchBlock(ctx, index, disk.Background); err != nil {
			return err
		}
		encoded, err := r.ReadBlock(index, input.Data)
		if err != nil {
			return err
		}
		block, end := r.layout.SplitBlock(index, encoded)
		storedSize := len(block.Data)
		if !block.IsFinal {
			block = CompressBlock(block.Data, output.Data)
		}
		if shouldContinue, err := visit(block, end, storedSize-len(block.Data)); err != nil || !shouldContinue {
			return err
		}
		core.Sleep(ctx, time.Since(start))
	}
	return nil
}

// checkNotLeaving ends a long rewrite that would retain a deleted blob, or delay the drain of a disk.
func (r *Reader) checkNotLeaving() error {
	_, exists, err := r.mount.catalog.getRecord(r.key)
	if err == nil && (!exists || r.mount.movesBeforeCompression(r.row)) {
		return fmt.Errorf("%w: blob %s is leaving %s", core.ErrContentMissing, r.key, r.mount.directory)
	}
	return err
}

// matchFileLength corrects r.row if the file is another intact form of the same content. That follows a
// crash during rewriteFile, an open that races with it, and a restore of only the catalog or only the files.
func (r *Reader) matchFileLength() error {
	config := r.mount.config
	info, err := r.file.Stat()
	if err != nil || info.Size() == config.getFileSize(r.row) {
		return err
	}
	found, err := config.readTrailer(r.key, r.file, info.Size())
	if err != nil || found.Corrupt || found.Encoding.has(flagFragment) || found.getRawSize() != r.row.getRawSize() {
		return err // the file is damaged, which its reads report
	}
	r.row = r.row.copyStoredForm(found)
	// Only compressFile excludes a concurrent replacement of the file, so the row is left to it.
	return r.mount.catalog.updateRecords([]Key{r.key}, func(t *transaction, key Key, current record) {
		if queued := current; current.Extent == 0 {
			queued.Encoding &^= flagFinal
			t.replaceRecord(key, &current, &queued)
		}
	})
}
