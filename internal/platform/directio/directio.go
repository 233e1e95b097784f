// Package directio makes the system calls on files that package vfs lacks: writes without the page cache,
// writeback and holes. None of them is durable until the file is synced.
package directio

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Alignment divides the address, length and offset of a direct write.
const Alignment = 4096

// RoundUp returns the lowest multiple of Alignment that is at least size.
func RoundUp(size int) int { return (size + Alignment - 1) / Alignment * Alignment }

// IsAligned reports whether data can be written at offset by direct I/O.
func IsAligned(data []byte, offset int64) bool {
	return (getAddress(data)|uintptr(len(data))|uintptr(offset))%Alignment == 0
}

// MakeBuffer returns size zero bytes at an aligned address.
func MakeBuffer(size int) []byte {
	buffer := make([]byte, size+Alignment)
	return buffer[-getAddress(buffer)%Alignment:][:size:size]
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(&data[0])) }

// WriteAt writes data to a file for which direct I/O may be enabled. If the device needs more than
// Alignment, it disables direct I/O and writes through the page cache.
func WriteAt(file vfs.File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	if errors.Is(err, syscall.EINVAL) {
		SetEnabled(file, false)
		_, err = file.WriteAt(data, offset)
	}
	return err
}
