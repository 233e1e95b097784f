//go:build linux

package main

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// A modeled disk serves one request at a time, in the order of their arrival.
const (
	seekTime       = 8 * time.Millisecond
	flushTime      = 8 * time.Millisecond
	bytesPerSecond = 200e6
	// maxSleepError is the oversleep and overhead of one request that the next can make up for.
	maxSleepError = 2 * time.Millisecond
)

// diskModel is a FUSE directory of disk images that have the speed of hard disks.
type diskModel struct {
	fs.Inode
	isCharging atomic.Bool
}

type modeledImage struct {
	fs.Inode
	model *diskModel
	file  *os.File
	size  int64

	mu        sync.Mutex
	head      head
	busyUntil time.Time
}

func mountDiskModel(directory string, imagePaths []string) (*diskModel, error) {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	model := &diskModel{}
	options := fs.Options{MountOptions: fuse.MountOptions{
		DirectMountStrict: true, MaxWrite: 1 << 20, DisableXAttrs: true, DisableSplice: true,
	}}
	if _, err := fs.Mount(directory, model, &options); err != nil {
		return nil, err
	}
	for _, path := range imagePaths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		image := &modeledImage{model: model, file: file, size: *diskGiB << 30}
		model.AddChild(filepath.Base(path),
			model.NewPersistentInode(context.Background(), image, fs.StableAttr{}), false)
	}
	return model, nil
}

func computeServiceTime(seekCount, flushCount, byteCount float64) time.Duration {
	return time.Duration(seekCount*float64(seekTime) + flushCount*float64(flushTime) + byteCount/bytesPerSecond*1e9)
}

// chargeTransfer returns when a hard disk would have finished the transfer.
func (m *modeledImage) chargeTransfer(offset int64, length int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	cost := computeServiceTime(0, 0, float64(length))
	if m.head.moveOver(offset, int64(length)) {
		cost += seekTime
	}
	m.chargeTime(cost)
}

// chargeTime requires mu.
func (m *modeledImage) chargeTime(cost time.Duration) {
	if !m.model.isCharging.Load() {
		return
	}
	if time.Since(m.busyUntil) > maxSleepError {
		m.busyUntil = time.Now()
	}
	m.busyUntil = m.busyUntil.Add(cost)
	time.Sleep(time.Until(m.busyUntil))
}

func (m *modeledImage) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, uint64(m.size)
	return fs.OK
}

// Open bypasses the page cache, which would hide requests of the loop device.
func (m *modeledImage) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

func (m *modeledImage) Read(
	_ context.Context, _ fs.FileHandle, data []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	m.chargeTransfer(offset, len(data))
	count, err := syscall.Pread(int(m.file.Fd()), data, offset)
	return fuse.ReadResultData(data[:max(count, 0)]), fs.ToErrno(err)
}

func (m *modeledImage) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	m.chargeTransfer(offset, len(data))
	count, err := m.file.WriteAt(data, offset)
	return uint32(count), fs.ToErrno(err)
}

func (m *modeledImage) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.chargeTime(flushTime)
	return fs.OK
}
