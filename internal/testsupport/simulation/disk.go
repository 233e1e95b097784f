package simulation

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	dataDirectory     = "/data"
	blobDirectory     = dataDirectory + "/blobs"
	metadataDirectory = dataDirectory + "/metadata"
	diskCapacity      = 1 << 30
)

var errInjectedSync = fmt.Errorf("injected fsync error: %w", syscall.EIO)

// isInjected reports whether errInjectedSync is a cause in message. Pebble and package disk keep only its text.
func isInjected(message string) bool { return strings.Contains(message, errInjectedSync.Error()) }

// disk is the storage of one data directory, and its current faults.
type disk struct {
	files *vfs.MemFS
	// node is the ID that the last start found in files, or zero.
	node core.NodeID
	// images are earlier states of files, all with the same node ID.
	images        []*vfs.MemFS
	stalledUntil  time.Time
	slowUntil     time.Time
	fullUntil     time.Time
	failsNextSync bool
	bulkFaults    [2]bulkFault
	// isCloned excuses an exit and a refusal to start, until the cluster has converged.
	isCloned bool
	// mayBeDisabled is set if a twin existed when the last process learned that it was superseded, or exited.
	mayBeDisabled bool
	// hasDamagedMetadata excuses a refusal to start, until a start succeeds.
	hasDamagedMetadata bool
	// damagedFiles have had bit rot, or were truncated or removed. A clone inherits them.
	damagedFiles []damagedFile
}

type damagedFile struct {
	path string
	// original is the file's content before the damage.
	original []byte
}

// recordDamage precedes the damage of the file at path.
func (d *disk) recordDamage(path string) {
	d.damagedFiles = append(d.damagedFiles, damagedFile{path, bytes.Clone(must(d.files.UnsafeGetFileDataBuffer(path)))})
}

// isInDamagedFile reports whether a damaged file held or holds a record or a row of the blob with id.
func (d *disk) isInDamagedFile(id core.BlobID) bool {
	return slices.ContainsFunc(d.damagedFiles, func(file damagedFile) bool {
		current, _ := d.files.UnsafeGetFileDataBuffer(file.path) // A removed file holds nothing.
		return bytes.Contains(file.original, id[:]) || bytes.Contains(current, id[:])
	})
}

func newDisk() *disk { return &disk{files: vfs.NewCrashableMem()} }

// mountedDisk is the vfs.FS of one process.
type mountedDisk struct {
	vfs.FS
	*disk
	process *process
}

func (d *disk) mount(p *process) vfs.FS {
	mounted := &mountedDisk{disk: d, process: p}
	mounted.FS = errorfs.Wrap(d.files, errorfs.InjectorFunc(mounted.interceptOperation))
	return mounted
}

// Remove fails for an absent file, as on an unmounted disk. errorfs would report success.
func (d *mountedDisk) Remove(name string) error {
	if _, err := d.files.Stat(name); err != nil {
		return err
	}
	return d.FS.Remove(name)
}

// ReuseForWrite intercepts the syncs of a recycled log, whose file errorfs does not wrap.
func (d *mountedDisk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	return errorfs.WrapFile(file, errorfs.InjectorFunc(d.interceptOperation)), nil
}

// Lock does nothing, because a killed process never releases a lock of vfs.MemFS.
func (*mountedDisk) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (d *mountedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.findBulkFault(path) != nil {
		return vfs.DiskUsage{TotalBytes: diskCapacity, AvailBytes: diskCapacity}, nil
	}
	// The disk may also fill up between this call and a write.
	if time.Now().Before(d.fullUntil) && drawBool(0.5) {
		reserveBytes := d.process.instance.tunables.Blob.ReserveBytes
		return vfs.DiskUsage{TotalBytes: diskCapacity, AvailBytes: uint64(reserveBytes)}, nil
	}
	return vfs.DiskUsage{TotalBytes: diskCapacity, AvailBytes: diskCapacity}, nil
}

func (d *mountedDisk) interceptOperation(operation errorfs.Op) error {
	if current := d.findBulkFault(operation.Path); current != nil {
		return d.interceptBulkOperation(operation, current)
	}
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		d.process.instance.offerStep()
		d.process.instance.offerBlobSync(operation.Path)
		time.Sleep(max(time.Until(d.stalledUntil), 0) + rand.N(d.process.instance.syncLatency))
		if time.Now().Before(d.slowUntil) {
			time.Sleep(5 * d.process.instance.syncLatency) // 10 times the mean
		}
		if d.failsNextSync {
			d.failsNextSync, d.process.hasInjectedError = false, true
			return errInjectedSync
		}
	case errorfs.OpCreate, errorfs.OpLink, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		// The metadata store writes to the reserve.
		if time.Now().Before(d.fullUntil) && strings.HasPrefix(operation.Path, blobDirectory) {
			return syscall.ENOSPC
		}
		if operation.Kind == errorfs.OpFileWriteAt && hasBlobHeader(d.files, operation.Path, operation.Offset) {
			go d.checkErasureDurability(operation.Path, operation.Offset)
		}
	}
	return nil
}

// dropUnsyncedWrites drops all unsynced pages and directory entries, or else a random half of the pages.
// It never reorders the changes to a directory, which Pebble relies on and ext4 and XFS guarantee.
func (d *disk) dropUnsyncedWrites() {
	config := vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	if drawBool(0.3) {
		config.UnsyncedDataPercent = 50
		d.visitTree("/", func(path string, info vfs.FileInfo) {
			if info.IsDir() {
				d.syncPath(path)
			}
		})
	}
	d.files = d.files.CrashClone(config)
}

// saveImage does not record an image that may lack the node ID.
func (d *disk) saveImage() *vfs.MemFS {
	image := d.files.CrashClone(vfs.CrashCloneCfg{})
	if d.node != 0 && !d.hasDamagedMetadata {
		d.images = append(d.images, image)
	}
	return image
}

func (d *disk) removeMetadata() {
	d.visitTree(metadataDirectory, func(path string, info vfs.FileInfo) {
		if !info.IsDir() {
			d.recordDamage(path)
		}
	})
	must(0, d.files.RemoveAll(metadataDirectory))
}

// truncateNewestLog durably cuts the metadata store's newest write-ahead log at a random offset.
func (d *disk) truncateNewestLog() {
	var newest string
	d.visitTree(metadataDirectory, func(path string, _ vfs.FileInfo) {
		if strings.HasSuffix(path, ".log") {
			newest = max(newest, path)
		}
	})
	if newest == "" {
		return
	}
	d.recordDamage(newest)
	data := must(d.files.UnsafeGetFileDataBuffer(newest))
	data = bytes.Clone(bytes.TrimRight(data, "\x00")) // A log may be padded with zeros.
	file := must(d.files.Create(newest, vfs.WriteCategoryUnspecified))
	must(file.Write(data[:rand.IntN(len(data)+1)]))
	must(0, file.Close())
	d.syncPath(newest)
	d.syncPath(metadataDirectory)
}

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
	for _, directory := range append([]string{blobDirectory}, bulkDirectories...) {
		d.visitTree(directory, func(path string, info vfs.FileInfo) {
			if !info.IsDir() && info.Size() > 0 && !strings.HasPrefix(path, directory+bulkLabel) {
				paths = append(paths, path)
			}
		})
	}
	return paths
}

// flipBit durably damages the file at path.
func (d *disk) flipBit(path string) {
	d.recordDamage(path)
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
