package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	storage "github.com/wutong-build/dedupvol/internal/storage/disk"
)

// A bulk disk is a --disk. It is a directory in the files of the node's disk, so power cuts, images and
// clones cover it too.

const (
	bulkLabel       = "/DISK"
	unmountedSuffix = ".unmounted"
)

var bulkDirectories = []string{"/bulk-1", "/bulk-2"}

// bulkFault is the current fault of a bulk disk.
type bulkFault uint8

const (
	bulkFails bulkFault = iota + 1
	bulkFailsSyncs
	bulkHangs
	bulkIsFull
)

var (
	failedBulkDisk   = fault{"failed --disk", onVictim(func(i *instance) { i.breakBulkDisk(choose(bulkFails, bulkFailsSyncs)) })}
	hungBulkDisk     = fault{"hung --disk", onVictim(func(i *instance) { i.breakBulkDisk(bulkHangs) })}
	restoredBulkDisk = fault{"old copy of a --disk", onVictim(restoreBulkDisk)}
	damagedExtent    = fault{"truncated or deleted extent", onVictim(damageExtent)}
	replacedBulkDisk = fault{"replaced --disk", onVictim(replaceBulkDisk)}
	interruptedMove  = fault{"kill or power cut at an fsync of a --disk", atSync(
		[]string{"/extents", "/extents/*", "/extents/*", "/files-*"}, 10*time.Second,
		func(i *instance) { i.restartAfter(choose(i.cutPower, i.killProcess, i.killProcess)) },
	)}
)

// bulkDiskFaults are enabled in the seeds whose nodes have bulk disks.
var bulkDiskFaults = []fault{
	failedBulkDisk, hungBulkDisk,
	{
		"full --disk", func(i *instance) {
			setTemporarily(&i.disk.bulkFaults[rand.IntN(len(bulkDirectories))], bulkIsFull)
		},
	},
	{"unmounted --disk", onVictim(unmountBulkDisk)},
	replacedBulkDisk, restoredBulkDisk, damagedExtent,
	interruptedMove,
	{"swapped --disk directories", func(i *instance) { i.reconfigure(i.disk.swapBulkDisks) }},
	{"drained --disk", drainBulkDisk},
}

// addBulkDisks gives every node bulk disks, and enables some of their faults, about as often as all others.
func (s *scenario) addBulkDisks() {
	s.tunables.Blob.Disks = storage.Config{Directories: bulkDirectories, HangTimeout: 2 * time.Second}
	// The smallest extents take two records, and no blob of over 4 blocks.
	s.tunables.Blob.ExtentSize = choose[int64](8<<10, 64<<10, 256<<10)
	s.tunables.Blob.HotReadRate = choose(0, 0.01)
	enabled := []fault{choose(bulkDiskFaults...), choose(bulkDiskFaults...), choose(bulkDiskFaults...)}
	// Few seeds would otherwise reach the marks of a failed, hung or rescanned disk, and of one that a new node takes over.
	enabled = append(enabled, failedBulkDisk, hungBulkDisk, interruptedMove, choose(damagedExtent, restoredBulkDisk),
		choose(interruptedMove, replacedBulkDisk))
	if s.hasOperatorFaults {
		enabled = append(enabled, removedMetadata)
	}
	s.faults = append(s.faults, slices.Repeat(enabled, 1+len(s.faults)/(1+len(enabled)))...)
}

// findBulkFault returns nil unless path is on a bulk disk.
func (d *disk) findBulkFault(path string) *bulkFault {
	index := slices.IndexFunc(bulkDirectories, func(directory string) bool {
		return strings.HasPrefix(path, directory)
	})
	if index < 0 {
		return nil
	}
	return &d.bulkFaults[index]
}

func (d *mountedDisk) interceptBulkOperation(operation errorfs.Op, current *bulkFault) error {
	isSync := operation.Kind == errorfs.OpFileSync
	if isSync {
		if index := strings.Index(operation.Path[1:], "/"); index >= 0 {
			d.process.instance.offerBlobSync(blobDirectory + operation.Path[1+index:])
		}
		time.Sleep(rand.N(4 * d.process.instance.syncLatency))
	}
	for *current == bulkHangs {
		time.Sleep(monitorInterval)
	}
	needsSpace := slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpLink, errorfs.OpFileWriteAt},
		operation.Kind)
	switch {
	case *current == bulkFails, *current == bulkFailsSyncs && isSync:
		return syscall.EIO
	case *current == bulkIsFull && needsSpace:
		return syscall.ENOSPC
	}
	return nil
}

// breakBulkDisk usually outlasts the hang timeout.
func (i *instance) breakBulkDisk(kind bulkFault) {
	current := &i.disk.bulkFaults[rand.IntN(len(bulkDirectories))]
	*current = kind
	time.Sleep(time.Duration(choose(0, 2, 2)) * i.tunables.Blob.Disks.HangTimeout)
	setTemporarily(current, kind)
}

func (d *disk) hasPath(path string) bool {
	_, err := d.files.Stat(path)
	return err == nil
}

// moveBulkDisk durably replaces destination with source, and leaves an empty directory in its place.
func (d *disk) moveBulkDisk(source, destination string) {
	must(0, d.files.MkdirAll(source, 0o700))
	must(0, d.files.RemoveAll(destination))
	must(0, d.files.Rename(source, destination))
	must(0, d.files.MkdirAll(source, 0o700))
	d.syncPath("/")
}

func (d *disk) swapBulkDisks() {
	first, second := bulkDirectories[0], bulkDirectories[1]
	if d.hasPath(first+bulkLabel) && d.hasPath(second+bulkLabel) {
		d.moveBulkDisk(first, "/swapped")
		d.moveBulkDisk(second, first)
		d.moveBulkDisk("/swapped", second)
	}
}

// replaceBulkDisk first saves contents that no client overwrites, so that their lost blobs need a repair.
func replaceBulkDisk(i *instance) {
	var saves sync.WaitGroup
	defer saves.Wait()
	for range 6 {
		sent := i.beginSave(core.Path(i.allocateName("build/new")), i.createContent(1+rand.IntN(2*blockSize)))
		saves.Go(func() { i.sendSaveTo(context.Background(), i, sent) })
	}
	time.Sleep(2*time.Second + 2*i.tunables.EpochInterval)
	if i.mayLoseDisk() {
		i.disk.moveBulkDisk(choose(bulkDirectories...), "/discarded")
		i.lastLossAt = time.Now()
	}
}

// unmountBulkDisk mounts the disk again, also if its blobs were repaired or deleted meanwhile.
func unmountBulkDisk(i *instance) {
	if directory := choose(bulkDirectories...); i.disk.hasPath(directory + bulkLabel) {
		i.disk.moveBulkDisk(directory, directory+unmountedSuffix)
		i.lastLossAt = time.Now()
		time.Sleep(time.Second + drawFaultDuration())
		i.mountBulkDisks()
	}
}

// restoreBulkDisk returns a disk to an earlier state while the node is down. The catalog keeps its own.
func restoreBulkDisk(i *instance) {
	directory, image := choose(bulkDirectories...), i.disk.files.CrashClone(vfs.CrashCloneCfg{})
	if _, err := image.Stat(directory + bulkLabel); err != nil {
		return
	}
	time.Sleep(drawDuration(time.Second, 10*time.Second))
	i.reconfigure(func() {
		restored := directory + ".restored"
		must(vfs.Clone(image, i.disk.files, directory, restored, vfs.CloneSync))
		if i.disk.readLabel(directory) == i.disk.readLabel(restored) {
			i.disk.moveBulkDisk(restored, directory)
			i.lastLossAt = time.Now()
		}
		must(0, i.disk.files.RemoveAll(restored))
		i.disk.syncPath("/")
	})
}

func (d *disk) readLabel(directory string) string {
	label, _ := d.files.UnsafeGetFileDataBuffer(directory + bulkLabel)
	return string(label)
}

// damageExtent durably truncates or deletes an extent while the node is down.
func damageExtent(i *instance) {
	i.reconfigure(func() {
		files := i.disk.files
		paths := slices.DeleteFunc(i.disk.listBlobFiles(), func(path string) bool {
			return !strings.Contains(path, "/extents/")
		})
		if len(paths) == 0 {
			return
		}
		path := choose(paths...)
		data := slices.Clone(must(files.UnsafeGetFileDataBuffer(path)))
		if must(0, files.Remove(path)); drawBool(0.7) {
			file := must(files.Create(path, vfs.WriteCategoryUnspecified))
			must(file.Write(data[:rand.IntN(len(data))]))
			must(0, errors.Join(file.Sync(), file.Close()))
		}
		i.disk.syncPath(files.PathDir(path))
		i.lastLossAt = time.Now()
	})
}

func (i *instance) mountBulkDisks() {
	for _, directory := range bulkDirectories {
		if i.disk.hasPath(directory + unmountedSuffix + bulkLabel) {
			i.disk.moveBulkDisk(directory+unmountedSuffix, directory)
		}
	}
}

func drainBulkDisk(i *instance) {
	_ = i.callNode(func(ctx context.Context, n *node.Node) error {
		statuses := n.Blobs.ListDisks()
		if len(statuses) == 0 {
			return nil
		}
		return n.SetDiskRole(ctx, n.ID(), choose(statuses...).ID, core.Draining)
	})
}

// maintainBulkDisks is the operator's work once the faults have ended: the removal of disks that are missing
// and repaired, or drained, and the restart of a node that has given up a disk.
func (s *simulation) maintainBulkDisks() {
	for _, i := range s.instances {
		i.mountBulkDisks() // An old image may have one unmounted.
		n := i.getNode()
		if n == nil {
			continue
		}
		var statuses []storage.Status
		_ = i.callNode(func(context.Context, *node.Node) error {
			statuses = n.Blobs.ListDisks()
			return nil
		})
		for _, status := range statuses {
			remove := func(ctx context.Context, caller *node.Node) error {
				return caller.SetDiskRole(ctx, n.ID(), status.ID, core.Removed)
			}
			// The repair of a missing disk's blobs must not need its removal.
			isRepaired := status.State == storage.Missing && (status.BlobCount == 0 || s.hasForcedRecovery)
			if status.State != storage.Online && status.FailureCount >= storage.MaxFailureCount {
				restartGracefully(i)
			} else if (isRepaired || status.Role == core.Draining) && s.runCommand(remove) == nil {
				recordMark("operator ran disk remove")
			}
		}
	}
}
