// Package disk manages the directories that hold a node's large blobs, each usually a hard disk.
//
// A Set finds out which disk is in which directory, and a Disk confines the faults of one and orders
// its I/O. docs/reference/configuration.md describes both for operators. The invariants are:
//
//   - A disk is identified by its label, never by its directory.
//   - Nothing is written to a directory unless it is empty or its label admits this node.
//   - No call waits for a request for longer than Config.HangTimeout.
//   - A Disk that has gone offline stays so. The same disk returns as a new Disk, and only after all
//     requests of the old one have completed.
package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

const (
	// maxRequestCount bounds the threads that a hung disk blocks.
	maxRequestCount = 32
	// hangTickCount divides Config.HangTimeout. Ticks are counted, because a paused process receives only one.
	hangTickCount = 10
)

// ErrOffline is the class of the errors of a disk that is not Online.
var ErrOffline = errors.New("disk is offline")

// offlineError is the reason for a State other than Online. It holds only the text of its cause, which
// callers would otherwise attribute to a single file.
type offlineError struct {
	state  State
	reason string
}

func (e *offlineError) Error() string { return fmt.Sprintf("disk is %s: %s", e.state, e.reason) }
func (e *offlineError) Unwrap() error { return ErrOffline }

func newOfflineError(state State, format string, args ...any) *offlineError {
	return &offlineError{state: state, reason: fmt.Sprintf(format, args...)}
}

// toOfflineError classifies an error that has no State as Failed.
func toOfflineError(err error) *offlineError {
	if offline, ok := errors.AsType[*offlineError](err); ok {
		return offline
	}
	reason, _, _ := strings.Cut(err.Error(), "\n") // the first of joined errors
	return &offlineError{state: Failed, reason: reason}
}

// Disk is one period in which a disk is online. It is safe for concurrent use.
type Disk struct {
	fs          vfs.FS
	directory   string
	hangTimeout time.Duration
	// These do not change once the disk is attached.
	label         label
	labelIdentity fileIdentity
	device        vfs.DeviceID

	ctx    context.Context
	cancel context.CancelCauseFunc
	// requestSlots has an element for each request in progress.
	requestSlots chan struct{}
	// idle is closed once the disk is offline and has no request in progress.
	idle chan struct{}

	isDraining atomic.Bool
	usage      atomic.Pointer[vfs.DiskUsage]
	queue      queue
	readahead  readahead
	pins       pinTable
	// hasSynced is set by each successful sync, and cleared by the monitor.
	hasSynced atomic.Bool
}

func newDisk(config *Config, directory string) *Disk {
	d := &Disk{
		fs:           config.FS,
		directory:    directory,
		hangTimeout:  config.HangTimeout,
		requestSlots: make(chan struct{}, maxRequestCount),
		idle:         make(chan struct{}),
		readahead:    readahead{windowSize: config.WindowSize},
	}
	d.usage.Store(&vfs.DiskUsage{})
	d.ctx, d.cancel = context.WithCancelCause(context.Background())
	context.AfterFunc(d.ctx, func() {
		for range maxRequestCount {
			d.requestSlots <- struct{}{}
		}
		d.pins.closeFiles()
		close(d.idle)
	})
	return d
}

// ID returns the ID in the disk's label.
func (d *Disk) ID() ID { return d.label.disk }

// Directory returns the directory in which the disk is mounted.
func (d *Disk) Directory() string { return d.directory }

// Device identifies the disk's file system, which other disks may share.
func (d *Disk) Device() vfs.DeviceID { return d.device }

// Context ends when the disk goes offline.
func (d *Disk) Context() context.Context { return d.ctx }

// Err returns nil while the disk is online, and then ErrOffline.
func (d *Disk) Err() error { return context.Cause(d.ctx) }

// IsDraining reports whether the disk's files should move elsewhere.
func (d *Disk) IsDraining() bool { return d.isDraining.Load() }

// GetCachedUsage returns the latest result of GetDiskUsage, without any I/O.
func (d *Disk) GetCachedUsage() vfs.DiskUsage { return *d.usage.Load() }

// CountQueuedTransfers returns the number of transfers that are running or waiting.
func (d *Disk) CountQueuedTransfers() int { return d.queue.countTickets() }

// takeOffline fails all current and later calls, and returns their error.
func (d *Disk) takeOffline(cause error) error {
	d.cancel(toOfflineError(cause))
	return d.Err()
}

// runRequest runs request on another goroutine, which it abandons if the disk goes offline. request must
// therefore share no memory with the caller.
func runRequest[Result any](d *Disk, request func() (Result, error)) (zero Result, _ error) {
	select {
	case d.requestSlots <- struct{}{}:
	case <-d.ctx.Done():
		return zero, d.Err()
	}
	var result Result
	var err error
	done := make(chan struct{})
	go func() {
		if err = d.Err(); err == nil {
			result, err = request()
		}
		<-d.requestSlots
		close(done)
	}()
	d.waitForRequest(done)
	// Even a success proves nothing once another request has failed, because the kernel reports the loss
	// of dirty pages only once.
	if d.Err() != nil {
		return zero, d.Err()
	}
	return result, err
}

// waitForRequest returns when done is closed or the disk is offline.
func (d *Disk) waitForRequest(done <-chan struct{}) {
	ticker := time.NewTicker(d.hangTimeout / hangTickCount)
	defer ticker.Stop()
	for range hangTickCount {
		select {
		case <-done:
			return
		case <-d.ctx.Done():
			return
		case <-ticker.C:
		}
	}
	coverage.Mark("disk request hung")
	d.cancel(newOfflineError(Hung, "a request has not completed in %v", d.hangTimeout))
}

// runWrite is runRequest for a request that only a faulty disk fails.
func runWrite[Result any](d *Disk, request func() (Result, error)) (Result, error) {
	result, err := runRequest(d, request)
	if err != nil && !isResourceShortage(err) {
		err = d.takeOffline(err)
	}
	return result, err
}

// runRead is runRequest for a request that can fail for one file alone. It returns such an error only if
// the disk is still mounted and working.
func runRead[Result any](d *Disk, request func() (Result, error)) (Result, error) {
	result, err := runRequest(d, request)
	if err == nil || errors.Is(err, io.EOF) {
		return result, err
	}
	check := d.probeWrite
	if errors.Is(err, fs.ErrNotExist) {
		check = d.checkLabel
	}
	if d.runCommand(check) != nil && d.Err() != nil {
		return result, d.Err()
	}
	return result, err
}

// runCommand is runWrite for a request without a result.
func (d *Disk) runCommand(command func() error) error {
	_, err := runWrite(d, func() (struct{}, error) { return struct{}{}, command() })
	return err
}

func isResourceShortage(err error) bool {
	shortages := []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}
	return slices.ContainsFunc(shortages, func(shortage error) bool { return errors.Is(err, shortage) })
}
