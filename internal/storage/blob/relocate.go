package blob

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// claimBlobs returns those of blobs that are still at their positions in m, with their current rows. They are in
// changingBlobs exclusively until release. It skips corrupt blobs, which repair replaces.
func (m *mount) claimBlobs(blobs []storedBlob) (claimed []storedBlob, release func(), _ error) {
	var keys []Key
	release = func() { m.mounts.changingBlobs.remove(keys...) }
	for _, b := range blobs {
		if !m.mounts.changingBlobs.tryAddExclusive(b.key) {
			continue
		}
		keys = append(keys, b.key)
		row, exists, err := m.catalog.getRecord(b.key)
		if err != nil {
			return nil, release, err
		}
		if exists && !row.Corrupt && row.getPosition() == b.getPosition() {
			claimed = append(claimed, storedBlob{b.key, row})
		}
	}
	return claimed, release, nil
}

// openSource opens b for a copy, which verifies no hash. It therefore checks that the bytes are still there.
func (m *mount) openSource(b storedBlob) (reader *Reader, err error) {
	if b.Extent != 0 {
		err = m.checkCopy(b)
	}
	if err == nil {
		reader, err = m.openTimedCopy(b)
	}
	if isMissing(err) {
		return nil, m.markMissing(b)
	}
	return reader, m.checkRead(b, err)
}

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errRecordErased)
}

// moveToFile moves b from source to a file of its own in m. A crash can leave both copies, of which adoption removes
// the one that the row does not name. Open Readers keep the old one.
func (m *mount) moveToFile(ctx context.Context, source *mount, b storedBlob) error {
	claimed, release, err := source.claimBlobs([]storedBlob{b})
	defer release()
	if len(claimed) == 0 || b.Extent == 0 && b.Disk == m.id { // A file must not replace itself.
		return err
	}
	reader, err := source.openSource(claimed[0])
	if err != nil {
		return err
	}
	defer reader.Close()
	size := m.config.getFileSize(reader.row)
	copied, err := m.createUploadFile(size, disk.Background)
	if errors.Is(err, errDraining) { // The next round selects another target.
		return nil
	}
	if err != nil {
		return err
	}
	defer copied.Close()
	err = copied.fillPrefix(size, func(block []byte, offset int64) error {
		_, err := fileReader{ctx, reader}.ReadAt(block, offset)
		return err
	})
	if err != nil {
		return err
	}
	if err := copied.syncContents(size); err != nil {
		return err
	}
	if err := m.removeFile(m.getFilePath(b.key)); err != nil { // the copy of an interrupted move
		return err
	}
	if err := copied.linkBlob(b.key); err != nil {
		return err
	}
	coverage.Mark("blob moved to another disk")
	row := reader.row
	row.Disk, row.Extent, row.Offset, row.PackedSize = m.id, 0, 0, 0
	return m.takeOverBlob(relocation{source: claimed[0], copy: row})
}

// takeOverBlob points a row at a durable copy in m, and then removes the previous one.
func (m *mount) takeOverBlob(r relocation) error {
	surplus, err := m.switchRows([]relocation{r})
	if err != nil {
		return err
	}
	m.queueMove(r.copy)
	return m.mounts.removeSurplus(surplus)
}

// switchRows points rows at durable copies in m, and returns the copies that no row names anymore. After a failure,
// those are the copies of the transactions that were committed. The caller has their keys in changingBlobs exclusively
// until it has removed them.
func (m *mount) switchRows(copies []relocation) (surplus []storedBlob, _ error) {
	for chunk := range slices.Chunk(copies, maxTransactionKeys) {
		committedCount := len(surplus)
		err := updateEach(m.catalog, chunk, func(t *transaction, r relocation) error {
			if m.isOffline() { // The disk may have been removed.
				return m.disk.Err()
			}
			if r.copy.Extent != 0 {
				t.addGarbage(r.copy.getExtentID(), r.copy.getSpan().Size)
			}
			isMoved, err := t.relocateBlob(r)
			if isMoved {
				surplus = append(surplus, r.source)
			} else {
				surplus = append(surplus, storedBlob{r.source.key, r.copy})
			}
			return err
		})
		if err != nil {
			return surplus[:committedCount], err
		}
	}
	return surplus, nil
}

// removeSurplus unlinks those of copies that are files, and leaves the others to the collectors.
func (t *mountTable) removeSurplus(copies []storedBlob) error {
	// Without this sync, a crash could restore rows that name the removed files.
	if err := t.catalog.syncCatalog(); err != nil {
		return err
	}
	var err error
	for _, m := range t.listMounts() {
		var files []Key
		for _, b := range copies {
			if b.Disk == m.id && b.Extent == 0 {
				files = append(files, b.key)
			} else if b.Disk == m.id {
				core.Notify(m.garbageAdded)
			}
		}
		err = errors.Join(err, m.unlinkFiles(files...))
	}
	return err
}
