package blob

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// CheckPresence returns nil if the blob is in the catalog, is not known to be corrupt, and is in a file of the expected
// length. For a blob in an extent, that needs no I/O. It returns core.ErrContentMissing or core.ErrCorrupt if that is
// not so, and core.ErrUnavailable for a blob that a rescan may still find. The blobs of an offline disk are missing
// until it returns.
func (t *mountTable) CheckPresence(key Key) error {
	isRescanning, rescanCount := t.IsRescanning(), t.rescanCount.Load()
	current, err := t.accessBlob(key, (*mount).checkCopy)
	switch {
	case err != nil:
		return err
	case current.Corrupt:
		return fmt.Errorf("%w: blob %s failed verification", core.ErrCorrupt, key)
	case isRescanning && current.isInSegment(): // the row may point at an erased record
		return t.data.verifyCopy(context.Background(), storedBlob{key, current})
	case t.rescanCount.Load() != rescanCount: // the row may be older than the length that confirmed it
		return t.CheckPresence(key)
	}
	return nil
}

// CheckPresences returns the result of CheckPresence for each of keys. It measures each file once, however many of
// the blobs it holds. The blobs of a disk that takes longer than diskTimeout get core.ErrUnavailable, so that a hung
// disk does not withhold the other results.
func (t *mountTable) CheckPresences(keys []Key, diskTimeout time.Duration) []error {
	isRescanning, rescanCount := t.IsRescanning(), t.rescanCount.Load()
	blobs, results := make([]storedBlob, len(keys)), make([]error, len(keys))
	for index, key := range keys {
		row, _, _ := t.catalog.getRecord(key) // CheckPresence repeats the lookup of a zero row.
		blobs[index] = storedBlob{key, row}
	}
	lengths := t.measureFiles(blobs, diskTimeout)
	isRescanning = isRescanning || t.rescanCount.Load() != rescanCount
	for index, b := range blobs {
		onDisk, isMeasured := lengths[b.Disk]
		switch length := onDisk[b.getFileID()]; {
		case !isMeasured:
			results[index] = fmt.Errorf("%w: disk %s has not answered in %v", core.ErrUnavailable, b.Disk, diskTimeout)
		case isRescanning || b.Corrupt || !length.isExpected || length.bytes < t.config.getCheckedEnd(b.record):
			results[index] = t.CheckPresence(b.key)
		}
	}
	return results
}

// fileID names a file within a mount: an extent, or else the file of one blob.
type fileID struct {
	extent uint64
	key    Key
}

func (b storedBlob) getFileID() fileID {
	if b.Extent != 0 {
		return fileID{extent: b.Extent}
	}
	return fileID{key: b.key}
}

// fileLength is zero for a file that could not be measured.
type fileLength struct {
	bytes int64
	// isExpected is false for an extent on a disk that differs from its rows.
	isExpected bool
}

type fileLengths map[fileID]fileLength

// measureFiles returns the lengths of the files of blobs on each mount, and omits the disks that exceed timeout.
func (t *mountTable) measureFiles(blobs []storedBlob, timeout time.Duration) map[disk.ID]fileLengths {
	type measurement struct {
		id      disk.ID
		lengths fileLengths
	}
	mounts := t.listDiskMounts()
	measured, startedCount := make(chan measurement, len(mounts)), 0
	result := map[disk.ID]fileLengths{}
	for _, b := range blobs {
		result[b.Disk] = nil // stands for a disk that is offline
	}
	for _, m := range mounts {
		if slices.ContainsFunc(blobs, func(b storedBlob) bool { return b.Disk == m.id }) {
			delete(result, m.id)
			startedCount++
			// This goroutine may outlast the store, so it must not use Config.DB.
			go func() { measured <- measurement{m.id, m.measureBlobFiles(blobs)} }()
		}
	}
	if result[0] = t.data.measureBlobFiles(blobs); startedCount == 0 {
		return result
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for range startedCount {
		select {
		case answer := <-measured:
			result[answer.id] = answer.lengths
		case <-timer.C:
			return result
		}
	}
	return result
}

// measureBlobFiles returns the lengths of the files of those of blobs that are in m.
func (m *mount) measureBlobFiles(blobs []storedBlob) fileLengths {
	lengths := fileLengths{}
	for _, b := range blobs {
		if _, isMeasured := lengths[b.getFileID()]; !isMeasured && b.Disk == m.id && b.StoredSize > 0 {
			lengths[b.getFileID()], _ = m.measureFile(b) // CheckPresence reports the error.
		}
	}
	return lengths
}

// measureFile returns the length of the file that holds b.
func (m *mount) measureFile(b storedBlob) (fileLength, error) {
	if b.isInDiskExtent() {
		return m.extents.compareLength(b.Extent)
	}
	info, err := m.statReadableFile(m.getPath(b))
	if err != nil {
		return fileLength{}, err
	}
	return fileLength{bytes: info.Size(), isExpected: true}, nil
}

// statReadableFile is Stat, but also fails if this process may not read the file.
func (m *mount) statReadableFile(path string) (vfs.FileInfo, error) {
	info, err := m.fs.Stat(path)
	if err != nil || info.Mode()&0o400 != 0 && !disk.HasOtherOwner(info) {
		return info, err
	}
	file, err := m.fs.Open(path)
	if err != nil {
		return nil, err
	}
	return info, file.Close()
}

// getCheckedEnd returns the least length of a file that holds the blob of row. A file of its own may lack its header.
func (c *Config) getCheckedEnd(row record) int64 {
	if row.PackedSize > 0 {
		return c.getTableEnd(row) + headerSize
	}
	return c.getTableEnd(row)
}
