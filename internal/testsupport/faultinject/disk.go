package faultinject

import (
	"context"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// faultyFS injects the disk faults of Settings.
type faultyFS struct {
	vfs.FS
	injector  *Injector
	directory string
	// mu makes the capacity check atomic with the write that it admits.
	mu sync.Mutex
}

// SumFileSizes returns the total size of the files under directory, without their holes. It skips a
// file that is removed during the scan.
func SumFileSizes(directory string) (total int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += min(info.Size(), info.Sys().(*syscall.Stat_t).Blocks*512)
		}
		return nil
	})
	return total
}

func (f *faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if percent := f.injector.settings.Load().ReportedFreePercent; percent != 0 {
		return vfs.DiskUsage{TotalBytes: 100 << 30, UsedBytes: (100 - percent) << 30, AvailBytes: percent << 30}, nil
	}
	capacity := f.injector.settings.Load().DiskCapacity
	if capacity == 0 {
		return f.FS.GetDiskUsage(path)
	}
	used := min(SumFileSizes(f.directory), capacity)
	return vfs.DiskUsage{
		TotalBytes: uint64(capacity), UsedBytes: uint64(used), AvailBytes: uint64(capacity - used),
	}, nil
}

func (f *faultyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.injector.durableStates.forgetPath(name)
	file, err := f.FS.Create(name, category)
	return f.wrapFile(name, file, err)
}

func (f *faultyFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return f.wrapFile(name, file, err)
}

func (f *faultyFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	if err == nil {
		f.injector.durableStates.aliasPath(oldName, newName)
		f.injector.durableStates.forgetPath(oldName)
	}
	return f.wrapFile(newName, file, err)
}

func (f *faultyFS) Link(oldName, newName string) error {
	err := f.FS.Link(oldName, newName)
	if err == nil {
		f.injector.durableStates.aliasPath(oldName, newName)
	}
	return err
}

func (f *faultyFS) Rename(oldName, newName string) error {
	// A power cut in between must not truncate the new file to the size of the one that it replaces.
	f.injector.durableStates.forgetPath(newName)
	err := f.FS.Rename(oldName, newName)
	if err == nil {
		f.injector.durableStates.aliasPath(oldName, newName)
		f.injector.durableStates.forgetPath(oldName)
	}
	return err
}

func (f *faultyFS) Remove(name string) error {
	f.injector.durableStates.forgetPath(name)
	return f.FS.Remove(name)
}

func (f *faultyFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	durable, err := f.injector.durableStates.trackFile(path, file)
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, fs: f, path: path, durable: durable}, nil
}

type faultyFile struct {
	vfs.File
	fs          *faultyFS
	path        string
	writeOffset int64
	durable     *durableState
}

func (f *faultyFile) Write(data []byte) (int, error) {
	count, err := f.limitWrite(f.writeOffset+int64(len(data)), func() (int, error) { return f.File.Write(data) })
	f.writeOffset += int64(count)
	return count, err
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.limitWrite(offset+int64(len(data)), func() (int, error) {
		return f.fs.injector.durableStates.writeAt(f.durable, f.File, data, offset)
	})
}

// limitWrite calls write, unless the space that a write up to endOffset needs would exceed the capacity.
func (f *faultyFile) limitWrite(endOffset int64, write func() (int, error)) (int, error) {
	settings := f.fs.injector.settings.Load()
	capacity := settings.DiskCapacity
	if settings.FullDirectory != "" && strings.HasPrefix(f.path, settings.FullDirectory) {
		capacity = 1
	}
	if capacity == 0 {
		return write()
	}
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	growth := endOffset - info.Size()
	if settings.IsCopyOnWrite {
		growth = max(growth, 1)
	}
	if growth > 0 && SumFileSizes(f.fs.directory)+growth > capacity {
		f.fs.injector.updateCounters(func(counters *Counters) { counters.RefusedWriteCount++ })
		return 0, &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
	}
	return write()
}

func (f *faultyFile) Sync() error     { return f.runSync(f.File.Sync) }
func (f *faultyFile) SyncData() error { return f.runSync(f.File.SyncData) }

func (f *faultyFile) runSync(sync func() error) error {
	injector := f.fs.injector
	_ = injector.waitWhile(context.Background(), // never ends, so the wait cannot fail
		func(s *Settings) bool { return s.StallsSyncs }, func(counters *Counters) { counters.StalledSyncCount++ })
	if injector.settings.Load().FailsSyncs {
		return syscall.EIO
	}
	if factor := injector.settings.Load().SyncSlowdown; factor > 1 {
		start := time.Now()
		defer func() { time.Sleep(time.Duration(factor-1) * time.Since(start)) }()
	}
	return injector.durableStates.recordSync(f.durable, f.File, sync)
}
