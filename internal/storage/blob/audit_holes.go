package blob

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/directio"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// auditHoles finds the erased bytes that still hold disk blocks, as after a copy of the files that filled their
// holes. They count as garbage again, which has the extent compacted.
func (a *auditor) auditHoles(ctx context.Context, m *mount) error {
	hasHoles := func(_ uint64, usage extentUsage) bool { return usage.HoleBytes > 0 }
	for _, extent := range m.catalog.listExtents(m.id, hasHoles) {
		byteCount, err := m.reconcileHoles(extent)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if byteCount > 0 {
			description := fmt.Sprintf("%d erased bytes of %s hold disk blocks", byteCount, m.getExtentPath(extent))
			a.addFinding(&a.report.UnerasedBytes, byteCount, description)
			core.Notify(m.garbageAdded)
		}
	}
	return nil
}

// reconcileHoles turns the HoleBytes that the file of extent lacks into garbage, and returns their number.
func (m *mount) reconcileHoles(extent uint64) (int64, error) {
	m.extentLock.acquire()
	defer m.extentLock.release()
	id := m.getExtentID(extent)
	expectedBytes := m.catalog.getExtent(id).HoleBytes
	length, err := m.measureExtent(extent)
	if err != nil || length == 0 {
		return 0, err
	}
	file, err := m.fs.Open(m.getExtentPath(extent))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	actualBytes, err := disk.Control(file, func(raw vfs.File) (int64, error) {
		return directio.CountHoleBytes(raw, length)
	})
	if err != nil || actualBytes >= expectedBytes {
		return 0, err
	}
	return expectedBytes - actualBytes, m.catalog.updateExtent(id, func(usage *extentUsage) {
		usage.GarbageBytes += expectedBytes - actualBytes
		usage.HoleBytes = actualBytes
	})
}
