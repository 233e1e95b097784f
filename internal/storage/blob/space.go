package blob

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// The shares of Config.Directory's capacity that are kept free while a disk has space.
const (
	// uploadHeadroomPercent is for small blobs and metadata, which have no other location.
	uploadHeadroomPercent = 10
	// moveHeadroomPercent is for uploads. Below it, blobs move regardless of Config.IsDueForMove.
	moveHeadroomPercent = 25
)

// hasHeadroom reports whether Config.Directory can take size bytes and keep percent of its capacity free.
func (s *Store) hasHeadroom(size, percent int64) bool {
	usage, err := s.fs.GetDiskUsage(s.config.Directory)
	capacityBytes := int64(usage.UsedBytes + usage.AvailBytes) // TotalBytes includes the blocks reserved for root.
	return err != nil || s.subtractReserve(usage)-size >= capacityBytes/100*percent
}

// listActiveMounts returns the mounts of the disks that are online and not draining.
func (s *Store) listActiveMounts() []*mount {
	return slices.DeleteFunc(s.listDiskMounts(), func(m *mount) bool { return m.disk.IsDraining() })
}

// selectDisk returns an active disk other than source with space for size bytes, or nil. It takes the better of
// two random ones, because the best of all would send all new content, and thus most reads, to a new disk.
func (s *Store) selectDisk(size int64, source disk.ID) *mount {
	getFreeBytes := func(m *mount) int64 { return s.subtractReserve(m.disk.GetCachedUsage()) }
	candidates := slices.DeleteFunc(s.listActiveMounts(), func(m *mount) bool {
		return m.id == source || getFreeBytes(m) < size
	})
	if len(candidates) == 0 {
		return nil
	}
	rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	getWeight := func(m *mount) int64 {
		return getFreeBytes(m) / int64(1+m.countUploads()+m.disk.CountQueuedTransfers())
	}
	compareWeights := func(a, b *mount) int { return cmp.Compare(getWeight(a), getWeight(b)) }
	return slices.MaxFunc(candidates[:min(len(candidates), 2)], compareWeights)
}

// selectUploadMount returns Config.Directory, unless that lacks the headroom for size bytes and a disk has space.
func (s *Store) selectUploadMount(size int64) *mount {
	if s.HasDisks() && !s.hasHeadroom(size, uploadHeadroomPercent) {
		return cmp.Or(s.selectDisk(size, 0), s.data)
	}
	return s.data
}

// HasDisks reports whether any disk is configured.
func (s *Store) HasDisks() bool { return len(s.config.Disks.Directories) > 0 }

// addDiskUsage extends usage, which describes Config.Directory, to the disks. The blobs of a draining disk
// count against the free space of the others, so that the node sheds the bytes for which they lack space.
func (s *Store) addDiskUsage(usage *Usage) {
	for _, id := range s.ListOfflineDisks() {
		usage.OfflineCount += s.getDiskTotals(id).BlobCount
	}
	isCounted := map[vfs.DeviceID]bool{s.dataDevice: true}
	for _, m := range s.listDiskMounts() {
		switch device := m.disk.Device(); {
		case m.disk.IsDraining():
			usage.FreeBytes -= s.getDiskTotals(m.id).ContentBytes
		case !isCounted[device] || device == vfs.DeviceID{}:
			isCounted[device] = true
			usage.CapacityBytes += int64(m.disk.GetCachedUsage().TotalBytes)
			usage.FreeBytes += s.subtractReserve(m.disk.GetCachedUsage())
		}
	}
	usage.FreeBytes = max(usage.FreeBytes, 0)
}

// GetDataSpace returns the capacity and the free space of Config.Directory alone, or zeros if they are unknown.
func (s *Store) GetDataSpace() (capacityBytes, freeBytes int64) {
	usage, err := s.fs.GetDiskUsage(s.config.Directory)
	if err != nil {
		return 0, 0
	}
	return int64(usage.TotalBytes), s.subtractReserve(usage)
}
