// Package blob stores immutable blobs on one node's disks.
//
// A small blob is a record in a shared segment, and a large one has its own file. A catalog in
// Pebble maps each Key to its bytes. Large blobs move from Config.Directory to Config.Disks, if there
// are any. docs/blob-store.md has the formats. The invariants are:
//
//   - A blob is durable, and pending, when PutBlock or Writer.Seal returns.
//   - Bytes are synced before a catalog row names them, and are removed only after the removal of
//     that row is synced.
//   - The absence of a row is no reason to remove a blob, because the catalog may have been lost or
//     rolled back. A blob without a row is adopted, and only Delete removes it.
//   - Recovery syncs each directory and segment before it relies on it, because a killed process leaves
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
	"sync"
	"sync/atomic"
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
	// IsDueForMove reports whether a large blob in Directory should move to one of Disks now.
	IsDueForMove func(Info) bool

	// BlockSize is the unit of verification and transfer: a multiple of 64 that is equal on all
	// nodes and never changes. The default is 1 MiB.
	BlockSize int
	// SmallLimit is the largest blob that a segment holds. BlockSize is its default and its cap.
	SmallLimit int
	// SegmentSize is the size at which a segment is closed. The default is 32 MiB.
	SegmentSize int64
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
	config     Config
	bulkSlots  ioLock // admits bulkQueueDepth holders
	fs         vfs.FS
	cancel     context.CancelFunc
	background sync.WaitGroup
	fatalError atomic.Pointer[error]

	data       *mount // Config.Directory
	dataDevice vfs.DeviceID
	disks      *disk.Set
	// diskMounts is replaced under mu. Some of its disks may have gone offline since.
	diskMounts atomic.Pointer[[]*mount]

	recentRecords     *recordCache
	log               segmentLog
	lastSegment       atomic.Uint64
	unsealedBytes     atomic.Int64
	compactionTrigger chan struct{}
	generation        uint64 // guarded by compactionLock

	// segmentsAdopted is closed once the catalog has all small blobs.
	segmentsAdopted chan struct{}
	// openingBlobs may have been looked up for a Reader that is not in readers yet.
	openingBlobs keySet
	// changingBlobs are being sealed, moved, adopted or deleted, so their files may differ from their rows.
	changingBlobs keySet

	// These locks are held across I/O. Their order is compactionLock, log.lock, catalogLock.
	compactionLock ioLock
	catalogLock    ioLock

	mu           sync.Mutex
	state        catalogState            // written under catalogLock and mu
	segments     map[uint64]segmentUsage // written under catalogLock and mu
	readers      map[Key]*Reader
	uploads      map[string]*mount      // by the names of the open uploadFiles
	diskTotals   map[disk.ID]diskTotals // written under catalogLock and mu
	diskReturned chan struct{}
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
	config.ScrubBytesPerSecond = cmp.Or(config.ScrubBytesPerSecond, 8e6)
	config.ScrubInterval = cmp.Or(config.ScrubInterval, 10*time.Minute)
	if config.BlockSize < 0 || config.BlockSize%64 != 0 {
		return nil, fmt.Errorf("%w: BlockSize %d is not a positive multiple of 64", core.ErrInvalid, config.BlockSize)
	}
	s := &Store{
		config:            config,
		fs:                config.FS,
		recentRecords:     newRecordCache(),
		log:               segmentLog{lock: make(ioLock, 1)},
		compactionTrigger: make(chan struct{}, 1),
		segmentsAdopted:   make(chan struct{}),
		compactionLock:    make(ioLock, 1),
		bulkSlots:         make(ioLock, bulkQueueDepth),
		catalogLock:       make(ioLock, 1),
		segments:          map[uint64]segmentUsage{},
		readers:           map[Key]*Reader{},
		uploads:           map[string]*mount{},
		diskTotals:        map[disk.ID]diskTotals{},
		diskReturned:      make(chan struct{}),
	}
	s.data = &mount{store: s, fs: s.fs, directory: config.Directory, adopted: make(chan struct{})}
	s.diskMounts.Store(new([]*mount))
	segments, err := s.recoverState()
	if err != nil {
		return nil, fmt.Errorf("open blob store %s: %w", config.Directory, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	core.Notify(s.compactionTrigger)
	s.disks.Start()
	s.background.Go(func() { s.data.maintainFiles(ctx) })
	s.background.Go(func() {
		// Erasure and compaction trust the catalog, so they must not start earlier.
		if s.adoptSegments(ctx, segments) {
			s.runCompactor(ctx)
		}
	})
	s.background.Go(func() { s.runScrubber(ctx) })
	s.background.Go(func() { s.runRecompression(ctx) })
	return s, nil
}

// Close stops the background work. All other calls must have returned; Config.DB stays open.
func (s *Store) Close() error {
	s.cancel()
	s.disks.Close()
	s.background.Wait()
	s.log.lock.acquire()
	defer s.log.lock.release()
	return s.log.closeSegment()
}

// BlockSize returns the effective Config.BlockSize.
func (s *Store) BlockSize() int { return s.config.BlockSize }

// SmallLimit returns the effective Config.SmallLimit.
func (s *Store) SmallLimit() int { return s.config.SmallLimit }

// GetUsage returns the store's totals in constant time.
func (s *Store) GetUsage() Usage {
	usage := s.getState().Totals
	usage.ContentBytes += s.unsealedBytes.Load()
	s.mu.Lock()
	usage.UploadCount = int64(len(s.uploads))
	s.mu.Unlock()
	usage.CapacityBytes, usage.FreeBytes = s.GetDataSpace()
	s.addDiskUsage(&usage)
	return usage
}

// Confirm clears the pending state of the blobs that exist. A crash may undo it.
func (s *Store) Confirm(keys []Key) error {
	return s.updateRecords(keys, func(t *transaction, key Key, current record) {
		confirmed := current
		confirmed.Pending = false
		if current.Epoch == UnknownEpoch {
			// The caller has fenced all commands for an adopted blob. No later fence could pass UnknownEpoch.
			confirmed.Epoch = 0
		}
		t.replaceRecord(key, &current, &confirmed)
	})
}

// Delete durably removes the blobs that exist. The bytes of small blobs count as
// Usage.GarbageBytes until they are erased in the background. Open Readers keep their bytes.
func (s *Store) Delete(keys []Key) error {
	s.changingBlobs.add(keys...)
	defer s.changingBlobs.remove(keys...)
	files := map[disk.ID][]Key{}
	err := s.updateRecords(keys, func(t *transaction, key Key, current record) {
		t.replaceRecord(key, &current, nil)
		if current.Segment == 0 {
			files[current.Disk] = append(files[current.Disk], key)
		} else if !current.Corrupt { // after a rescan, a corrupt row may point at the bytes of another blob
			t.queueErasure(key, current)
		}
	})
	if err != nil {
		return err
	}
	// The sync is needed for absent keys too: a concurrent Delete is visible before it is durable.
	if err := s.syncCatalog(); err != nil {
		return err
	}
	core.Notify(s.compactionTrigger)
	var unlinks errgroup.Group // A slow disk must not delay the others.
	for id, keys := range files {
		if m := s.findMount(id); m != nil {
			unlinks.Go(func() error { return m.unlinkFiles(keys...) })
		}
	}
	return unlinks.Wait()
}

// CheckPresence returns nil if the blob is in the catalog, is not known to be corrupt and has a file
// of sufficient length. It returns core.ErrContentMissing or core.ErrCorrupt if that is not so, and
// core.ErrUnavailable for a blob that a rescan may still find. The blobs of an offline disk are missing
// until it returns.
func (s *Store) CheckPresence(key Key) error {
	isRescanning := s.IsRescanning()
	current, err := s.accessFile(key, func(m *mount, path string, row record) error { return m.checkFileSize(key, path, row) })
	switch {
	case err != nil:
		return err
	case current.Corrupt:
		return fmt.Errorf("%w: blob %s failed verification", core.ErrCorrupt, key)
	case isRescanning && current.Segment != 0: // the row may point at an erased record
		return s.verifySmallBlob(key, current)
	}
	return nil
}

// IsLost reports whether err means that a blob is definitely absent or damaged.
func IsLost(err error) bool {
	return errors.Is(err, core.ErrContentMissing) || errors.Is(err, core.ErrCorrupt)
}
