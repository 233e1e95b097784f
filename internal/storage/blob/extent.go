package blob

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// extentID names an extent. Disk zero has the segments.
type extentID struct {
	disk   disk.ID
	number uint64
}

func (r record) getExtentID() extentID { return extentID{r.Disk, r.Extent} }

// extentOwner appends to the extents of one mount, and keeps the evidence that reveals a catalog or an extent of
// another age. The collector calls its methods under extentLock, except for needsCompaction.
type extentOwner interface {
	needsCompaction(extent uint64, usage extentUsage) bool
	// closeExtents ends the appends to extents.
	closeExtents(extents []uint64) error
	// moveRecords copies the live records of sources to another extent, and points the catalog at the copies.
	moveRecords(ctx context.Context, sources []uint64) error
	// prepareDestruction makes all earlier transactions durable, and every catalog without them recognizable as stale.
	// It returns those of extents that may then be erased in part or removed.
	prepareDestruction(extents []uint64) ([]uint64, error)
}

func isExtentEmpty(_ uint64, usage extentUsage) bool { return usage.LiveBytes == 0 }

func (m *mount) getExtentID(extent uint64) extentID { return extentID{m.id, extent} }

func (m *mount) getExtentDirectory() string {
	if m.disk != nil {
		return extentDirectory
	}
	return segmentDirectory
}

func (m *mount) getExtentPath(extent uint64) string {
	return m.joinPath(m.getExtentDirectory(), fmt.Sprintf("%016x", extent))
}

func parseExtentName(name string) (extent uint64, ok bool) {
	extent, err := strconv.ParseUint(name, 16, 63)
	return extent, err == nil && extent != 0 && name == fmt.Sprintf("%016x", extent)
}

// listExtentFiles returns the extents that have a file, in ascending order.
func (m *mount) listExtentFiles() ([]uint64, error) {
	names, err := m.fs.List(m.joinPath(m.getExtentDirectory(), ""))
	var extents []uint64
	for _, name := range names {
		if extent, ok := parseExtentName(name); ok {
			extents = append(extents, extent)
		}
	}
	slices.Sort(extents)
	return extents, err
}

// addCatalogedExtents returns files and the extents that have a row, in ascending order.
func (m *mount) addCatalogedExtents(files []uint64) []uint64 {
	extents := slices.Concat(files, m.catalog.listExtents(m.id, nil))
	slices.Sort(extents)
	return slices.Compact(extents)
}

// measureExtent returns the length of an extent, which is zero if its file is missing or unreadable.
func (m *mount) measureExtent(extent uint64) (int64, error) {
	info, err := m.fs.Stat(m.getExtentPath(extent))
	switch {
	case errors.Is(err, fs.ErrNotExist), isDamage(err):
		return 0, nil
	case err != nil:
		return 0, err
	}
	return info.Size(), nil
}

// createExtent returns an empty extent whose directory entry is durable.
func (m *mount) createExtent(extent uint64) (vfs.File, error) {
	path := m.getExtentPath(extent)
	file, err := m.fs.Create(path, writeCategory)
	if err != nil {
		return nil, err
	}
	if err := m.syncExtentDirectory(); err != nil {
		return nil, errors.Join(err, file.Close(), m.removeFile(path))
	}
	return file, nil
}

func (m *mount) syncExtentDirectory() error {
	return m.syncDirectory(m.joinPath(m.getExtentDirectory(), ""))
}

// syncExtent makes the appends and erasures of a killed process durable. A power cut could otherwise
// remove a record that has a row, or restore one that has none.
func (m *mount) syncExtent(extent uint64) error {
	file, err := m.fs.Open(m.getExtentPath(extent))
	if err != nil {
		return err
	}
	return errors.Join(m.checkSync(file.SyncData()), file.Close())
}

// removeExtents durably removes the files of extents.
func (m *mount) removeExtents(extents []uint64) (err error) {
	for _, extent := range extents {
		path := m.getExtentPath(extent)
		if err = errors.Join(err, m.removeFile(path)); m.disk != nil {
			m.disk.UnpinFile(path)
		}
	}
	// Without this sync, a crash could restore garbage that is no longer counted.
	return errors.Join(err, m.syncExtentDirectory())
}

// getGarbageBytes returns the size of the deleted records in m that are not erased yet.
func (m *mount) getGarbageBytes() int64 {
	if m.disk != nil {
		return m.catalog.getDiskTotals(m.id).GarbageBytes
	}
	return m.catalog.getState().Totals.GarbageBytes
}
