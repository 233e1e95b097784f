package blob

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/directio"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// An extent on a disk has a random number, and only the process that created it appends records. A position in it
// therefore means one blob for ever. Every change lengthens the file: an append by its records, and an erasure by one
// byte. The catalog has each length, so a Stat reveals an extent that is missing, truncated, older or newer than the
// catalog, and only that extent is rescanned.

const (
	// extentCheckEpochs separate the comparisons of all lengths, which need no I/O.
	extentCheckEpochs = 12
	// minExtentCheckDelay limits the comparisons that probes request.
	minExtentCheckDelay = time.Second
	// An extent is compacted once under 1/sparseExtentDivisor of it is live. Holes have freed the rest, so that only
	// bounds the number of extents.
	sparseExtentDivisor = 16
)

var errRecordErased = errors.New("the extent does not hold the record")

// extentSet is the extentOwner of a disk.
type extentSet struct {
	mount   *mount
	catalog *catalog
	// These are written under mount.extentLock. active is the extent that takes appends, or zero.
	active      atomic.Uint64
	isAppending atomic.Bool
	// mismatchFound wakes watchExtents.
	mismatchFound chan struct{}
}

func newExtentSet(m *mount) *extentSet {
	return &extentSet{mount: m, catalog: m.catalog, mismatchFound: make(chan struct{}, 1)}
}

func (x *extentSet) getUsage(extent uint64) extentUsage {
	return x.catalog.getExtent(x.mount.getExtentID(extent))
}

// recordLength notes the durable length of an extent whose rows are all in the catalog.
func (x *extentSet) recordLength(extent uint64, length int64) error {
	return x.catalog.updateExtent(x.mount.getExtentID(extent), func(usage *extentUsage) {
		usage.Length, usage.IsErasing = length, false
	})
}

// markChange lengthens an extent before an erasure, and returns the new length.
func markChange(file vfs.File, length int64) (int64, error) {
	return disk.Control(file, func(raw vfs.File) (int64, error) { return length + 1, directio.Extend(raw, length+1) })
}

// checkLength returns the length of an extent, and whether the catalog expects it. If not, it requests a rescan.
// It requires extentLock.
func (x *extentSet) checkLength(extent uint64) (length int64, isExpected bool, err error) {
	length, err = x.mount.measureExtent(extent)
	if isExpected = x.getUsage(extent).matchesLength(length); err == nil && !isExpected {
		x.abandonExtent(extent)
	}
	return length, isExpected && err == nil, err
}

// abandonExtent ends the appends to an extent that may differ from its rows, and requests its rescan.
func (x *extentSet) abandonExtent(extent uint64) {
	x.active.CompareAndSwap(extent, 0)
	core.Notify(x.mismatchFound)
}

// compareLength is checkLength for a caller without extentLock. The extent is pinned, so it needs no I/O.
func (x *extentSet) compareLength(extent uint64) (fileLength, error) {
	isActive, usage := x.active.Load() == extent, x.getUsage(extent)
	info, err := x.mount.statReadableFile(x.mount.getExtentPath(extent))
	if err != nil {
		if errors.Is(err, fs.ErrNotExist) && usage.Length > 0 {
			core.Notify(x.mismatchFound)
		}
		return fileLength{}, err
	}
	isExpected := usage.matchesLength(info.Size()) || isActive && info.Size() > usage.Length
	if !isExpected {
		core.Notify(x.mismatchFound)
	}
	return fileLength{bytes: info.Size(), isExpected: isExpected}, nil
}

// checkHeaders reads both ends of a record, and returns errRecordErased unless they belong to b.
func (x *extentSet) checkHeaders(b storedBlob) error {
	file, err := x.mount.fs.Open(x.mount.getPath(b), vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	found, isComplete, err := x.readRecord(file, b.Extent, b.getSpan().Offset)
	if err == nil && (!isComplete || found.key != b.key) {
		return errRecordErased
	}
	return err
}

func (x *extentSet) needsCompaction(extent uint64, usage extentUsage) bool {
	if usage.LiveBytes == 0 || x.mount.isDraining() {
		return usage.LiveBytes == 0
	}
	hasUnerasableGarbage := usage.GarbageBytes > usage.QueuedBytes
	isSparse := usage.LiveBytes < usage.Length/sparseExtentDivisor
	lacksHoles := usage.SlackBytes > usage.LiveBytes
	return isSparse && extent != x.active.Load() || lacksHoles || hasUnerasableGarbage
}

func (x *extentSet) closeExtents(extents []uint64) error {
	if slices.Contains(extents, x.active.Load()) {
		x.active.Store(0)
	}
	return nil
}

func (x *extentSet) moveRecords(ctx context.Context, sources []uint64) error {
	var blobs []storedBlob
	for _, source := range sources {
		members, err := x.catalog.listMembers(x.mount.getExtentID(source))
		if err != nil {
			return err
		}
		blobs = append(blobs, members...)
	}
	return x.appendBlobs(ctx, x.mount, blobs)
}

// prepareDestruction lets the catalog accept the byte that markChange adds. It omits the extents that await a rescan.
func (x *extentSet) prepareDestruction(extents []uint64) (permitted []uint64, _ error) {
	for _, extent := range extents {
		length, isExpected, err := x.checkLength(extent)
		if isExpected {
			permitted = append(permitted, extent)
			err = x.catalog.updateExtent(x.mount.getExtentID(extent), func(usage *extentUsage) {
				usage.Length, usage.IsErasing = length, true
			})
		}
		if err != nil {
			return nil, err
		}
	}
	// Without this sync, a crash could restore rows that point at destroyed records.
	return permitted, x.catalog.syncCatalog()
}

// watchExtents keeps the catalog in line with the extents until ctx ends.
func (x *extentSet) watchExtents(ctx context.Context) {
	m := x.mount
	m.retryAdoption(ctx, func() error { return x.reconcileExtents(ctx, true) })
	close(m.extentsAdopted)
	for ctx.Err() == nil {
		if err := x.indexClosedExtents(); err != nil && ctx.Err() == nil {
			m.config.Logger.Warn("an extent got no index", "directory", m.directory, "error", err)
		}
		core.Sleep(ctx, minExtentCheckDelay)
		select {
		case <-x.mismatchFound:
		case <-time.After(max(extentCheckEpochs*m.config.Epochs.Interval(), adoptionRetryDelay)):
		case <-ctx.Done():
		}
		m.retryAdoption(ctx, func() error { return x.reconcileExtents(ctx, false) })
	}
}

// reconcileExtents rescans the extents whose lengths the catalog does not expect. It continues after a failure.
func (x *extentSet) reconcileExtents(ctx context.Context, isAttaching bool) error {
	mismatched, err := x.findMismatches()
	if len(mismatched) > 0 { // A power cut must not undo the replacement of a file after its rescan.
		if err := x.mount.syncExtentDirectory(); err != nil {
			return err
		}
	}
	for _, extent := range mismatched {
		if ctx.Err() != nil {
			break
		}
		err = errors.Join(err, x.rescanExtent(ctx, extent))
	}
	if isAttaching || len(mismatched) > 0 {
		err = errors.Join(err, x.mount.reverifyBlobs(ctx))
	}
	return errors.Join(err, ctx.Err())
}

// findMismatches returns the extents that need a rescan, and pins the others.
func (x *extentSet) findMismatches() (mismatched []uint64, _ error) {
	m := x.mount
	m.extentLock.acquire()
	defer m.extentLock.release()
	files, err := m.listExtentFiles()
	if err != nil {
		return nil, err
	}
	for _, extent := range m.addCatalogedExtents(files) {
		length, err := m.measureExtent(extent)
		if err != nil {
			return nil, err
		}
		if usage := x.getUsage(extent); usage == (extentUsage{}) || !usage.matchesLength(length) {
			mismatched = append(mismatched, extent)
		} else if length > 0 {
			m.disk.PinFile(m.getExtentPath(extent))
		}
	}
	return mismatched, nil
}
