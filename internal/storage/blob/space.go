package blob

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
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
func (t *mountTable) hasHeadroom(size, percent int64) bool {
	usage, err := t.config.FS.GetDiskUsage(t.config.Directory)
	capacityBytes := int64(usage.UsedBytes + usage.AvailBytes) // TotalBytes includes the blocks reserved for root.
	return err != nil || t.config.subtractReserve(usage)-size >= capacityBytes/100*percent
}

// measureFreePercent returns the free share of Config.Directory, which is 100 if it reports no usage.
func (t *mountTable) measureFreePercent() int64 {
	usage, err := t.config.FS.GetDiskUsage(t.config.Directory)
	if capacityBytes := int64(usage.UsedBytes + usage.AvailBytes); err == nil {
		return 100 * t.config.subtractReserve(usage) / max(capacityBytes, 1)
	}
	return 100
}

// getCachedFreeBytes returns the free space of a disk without its reserve. It does no I/O.
func (m *mount) getCachedFreeBytes() int64 { return m.config.subtractReserve(m.disk.GetCachedUsage()) }

// listActiveMounts returns the mounts of the disks that are online and not draining.
func (t *mountTable) listActiveMounts() []*mount {
	return slices.DeleteFunc(t.listDiskMounts(), (*mount).isDraining)
}

// selectDisk returns an active disk other than source with space for size bytes, or nil. It takes the better of
// two random ones, because the best of all would send all new content, and thus most reads, to a new disk.
func (t *mountTable) selectDisk(size int64, source disk.ID) *mount {
	candidates := slices.DeleteFunc(t.listActiveMounts(), func(m *mount) bool {
		return m.id == source || m.getCachedFreeBytes() < size
	})
	if len(candidates) == 0 {
		return nil
	}
	rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	getWeight := func(m *mount) int64 {
		return m.getCachedFreeBytes() / (1 + t.countUploads(m) + int64(m.disk.CountQueuedTransfers()))
	}
	compareWeights := func(a, b *mount) int { return cmp.Compare(getWeight(a), getWeight(b)) }
	return slices.MaxFunc(candidates[:min(len(candidates), 2)], compareWeights)
}

// selectUploadMount returns Config.Directory, unless that lacks the headroom for size bytes and a disk has space.
func (t *mountTable) selectUploadMount(size int64) *mount {
	if t.HasDisks() && !t.hasHeadroom(size, uploadHeadroomPercent) {
		return cmp.Or(t.selectDisk(size, 0), t.data)
	}
	return t.data
}

// addDiskUsage extends usage, which describes Config.Directory, to the disks. The blobs of a draining disk
// count against the free space of the others, so that the node sheds the bytes for which they lack space.
func (t *mountTable) addDiskUsage(usage *Usage) {
	for _, id := range t.ListOfflineDisks() {
		usage.OfflineCount += t.catalog.getDiskTotals(id).BlobCount
	}
	isCounted := map[vfs.DeviceID]bool{t.dataDevice: true}
	for _, m := range t.listDiskMounts() {
		usage.GarbageBytes += m.getGarbageBytes()
		switch device := m.disk.Device(); {
		case m.disk.IsDraining():
			usage.FreeBytes -= t.catalog.getDiskTotals(m.id).ContentBytes
		case !isCounted[device] || device == vfs.DeviceID{}:
			isCounted[device] = true
			usage.CapacityBytes += int64(m.disk.GetCachedUsage().TotalBytes)
			usage.FreeBytes += m.getCachedFreeBytes()
		}
	}
	usage.FreeBytes = max(usage.FreeBytes, 0)
}

// GetDataSpace returns the capacity and the free space of Config.Directory alone, or zeros if they are unknown.
func (t *mountTable) GetDataSpace() (capacityBytes, freeBytes int64) {
	usage, err := t.config.FS.GetDiskUsage(t.config.Directory)
	if err != nil {
		return 0, 0
	}
	return int64(usage.TotalBytes), t.config.subtractReserve(usage)
}

// DescribeSpace returns where the free space is. New metadata may use a quarter of the reserve, and all of it that
// exceeds the largest default.
func (t *mountTable) DescribeSpace() (space core.Space) {
	for _, m := range t.listActiveMounts() {
		space.DiskFreeBytes = max(space.DiskFreeBytes, roundFreeBytes(m.getCachedFreeBytes()))
	}
	usage, err := t.config.FS.GetDiskUsage(t.config.Directory)
	if err != nil {
		return core.Space{}
	}
	if space.DiskFreeBytes > 0 {
		space.DataFreeBytes = roundFreeBytes(t.config.subtractReserve(usage))
	}
	space.IsReserveLow = int64(usage.AvailBytes) < min(t.config.getReserve(usage), maxDefaultReserveBytes)/4*3
	return space
}

// roundFreeBytes keeps the 8 leading bits of freeBytes, so that the reports of an idle node stay equal.
func roundFreeBytes(freeBytes int64) int64 {
	shift := max(bits.Len64(uint64(freeBytes))-8, 0)
	return freeBytes >> shift << shift
}
