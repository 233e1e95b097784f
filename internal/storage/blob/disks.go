package blob

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	// windowBlockCount blocks make one transfer of a disk. See journal/disk-scheduling.md.
	windowBlockCount = 8
	// freeSpaceStepCount divides the capacity of a disk into the units in which its free space is reported.
	// Heartbeats omit an unchanged report, and the free space of a shared file system always changes.
	freeSpaceStepCount = 1000
)

func (s *Store) getWindowSize() int64 { return windowBlockCount * int64(s.config.BlockSize) }

func (s *Store) loadDisks() error {
	info, err := s.fs.Stat(s.config.Directory)
	if err != nil {
		return err
	}
	s.dataDevice = info.DeviceID()
	config := s.config.Disks
	config.FS, config.DB, config.Logger = s.fs, s.config.DB, s.config.Logger
	config.DataDirectory, config.WindowSize, config.OnAttach = s.config.Directory, s.getWindowSize(), s.attachDisk
	if s.disks, err = disk.LoadSet(config); err != nil {
		return err
	}
	return s.scanRows(tableDisks, nil, noLimit, func(suffix, value []byte) error {
		var totals diskTotals
		err := codec.Decode(value, &totals)
		s.diskTotals[disk.ID(binary.BigEndian.Uint64(suffix))] = totals
		return err
	})
}

// attachDisk recovers the directory of a disk that has come online, and makes its blobs available.
func (s *Store) attachDisk(attached *disk.Disk, isNew bool) error {
	m := &mount{
		store: s, fs: attached, directory: attached.Directory(),
		id: attached.ID(), disk: attached, adopted: make(chan struct{}),
	}
	if err := m.recoverDirectory(); err != nil {
		return err
	}
	s.mu.Lock()
	if !isNew {
		close(s.diskReturned)
		s.diskReturned = make(chan struct{})
	}
	s.diskMounts.Store(new(append(s.listDiskMounts(), m)))
	s.mu.Unlock()
	s.background.Go(func() { m.maintainFiles(attached.Context()) })
	return nil
}

// WatchDiskReturns returns a channel that is closed when the next disk with files comes online, before any
// of them is adopted. Like a restarted store, that disk may lack blobs, and have some of unknown epochs.
func (s *Store) WatchDiskReturns() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.diskReturned
}

// listDiskMounts returns the mounts of the disks that are online.
func (s *Store) listDiskMounts() []*mount {
	return slices.DeleteFunc(slices.Clone(*s.diskMounts.Load()), (*mount).isOffline)
}

func (s *Store) listMounts() []*mount { return append([]*mount{s.data}, s.listDiskMounts()...) }

// findMount returns nil if disk id is offline.
func (s *Store) findMount(id disk.ID) *mount {
	if id == 0 {
		return s.data
	}
	for _, m := range *s.diskMounts.Load() {
		if m.id == id && !m.isOffline() {
			return m
		}
	}
	return nil
}

func (s *Store) getDiskTotals(id disk.ID) diskTotals {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.diskTotals[id]
}

// ListOfflineDisks returns the disks that have blobs and are not online.
func (s *Store) ListOfflineDisks() []disk.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.diskTotals)), func(id disk.ID) bool { return s.findMount(id) != nil })
}

// ListDisks describes the disks, without any I/O.
func (s *Store) ListDisks() []disk.Status {
	statuses := s.disks.ListStatuses()
	for index := range statuses {
		status := &statuses[index]
		totals := s.getDiskTotals(status.ID)
		status.BlobCount, status.ContentBytes = totals.BlobCount, totals.ContentBytes
		if m := s.findMount(status.ID); m != nil && m.disk != nil {
			usage := m.disk.GetCachedUsage()
			step := max(int64(usage.TotalBytes)/freeSpaceStepCount, 1)
			status.CapacityBytes, status.FreeBytes = int64(usage.TotalBytes), s.subtractReserve(usage)/step*step
		}
	}
	return statuses
}

// SetDiskDraining durably sets whether disk id takes no new blobs, and has its blobs moved to the others.
func (s *Store) SetDiskDraining(id disk.ID, isDraining bool) error {
	return s.disks.SetDraining(id, isDraining)
}

// ListDrainingDisks returns the disks that are online and draining.
func (s *Store) ListDrainingDisks() []disk.ID {
	var ids []disk.ID
	for _, m := range s.listDiskMounts() {
		if m.disk.IsDraining() {
			ids = append(ids, m.id)
		}
	}
	return ids
}

// RemoveDisk durably removes a draining or offline disk. It fails with core.ErrPrecondition while the disk
// has any blob. That includes pending ones, so no command that is still in flight can list a blob on it.
func (s *Store) RemoveDisk(id disk.ID) error {
	return s.disks.Remove(id, func(isOnline bool) error {
		m := s.findMount(id)
		if isOnline && (m == nil || !core.IsClosed(m.adopted) || m.countUploads() > 0) {
			return fmt.Errorf("%w: disk %s is still being scanned or written; retry later", core.ErrPrecondition, id)
		}
		if count := s.getDiskTotals(id).BlobCount; count > 0 {
			return fmt.Errorf("%w: disk %s still holds %d needed blobs; retry when they have moved or been repaired",
				core.ErrPrecondition, id, count)
		}
		return nil
	})
}
