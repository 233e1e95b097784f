package blob

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/durable"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	// windowBlockCount blocks make one transfer of a disk. See journal/disk-scheduling.md.
	windowBlockCount = 8
	// freeSpaceStepCount divides the capacity of a disk into the units in which its free space is reported.
	// Heartbeats omit an unchanged report, and the free space of a shared file system always changes.
	freeSpaceStepCount = 1000
)

func (c *Config) getWindowSize() int64 { return windowBlockCount * int64(c.BlockSize) }

// mountTable holds the directories of a store, and the state of the files that are being written to them.
type mountTable struct {
	config  *Config
	catalog *catalog

	data       *mount // Config.Directory
	dataDevice vfs.DeviceID
	disks      *disk.Set
	// diskMounts is replaced under mu. Some of its disks may have gone offline since.
	diskMounts atomic.Pointer[[]*mount]

	hotTier       *hotTier
	releaser      *releaser
	bulkSlots     ioLock // admits bulkQueueDepth holders
	unsealedBytes atomic.Int64
	// changingBlobs are being sealed, moved, adopted or deleted, so their files may differ from their rows.
	changingBlobs keySet
	// rescanCount rises between the correction of an extent's rows and that of its length.
	rescanCount atomic.Uint64
	// lateReads has those reads of a timedFile that have returned after their timeout, and are using the catalog.
	lateReads *core.Group

	mu           sync.Mutex
	uploads      map[string]*mount // by the names of the open uploadFiles
	diskReturned chan struct{}
}

// openMountTable recovers Config.Directory. Once the disks are started, it calls startDisk for each that comes online.
func openMountTable(c *catalog, startDisk func(*mount)) (*mountTable, error) {
	config := c.config
	t := &mountTable{
		config:       config,
		catalog:      c,
		releaser:     newReleaser(),
		lateReads:    core.NewGroup(),
		bulkSlots:    make(ioLock, bulkQueueDepth),
		uploads:      map[string]*mount{},
		diskReturned: make(chan struct{}),
	}
	t.data, t.hotTier = t.newMount(config.FS, config.Directory), newHotTier(t)
	t.diskMounts.Store(new([]*mount))
	if err := durable.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, err
	}
	if err := t.data.recoverDirectory(); err != nil {
		return nil, err
	}
	info, err := config.FS.Stat(config.Directory)
	if err != nil {
		return nil, err
	}
	t.dataDevice = info.DeviceID()
	disks := config.Disks
	disks.FS, disks.DB, disks.Logger = config.FS, config.DB, config.Logger
	disks.DataDirectory, disks.WindowSize = config.Directory, config.getWindowSize()
	disks.OnAttach = func(attached *disk.Disk, isNew bool) error {
		m, err := t.attachDisk(attached, isNew)
		if err == nil {
			startDisk(m)
		}
		return err
	}
	t.disks, err = disk.LoadSet(disks)
	return t, err
}

// attachDisk recovers the directory of a disk that has come online, and makes its blobs available.
func (t *mountTable) attachDisk(attached *disk.Disk, isNew bool) (*mount, error) {
	m := t.newMount(attached, attached.Directory())
	m.id, m.disk, m.extents = attached.ID(), attached, newExtentSet(m)
	if err := m.recoverDirectory(); err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !isNew {
		t.announceReturnLocked()
	}
	t.diskMounts.Store(new(append(t.listDiskMounts(), m)))
	return m, nil
}

func (t *mountTable) announceReturn() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.announceReturnLocked()
}

func (t *mountTable) announceReturnLocked() {
	close(t.diskReturned)
	t.diskReturned = make(chan struct{})
}

// WatchDiskReturns returns a channel that is closed when the next disk with files comes online, or an extent turns
// out to be another copy, before any of its blobs is adopted. Like a restarted store, that disk may lack blobs, and
// have some of unknown epochs.
func (t *mountTable) WatchDiskReturns() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.diskReturned
}

// listDiskMounts returns the mounts of the disks that are online.
func (t *mountTable) listDiskMounts() []*mount {
	return slices.DeleteFunc(slices.Clone(*t.diskMounts.Load()), (*mount).isOffline)
}

func (t *mountTable) listMounts() []*mount { return append([]*mount{t.data}, t.listDiskMounts()...) }

// findMount returns nil if disk id is offline.
func (t *mountTable) findMount(id disk.ID) *mount {
	if id == 0 {
		return t.data
	}
	for _, m := range *t.diskMounts.Load() {
		if m.id == id && !m.isOffline() {
			return m
		}
	}
	return nil
}

// HasDisks reports whether any disk is configured.
func (t *mountTable) HasDisks() bool { return len(t.config.Disks.Directories) > 0 }

// ListOfflineDisks returns the disks that have blobs and are not online.
func (t *mountTable) ListOfflineDisks() []disk.ID {
	return slices.DeleteFunc(t.catalog.listUsedDisks(), func(id disk.ID) bool { return t.findMount(id) != nil })
}

// ListDisks describes the disks, without any I/O.
func (t *mountTable) ListDisks() []disk.Status {
	statuses := t.disks.ListStatuses()
	for index := range statuses {
		status := &statuses[index]
		totals := t.catalog.getDiskTotals(status.ID)
		status.BlobCount, status.ContentBytes = totals.BlobCount, totals.ContentBytes
		if m := t.findMount(status.ID); m != nil && m.disk != nil {
			status.CapacityBytes = int64(m.disk.GetCachedUsage().TotalBytes)
			step := max(status.CapacityBytes/freeSpaceStepCount, 1)
			status.FreeBytes = m.getCachedFreeBytes() / step * step
		}
	}
	return statuses
}

// SetDiskDraining durably sets whether disk id takes no new blobs, and has its blobs moved to the others.
func (t *mountTable) SetDiskDraining(id disk.ID, isDraining bool) error {
	if m := t.findMount(id); m != nil && !m.isDraining() { // A new drain offers the blobs to other hosts first.
		m.mayDrainToData.Store(false)
	}
	return t.disks.SetDraining(id, isDraining)
}

// ListDrainingDisks returns the disks that are online and draining.
func (t *mountTable) ListDrainingDisks() []disk.ID {
	var ids []disk.ID
	for _, m := range t.listDiskMounts() {
		if m.isDraining() {
			ids = append(ids, m.id)
		}
	}
	return ids
}

// checkDiskIsEmpty returns core.ErrPrecondition if disk id has a blob, or may be about to get one.
func (t *mountTable) checkDiskIsEmpty(id disk.ID, isOnline bool) error {
	m := t.findMount(id)
	isBusy := m == nil || m.disk == nil || !m.isAdopted() || t.countUploads(m) > 0 || m.extents.isAppending.Load()
	if count := t.catalog.getDiskTotals(id).BlobCount; count > 0 {
		return fmt.Errorf("%w: disk %s still holds %d needed blobs; retry when they have moved or been repaired",
			core.ErrPrecondition, id, count)
	}
	if isOnline && (isBusy || len(t.catalog.listExtents(id, nil)) > 0) {
		return fmt.Errorf("%w: disk %s is still being scanned or written; retry later", core.ErrPrecondition, id)
	}
	return nil
}

// countUploads returns the number of open uploadFiles in m, or in all mounts if m is nil.
func (t *mountTable) countUploads(m *mount) (count int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, owner := range t.uploads {
		if m == nil || owner == m {
			count++
		}
	}
	return count
}
