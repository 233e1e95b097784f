package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// compactionDelay lets a burst of deletions finish before its survivors are copied.
	compactionDelay      = time.Second
	compactionRetryDelay = 10 * time.Second

	// While the slack of the segments exceeds maxStoreSlackRatio of their content, those with the most
	// slack are compacted, down to minSegmentSlackRatio. With their headers, blobs of 1 KiB then
	// occupy less than 1.1 times their size. See journal/erasure-in-place.md.
	maxStoreSlackRatio   = 0.025
	minSegmentSlackRatio = 0.02
	// maxBusyCopyRatio bounds the bytes that a compaction copies for each byte that it frees, while small blobs arrive.
	maxBusyCopyRatio = 2
)

// collector frees the space of the deleted records in the extents of one mount.
type collector struct {
	mount   *mount
	catalog *catalog
	owner   extentOwner
	readers *readerTable
	// delay separates the rounds, so that many deletions share one.
	delay time.Duration
	// maxOutputSize bounds the bytes that one compaction copies.
	maxOutputSize int64
	// slowExtents are those in which a read has stalled during a compaction. Only the goroutine of run uses it.
	slowExtents []uint64
}

func newCollector(m *mount, owner extentOwner, readers *readerTable) *collector {
	c := &collector{mount: m, catalog: m.catalog, owner: owner, readers: readers}
	c.delay, c.maxOutputSize = compactionDelay, m.config.SegmentSize
	if m.disk != nil {
		c.delay, c.maxOutputSize = m.config.getBatchDelay(), m.config.getMaxRunSize()
	}
	return c
}

// getLiveRatio returns the share of the extent's allocated bytes that a compaction would copy.
func (u extentUsage) getLiveRatio() float64 {
	return float64(u.LiveBytes) / float64(max(u.LiveBytes+u.GarbageBytes+u.SlackBytes, 1))
}

func (u extentUsage) hasExcessSlack() bool {
	return float64(u.SlackBytes) > minSegmentSlackRatio*float64(u.LiveBytes)
}

// isCheapToCompact replaces all other rules for a segment while defersCompaction holds.
func isCheapToCompact(_ uint64, u extentUsage) bool {
	return u.GarbageBytes > u.QueuedBytes || u.LiveBytes <= maxBusyCopyRatio*u.SlackBytes
}

// defersCompaction reports whether small blobs are arriving, and space is not scarce. Holes free most of the space of
// deleted blobs anyway, and their neighbors are often deleted soon after. See journal/deferred-compaction.md.
func (m *mount) defersCompaction() bool {
	last := m.lastAppend.Load()
	return last != nil && time.Since(*last) < m.config.Epochs.Interval() && m.mounts.hasHeadroom(0, moveHeadroomPercent)
}

func (c *collector) run(ctx context.Context) {
	core.Notify(c.mount.garbageAdded)
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.mount.garbageAdded:
		}
		for delay, isFinished := c.delay, false; !isFinished && core.Sleep(ctx, delay); {
			start, isDeferring := time.Now(), c.mount.defersCompaction()
			mayHaveSkipped := isDeferring || len(c.mount.listStalledExtents()) > 0
			compactedCount, err := c.collectGarbage(ctx, isDeferring)
			switch {
			case err != nil && ctx.Err() == nil:
				c.mount.config.Logger.Warn("erasure or compaction failed", "directory", c.mount.directory, "error", err)
				if delay = max(c.delay, compactionRetryDelay); errors.Is(err, errStalled) {
					delay = 0 // The next round omits that extent only while the read lasts.
				}
			case compactedCount > 0:
				delay = time.Since(start) // leaves at least half of the disk's time to clients
			default:
				delay, isFinished = c.delay, c.mount.getGarbageBytes() == 0 && !mayHaveSkipped
			}
		}
	}
}

// collectGarbage runs one round of compaction and erasure, and returns the number of removed extents.
// A round copies at most maxOutputSize, so a backlog of copying delays no erasure.
func (c *collector) collectGarbage(ctx context.Context, isDeferring bool) (removedCount int, err error) {
	isOnDisk, needsCompaction := c.mount.disk != nil, c.owner.needsCompaction
	if isDeferring {
		needsCompaction = isCheapToCompact
	}
	removedCount, compactionErr := c.compactExtents(ctx, needsCompaction)
	stalled := slices.Concat(c.mount.listStalledExtents(), c.slowExtents)
	erasureErr := c.eraseExtents(ctx, c.catalog.listExtents(c.mount.id, func(extent uint64, usage extentUsage) bool {
		// Erasing a segment that awaits compaction is wasted work, unless a full disk prevents compaction.
		// So does a stalled read, or on a disk one corrupt record.
		mayFail := isOnDisk || compactionErr != nil || slices.Contains(stalled, extent)
		return usage.QueuedBytes > 0 && (mayFail || !needsCompaction(extent, usage))
	}))
	// Slow segments can fail every round, so a stalled read does not keep the slack of the others.
	hasFailed := erasureErr != nil || compactionErr != nil && !errors.Is(compactionErr, errStalled)
	if hasFailed || removedCount > 0 || isOnDisk {
		return removedCount, errors.Join(compactionErr, erasureErr)
	}
	totals := c.catalog.getState().Totals
	contentBytes := totals.ContentBytes
	for _, id := range c.catalog.listUsedDisks() {
		contentBytes -= c.catalog.getDiskTotals(id).ContentBytes
	}
	hasExcessSlack := !isDeferring && float64(totals.SlackBytes) > maxStoreSlackRatio*float64(contentBytes)
	removedCount, err = c.compactExtents(ctx, func(_ uint64, usage extentUsage) bool {
		return usage.awaitsCompression() || hasExcessSlack && usage.hasExcessSlack()
	})
	return removedCount, errors.Join(compactionErr, err)
}

// compactExtents merges the due extents with the most reclaimable space, and returns how many it
// removed. A failure at any step leaves every live record readable.
func (c *collector) compactExtents(ctx context.Context, isDue func(uint64, extentUsage) bool) (int, error) {
	c.mount.extentLock.acquire()
	defer c.mount.extentLock.release()
	sources, err := c.planCompaction(isDue)
	if len(sources) == 0 {
		return 0, err
	}
	if err := c.owner.closeExtents(sources); err != nil {
		return 0, err
	}
	moveErr := c.owner.moveRecords(ctx, sources)
	if errors.Is(moveErr, errStalled) {
		c.slowExtents = slices.Compact(slices.Sorted(slices.Values(append(c.slowExtents, c.mount.listStalledExtents()...))))
	}
	removedCount, err := c.removeEmptyExtents(sources)
	return removedCount, errors.Join(moveErr, err)
}

// planCompaction selects extents that satisfy isDue, and whose live records fit into maxOutputSize and into half of
// the free space. That includes the reserve, so compaction proceeds on a disk that refuses new blobs.
// Small segments join any compaction that has an output, because each occasional delete would otherwise leave one more.
// An extent with a stalled blob is omitted, since it would fail the compaction of all. So is one of slowExtents, while
// any other is due.
func (c *collector) planCompaction(isDue func(uint64, extentUsage) bool) (sources []uint64, _ error) {
	m := c.mount
	stalled := m.listStalledExtents()
	isStalled := func(extent uint64) bool { return slices.Contains(stalled, extent) }
	due := slices.DeleteFunc(c.catalog.listExtents(m.id, isDue), isStalled)
	if len(due) == 0 {
		return nil, nil
	}
	isSlow := func(extent uint64) bool { return slices.Contains(c.slowExtents, extent) }
	if others := slices.DeleteFunc(slices.Clone(due), isSlow); len(others) > 0 {
		due = others
	}
	small := c.catalog.listExtents(m.id, func(extent uint64, usage extentUsage) bool {
		_, isListed := slices.BinarySearch(due, extent)
		return m.disk == nil && !isListed && !isStalled(extent) && !isSlow(extent) && m.config.isSmallOutput(extent, usage)
	})
	usages := map[uint64]extentUsage{}
	for _, extent := range slices.Concat(due, small) {
		usages[extent] = c.catalog.getExtent(m.getExtentID(extent))
	}
	availableBytes := int64(math.MaxInt64)
	if usage, err := m.fs.GetDiskUsage(m.directory); err == nil {
		availableBytes = int64(usage.AvailBytes / 2)
	}
	var outputSize int64
	addSources := func(extents []uint64) {
		slices.SortFunc(extents, func(a, b uint64) int {
			return cmp.Or(cmp.Compare(usages[a].getLiveRatio(), usages[b].getLiveRatio()), cmp.Compare(a, b))
		})
		for _, extent := range extents {
			size := outputSize + usages[extent].LiveBytes
			if size <= availableBytes && (size <= c.maxOutputSize || len(sources) == 0) {
				sources, outputSize = append(sources, extent), size
			}
		}
	}
	if addSources(due); outputSize > 0 {
		addSources(small)
	}
	if len(sources) == 0 {
		return nil, fmt.Errorf("%w: the live records of no extent fit into %d bytes", core.ErrNoSpace, availableBytes)
	}
	return sources, nil
}

// removeEmptyExtents removes those of the closed extents that have no live record. It requires extentLock.
func (c *collector) removeEmptyExtents(closed []uint64) (removedCount int, err error) {
	m := c.mount
	empty := slices.DeleteFunc(slices.Clone(closed), func(extent uint64) bool {
		return c.catalog.getExtent(m.getExtentID(extent)).LiveBytes > 0
	})
	if len(empty) == 0 {
		return 0, nil
	}
	if empty, err = c.owner.prepareDestruction(empty); err != nil {
		return 0, err
	}
	// The rows outlast the files, because the deleted records of an extent without a row would be adopted.
	if err := m.removeExtents(empty); err != nil {
		return 0, err
	}
	return len(empty), c.catalog.forgetExtents(m.id, empty)
}

// flushEmptyExtents removes the empty extents without waiting for the next round.
func (c *collector) flushEmptyExtents() error {
	c.mount.extentLock.acquire()
	defer c.mount.extentLock.release()
	empty := c.catalog.listExtents(c.mount.id, isExtentEmpty)
	if err := c.owner.closeExtents(empty); err != nil {
		return err
	}
	_, err := c.removeEmptyExtents(empty)
	return err
}
