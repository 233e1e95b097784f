// Package blob stores immutable blobs on one node's disks.
//
// Most blobs are records in an extent: an append-only file that many share. The extents in Config.Directory are
// called segments, and hold the small blobs. A large blob is sealed as a file of its own, and then moves into an extent
// on one of Config.Disks, if there are any. docs/internals/blob-store.md has the formats.
//
//	catalog                                   the rows in Pebble that map each Key to its bytes
//	mountTable, mount                         the directories, their free space, and the files of large blobs
//	segmentSet, extentSet                     appends to extents, and their recovery, on either kind of mount
//	readerTable, Reader, Writer               the open blobs
//	hotTier                                   the reads that keep blobs off the disks
//	releaser                                  the unlinked files whose blocks are being freed
//	collector, mover, scrubber, compressor    the background work
//
// The invariants are:
//
//   - A blob is durable, and pending, when PutBlocks or Writer.Seal returns.
//   - Bytes are synced before a catalog row names them, and are removed only after the removal of
//     that row is synced.
//   - The absence of a row is no reason to remove a blob, because the catalog may have been lost or
//     rolled back. A blob without a row is adopted, and only Delete removes it.
//   - Recovery syncs each directory and extent before it relies on it, because a killed process leaves
//     changes that are visible and not durable.
//   - The work of Open does not grow with the number of blobs. Adoption runs in the background.
//   - After a failed fsync, the store acknowledges no further write. On one of Config.Disks, that
//     holds for the disk alone.
//   - No lock that a small blob needs is held across I/O on one of Config.Disks.
package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// DefaultBlockSize is the default of Config.BlockSize.
const DefaultBlockSize = 1 << 20

// Config holds the dependencies of a Store and its tunables, for which zero selects the default.
type Config struct {
	FS        vfs.FS
	Directory string
	// DB holds the catalog, in the keys that start with 'b'.
	DB     *pebble.DB
	Epochs *core.EpochClock
	Logger *slog.Logger
	// OnFatal is called once, after the first failed fsync.
	OnFatal func(error)
	// Disks needs its Directories and the node's identity. Open sets the other dependencies.
	Disks disk.Config
	// IsDueForMove reports whether a large blob in Directory should move into an extent on one of Disks.
	IsDueForMove func(Info) bool
	// HotReadRate is the number of reads of large blobs, per second and disk, from which new and popular ones stay in
	// Directory. The default, 5, would take 4% of a hard disk's time in seeks.
	HotReadRate float64

	// BlockSize is the unit of verification and transfer: a multiple of 64 that is equal on all
	// nodes and never changes. The default is 1 MiB.
	BlockSize int
	// SmallLimit is the largest blob that a segment holds. BlockSize is its default and its cap.
	SmallLimit int
	// SegmentSize is the size at which a segment is closed. The default is 32 MiB.
	SegmentSize int64
	// ExtentSize is the size at which an extent on one of Disks is closed. The default is 1,024 blocks. A blob of over
	// an eighth of it keeps its own file.
	ExtentSize int64
	// ReserveBytes is the free space that new blobs leave for Pebble and for compaction. The
	// default is an eighth of the disk, up to 2 GiB.
	ReserveBytes int64
	// ScrubBytesPerSecond paces the scrubber, for each disk. The default, 8 MB/s, covers 9 TB in 13 days.
	ScrubBytesPerSecond int64
	// ScrubInterval is the delay before each pass of the scrubber. The default is 10 minutes.
	ScrubInterval time.Duration
}

// Store is the blob store of one node. It is safe for concurrent use.
type Store struct {
	*catalog
	*mountTable
	*readerTable
	config   Config
	segments *segmentSet
	// segmentCollector is the collector of Config.Directory.
	segmentCollector *collector
	grace            gracePins

	cancel     context.CancelFunc
	background sync.WaitGroup
}

// ioLock is a mutex whose waiters count as blocked for testing/synctest.
type ioLock chan struct{}

func (l ioLock) acquire() { l <- struct{}{} }
func (l ioLock) release() { <-l }

// Open creates or recovers the store in config.Directory.
func Open(config Config) (*Store, error) {
	config.BlockSize = cmp.Or(config.BlockSize, DefaultBlockSize)
	config.SmallLimit = min(cmp.Or(config.SmallLimit, config.BlockSize), config.BlockSize)
	config.SegmentSize = cmp.Or(config.SegmentSize, 32<<20)
	config.ExtentSize = cmp.Or(config.ExtentSize, 1024*int64(config.BlockSize))
	config.HotReadRate = cmp.Or(config.HotReadRate, 5)
	config.ScrubBytesPerSecond = cmp.Or(config.ScrubBytesPerSecond, 8e6)
	config.ScrubInterval = cmp.Or(config.ScrubInterval, 10*time.Minute)
	if config.BlockSize < 0 || config.BlockSize%64 != 0 {
		return nil, fmt.Errorf("%w: BlockSize %d is not a positive multiple of 64", core.ErrInvalid, config.BlockSize)
	}
	s := &Store{config: config}
	unscanned, err := s.recoverState()
	if err != nil {
		return nil, fmt.Errorf("open blob store %s: %w", config.Directory, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.disks.Start()
	s.startMaintenance(ctx, s.segmentCollector, func(ctx context.Context) { s.segments.adoptSegments(ctx, unscanned) })
	s.background.Go(func() { (&compressor{mounts: s.mountTable}).run(ctx) })
	return s, nil
}

// recoverState repairs the effects of a crash, and returns the segments that need a rescan. It may be
// interrupted at any point.
func (s *Store) recoverState() (unscanned []uint64, err error) {
	if s.catalog, err = loadCatalog(&s.config); err != nil {
		return nil, err
	}
	if s.mountTable, err = openMountTable(s.catalog, s.startDisk); err != nil {
		return nil, err
	}
	s.readerTable = newReaderTable(s.mountTable)
	s.segments = newSegmentSet(s.data)
	s.segmentCollector = newCollector(s.data, s.segments, s.readerTable)
	return s.segments.recoverSegments()
}

func (s *Store) startDisk(m *mount) {
	s.startMaintenance(m.disk.Context(), newCollector(m, m.extents, s.readerTable), m.extents.watchExtents)
}

// startMaintenance runs the background work of a collector's mount until ctx ends. adoptExtents closes extentsAdopted.
func (s *Store) startMaintenance(ctx context.Context, c *collector, adoptExtents func(context.Context)) {
	m := c.mount
	startAfter := func(ready <-chan struct{}, run func(context.Context)) {
		s.background.Go(func() {
			select {
			case <-ready:
				run(ctx)
			case <-ctx.Done():
			}
		})
	}
	s.background.Go(func() { adoptExtents(ctx) })
	s.background.Go(func() { m.adoptFiles(ctx) })
	startAfter(m.extentsAdopted, c.run) // Erasure and compaction trust the catalog.
	startAfter(m.filesAdopted, (&scrubber{mount: m}).run)
	if s.HasDisks() {
		startAfter(m.filesAdopted, (&mover{source: m}).run)
	}
}

// Close stops the background work. All other calls must have returned; Config.DB stays open.
func (s *Store) Close() error {
	s.cancel()
	s.disks.Close()
	s.background.Wait()
	s.lateReads.Close()
	s.releaser.group.Close()
	return s.segments.close()
}

// BlockSize returns the effective Config.BlockSize.
func (s *Store) BlockSize() int { return s.config.BlockSize }

// SmallLimit returns the effective Config.SmallLimit.
func (s *Store) SmallLimit() int { return s.config.SmallLimit }

// GetUsage returns the store's totals in constant time.
func (s *Store) GetUsage() Usage {
	usage := s.getState().Totals
	usage.ContentBytes += s.unsealedBytes.Load()
	usage.UploadCount = s.countUploads(nil)
	usage.CapacityBytes, usage.FreeBytes = s.GetDataSpace()
	s.addDiskUsage(&usage)
	return usage
}

// Delete durably removes the blobs that exist. The bytes of those in extents count as
// Usage.GarbageBytes until they are erased in the background. Open Readers keep their bytes.
func (s *Store) Delete(keys []Key) error {
	if err := s.pinForGracePeriod(keys); err != nil {
		return err
	}
	s.changingBlobs.add(keys...)
	defer s.changingBlobs.remove(keys...)
	files := map[disk.ID][]Key{}
	hasGarbage := map[disk.ID]bool{}
	err := s.updateRecords(keys, func(t *transaction, key Key, current record) {
		t.replaceRecord(key, &current, nil)
		if current.Extent == 0 {
			files[current.Disk] = append(files[current.Disk], key)
			return
		}
		hasGarbage[current.Disk] = true
		// The number of a segment can be reused, so after a rescan a corrupt row may point at another blob.
		if !current.Corrupt || current.isInDiskExtent() {
			t.queueErasure(storedBlob{key, current})
		}
	})
	if err != nil {
		return err
	}
	// The sync is needed for absent keys too: a concurrent Delete is visible before it is durable.
	if err := s.syncCatalog(); err != nil {
		return err
	}
	var unlinks errgroup.Group // A slow disk must not delay the others.
	for _, m := range s.listMounts() {
		if hasGarbage[m.id] {
			core.Notify(m.garbageAdded)
		}
		if keys := files[m.id]; len(keys) > 0 {
			unlinks.Go(func() error { return m.unlinkFiles(keys...) })
		}
	}
	return unlinks.Wait()
}

// RemoveDisk durably removes a draining or offline disk. It fails with core.ErrPrecondition while the disk
// has any blob. That includes pending ones, so no command that is still in flight can list a blob on it.
// It is idempotent.
func (s *Store) RemoveDisk(id disk.ID) error {
	if slices.ContainsFunc(s.ListRemovedDisks(), func(removed disk.Status) bool { return removed.ID == id }) {
		return nil
	}
	if m := s.findMount(id); m != nil && m.isDraining() && m.isAdopted() && s.getDiskTotals(id).BlobCount == 0 {
		if err := newCollector(m, m.extents, s.readerTable).flushEmptyExtents(); ignoreOffline(err) != nil {
			return err
		}
	}
	if err := s.disks.Remove(id, func(isOnline bool) error { return s.checkDiskIsEmpty(id, isOnline) }); err != nil {
		return err
	}
	return s.forgetExtents(id, s.listExtents(id, isExtentEmpty))
}

// ListRemovedDisks describes the disks that ListDisks omits, because they were removed.
func (s *Store) ListRemovedDisks() []disk.Status { return s.disks.ListRemovedStatuses() }

// IsLost reports whether err means that a blob is definitely absent or damaged.
func IsLost(err error) bool {
	return errors.Is(err, core.ErrContentMissing) || errors.Is(err, core.ErrCorrupt)
}
