package disk

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

const (
	joinPollInterval = 50 * time.Millisecond
	// checkInterval separates the reads of a label, which the page cache answers.
	checkInterval = time.Second
	// checksPerProbe checks pass between the writes that find the failure of an idle disk.
	checksPerProbe = 15
	// retryDelay precedes the next attempt to attach a disk that has failed or hung.
	retryDelay = 5 * time.Second
	// MaxFailureCount failures keep a disk offline until it is unmounted or the node restarts.
	MaxFailureCount = 3
	// maxHungDiskCount bounds the threads that the inspections of a directory block while it hangs.
	maxHungDiskCount = 256
	mountTablePath   = "/proc/self/mountinfo"
)

// slot is one of Config.Directories.
type slot struct {
	set       *Set
	directory string
	// These end after the first inspection, and after the first attempt to attach a disk.
	inspected, attempted         context.Context
	markInspected, markAttempted context.CancelFunc
	// hungDisks are offline, and had requests in progress at the last check. unmountWatch is nil unless one more failure
	// keeps the disk offline, or has. Both belong to watchDirectory.
	hungDisks    []*Disk
	unmountWatch *unmountWatch

	// The remaining fields are guarded by set.mu.

	// labelID is the disk that the last successful inspection found, or zero.
	labelID ID
	// disk is the disk that was attached last, or nil.
	disk *Disk
	// offline is the reason why the slot has no disk online.
	offline *offlineError
	// failureCount counts the failures of labelID.
	failureCount int64
	// isVacated holds from the removal of the slot's disk until the slot has a new one, or that returns.
	isVacated bool
}

func newSlot(set *Set, directory string) *slot {
	s := &slot{set: set, directory: directory, offline: newOfflineError(Hung, "its first request has not completed")}
	s.inspected, s.markInspected = context.WithCancel(context.Background())
	s.attempted, s.markAttempted = context.WithCancel(context.Background())
	return s
}

func (s *slot) isOnline() bool { return s.disk != nil && s.disk.Err() == nil }

// watchDirectory attaches each usable disk that appears in the directory, until ctx ends.
func (s *slot) watchDirectory(ctx context.Context) {
	defer s.markInspected()
	defer s.replaceUnmountWatch(nil)
	for s.set.config.GetCluster() == 0 && ctx.Err() == nil {
		core.Sleep(ctx, joinPollInterval)
	}
	for ctx.Err() == nil {
		d, mountTable := newDisk(&s.set.config, s.directory), s.readMountTable()
		stop := context.AfterFunc(ctx, func() { d.cancel(newOfflineError(Missing, "the node is stopping")) })
		cause := toOfflineError(d.takeOffline(s.useDisk(d)))
		if !stop() {
			return
		}
		s.recordCause(d, cause)
		s.markAttempted()
		s.waitForReplacement(ctx, d, mountTable)
		if cause.isFailure() {
			core.Sleep(ctx, retryDelay)
		}
		core.Sleep(ctx, core.ComputeTickDelay(checkInterval))
	}
}

// waitForReplacement returns once the requests of d have completed, or the mounts differ from mountTable, so that the
// directory may hold another disk. It does not access the directory, since each access may block another thread.
func (s *slot) waitForReplacement(ctx context.Context, d *Disk, mountTable string) {
	s.hungDisks = append(slices.DeleteFunc(s.hungDisks, (*Disk).isIdle), d)
	for {
		select {
		case <-d.idle:
			return
		case <-ctx.Done():
			return
		case <-time.After(checkInterval):
		}
		if len(s.hungDisks) < maxHungDiskCount && s.readMountTable() != mountTable {
			return
		}
	}
}

// readMountTable returns no text for a file system in memory.
func (s *slot) readMountTable() string {
	text, _ := readTextFile(s.set.config.FS, mountTablePath)
	return text
}

func (s *slot) replaceUnmountWatch(watch *unmountWatch) {
	s.unmountWatch.close()
	s.unmountWatch = watch
}

func (d *Disk) isIdle() bool { return core.IsClosed(d.idle) }

func (e *offlineError) isFailure() bool { return e.state == Failed || e.state == Hung }

// useDisk attaches d and monitors it. It returns the reason why d is not, or no longer, online.
func (s *slot) useDisk(d *Disk) error {
	config := &s.set.config
	found, err := s.inspectDisk(d)
	if err != nil {
		return err
	}
	isNew := found.label.disk == 0
	d.device = found.device
	d.label = label{version: labelVersion, disk: found.label.disk, node: config.Node, cluster: config.GetCluster()}
	if isNew {
		d.label.disk = core.NewShortID[ID]()
	}
	lock, err := runRequest(d, func() (vfs.File, error) { return d.claimDirectory(found.label) })
	if err != nil {
		return err
	}
	defer lock.Close()
	d.PinFile(d.getLabelPath()) // keeps the number of its inode from being reused or changed
	if d.labelIdentity, err = runRequest(d, d.identifyLabel); err != nil {
		return err
	}
	if s.failureCount == MaxFailureCount-1 { // Only this goroutine changes it.
		watch, _ := runRequest(d, func() (*unmountWatch, error) { return watchUnmount(lock), nil })
		s.replaceUnmountWatch(watch)
	}
	if err := d.checkHealth(d.probeWrite); err != nil {
		return err
	}
	if err := s.registerDisk(d, found); err != nil {
		return err
	}
	if err := config.OnAttach(d, isNew); err != nil {
		return err
	}
	if !isNew && found.label.node != config.Node {
		config.Logger.Warn("disk taken over", "disk", d.ID(), "directory", s.directory, "from_node", found.label.node)
	}
	config.Logger.Info("disk is online", "disk", d.ID(), "directory", s.directory,
		"is_new", isNew, "has_own_file_system", found.isDedicated)
	s.markAttempted()
	return d.monitorHealth()
}

// inspectDisk returns what the directory holds, if the node may use that.
func (s *slot) inspectDisk(d *Disk) (inspection, error) {
	found, err := runRequest(d, func() (inspection, error) { return d.inspectDirectory(s.set.config.DataDirectory) })
	s.set.mu.Lock()
	if err == nil && (s.unmountWatch.pollUnmount() || found.label.disk != s.labelID) {
		s.labelID, s.failureCount = found.label.disk, 0
	}
	known := s.set.registry.findRecord(found.label.disk)
	s.set.mu.Unlock()
	s.markInspected()
	if err != nil {
		return found, err
	}
	for _, hung := range s.hungDisks {
		if found.label.disk != 0 && found.label.disk == hung.ID() && !hung.isIdle() {
			return found, hung.Err()
		}
	}
	// A disk has moved only if its previous directory no longer has it. Otherwise this is a copy.
	if known != nil {
		if previous := s.set.findSlot(known.Directory); previous != nil {
			<-previous.inspected.Done()
		}
	}
	s.set.mu.Lock()
	defer s.set.mu.Unlock()
	if s.failureCount >= MaxFailureCount {
		return found, s.offline
	}
	err = s.checkAdmission(found)
	if err == nil && found.label.disk == 0 {
		s.isVacated = false
	}
	return found, err
}

// checkAdmission requires set.mu.
func (s *slot) checkAdmission(found inspection) error {
	config := &s.set.config
	input := admission{
		directory: s.directory, found: found, registry: s.set.registry, otherDirectories: map[ID]string{},
		mayCreate: !s.isVacated, mayShare: slices.Contains(config.SharedDirectories, s.directory),
		node: config.Node, cluster: config.GetCluster(), isNodeGone: config.IsNodeGone,
	}
	for _, other := range s.set.slots {
		known := s.set.registry.findRecord(other.labelID)
		if other != s && known != nil && known.Directory == other.directory {
			input.otherDirectories[known.ID] = other.directory
		}
	}
	return input.checkDirectory()
}

// registerDisk repeats the admission, because a copy of d may have been attached since, or d removed.
func (s *slot) registerDisk(d *Disk, found inspection) error {
	found.label = d.label
	return s.set.updateRegistry(func(next *registry) (func(), error) {
		role := next.recordAttachment(d.ID(), s.directory, found.isDedicated)
		return func() {
			d.isDraining.Store(role == core.Draining)
			s.labelID, s.disk, s.isVacated = d.ID(), d, false
		}, s.checkAdmission(found)
	})
}

// recordCause notes why d is offline.
func (s *slot) recordCause(d *Disk, cause *offlineError) {
	s.set.mu.Lock()
	defer s.set.mu.Unlock()
	wasAttached := s.disk == d
	if wasAttached && cause.isFailure() {
		coverage.Mark("disk failed")
		s.failureCount++
	}
	if (wasAttached || *cause != *s.offline) && !errors.Is(cause, errRemoved) {
		s.set.config.Logger.Error("disk is offline", "directory", s.directory, "state", cause.state,
			"reason", cause.reason)
	}
	s.disk, s.offline = nil, cause
}

// monitorHealth returns once the disk is offline.
func (d *Disk) monitorHealth() error {
	for checkCount := 1; core.Sleep(d.ctx, core.ComputeTickDelay(checkInterval)); checkCount++ {
		check := d.checkLabel
		if checkCount%checksPerProbe == 0 && !d.hasSynced.Swap(false) { // A sync proves as much as a test write.
			check = d.probeWrite
		}
		_ = d.checkHealth(check) // a fault of the disk ends d.ctx
	}
	return d.Err()
}

// checkHealth runs check, and refreshes the cached usage.
func (d *Disk) checkHealth(check func() error) error {
	if err := d.runCommand(check); err != nil {
		return err
	}
	_, _ = d.GetDiskUsage(d.directory) // A disk that reports no usage is only read.
	return d.Err()
}
