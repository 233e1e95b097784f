package simulation

import (
	"io"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	dataDirectory     = "/data"
	blobDirectory     = dataDirectory + "/blobs"
	metadataDirectory = dataDirectory + "/metadata"
	diskCapacity      = 1 << 30
)

// disk is the storage of a host, and its current faults.
type disk struct {
	files *vfs.MemFS
	// images are earlier states of files, all with the same node ID.
	images        []*vfs.MemFS
	stalledUntil  time.Time
	fullUntil     time.Time
	failsNextSync bool
	replacedAt    time.Time
	// hasBitRot is set until the cluster has converged.
	hasBitRot bool
	// hasInjectedError excuses a fatal error of the current process.
	hasInjectedError bool
}

// mountedDisk is the vfs.FS of one process.
type mountedDisk struct {
	vfs.FS
	host *host
}

func (h *host) mountDisk() vfs.FS {
	return mountedDisk{errorfs.Wrap(h.files, errorfs.InjectorFunc(h.interceptOperation)), h}
}

// Lock does nothing, because a killed process never releases a lock of vfs.MemFS.
func (mountedDisk) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (d mountedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	// The disk may also fill up between this call and a write.
	if time.Now().Before(d.host.fullUntil) && drawBool(0.5) {
		return vfs.DiskUsage{TotalBytes: diskCapacity, AvailBytes: uint64(d.host.tunables.Blob.ReserveBytes)}, nil
	}
	return vfs.DiskUsage{TotalBytes: diskCapacity, AvailBytes: diskCapacity}, nil
}

func (h *host) interceptOperation(operation errorfs.Op) error {
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		h.offerStep()
		time.Sleep(max(time.Until(h.stalledUntil), 0) + rand.N(h.syncLatency))
		if h.failsNextSync {
			h.failsNextSync, h.hasInjectedError = false, true
			return syscall.EIO
		}
	case errorfs.OpCreate, errorfs.OpLink, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		// The metadata store writes to the reserve.
		if time.Now().Before(h.fullUntil) && strings.HasPrefix(operation.Path, blobDirectory) {
			return syscall.ENOSPC
		}
	}
	return nil
}

// cutPower drops all unsynced pages and directory entries, or else a random half of the pages. It
// never reorders the changes to a directory, which Pebble relies on and ext4 and XFS guarantee.
func (h *host) cutPower() {
	h.killProcess()
	config := vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	if drawBool(0.3) {
		config.UnsyncedDataPercent = 50
		h.visitTree("/", func(path string, info vfs.FileInfo) {
			if info.IsDir() {
				h.syncPath(path)
			}
		})
	}
	h.files = h.files.CrashClone(config)
}

func (d *disk) saveImage() { d.images = append(d.images, d.files.CrashClone(vfs.CrashCloneCfg{})) }

// visitTree visits path, if it exists, and everything below it.
func (d *disk) visitTree(path string, visit func(string, vfs.FileInfo)) {
	info, err := d.files.Stat(path)
	if err != nil {
		return
	}
	if visit(path, info); info.IsDir() {
		for _, name := range must(d.files.List(path)) {
			d.visitTree(d.files.PathJoin(path, name), visit)
		}
	}
}

// listBlobFiles returns the paths of the nonempty files of the blob store.
func (d *disk) listBlobFiles() (paths []string) {
	d.visitTree(blobDirectory, func(path string, info vfs.FileInfo) {
		if !info.IsDir() && info.Size() > 0 {
			paths = append(paths, path)
		}
	})
	return paths
}

// flipBit durably damages the file at path.
func (d *disk) flipBit(path string) {
	data := must(d.files.UnsafeGetFileDataBuffer(path))
	data[rand.IntN(len(data))] ^= 1 << rand.IntN(8)
	d.syncPath(path)
}

func (d *disk) syncPath(path string) {
	file := must(d.files.Open(path))
	_, _ = file.Sync(), file.Close() // Neither fails on a vfs.MemFS.
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
