package database

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/wutong-build/dedupvol/internal/platform/streak"
)

const (
	minMemTableBytes, maxMemTableBytes = 2 << 20, 32 << 20
	// capacityPerMemTable makes a memtable 1/64 of the default reserve.
	capacityPerMemTable = 512
)

// chooseMemTableSize returns less than the maximum on a file system of under 16 GiB. The write-ahead logs grow to
// about seven memtables, and those and their flushes must fit into a small part of the reserve.
func chooseMemTableSize(config Config) uint64 {
	usage, err := config.FS.GetDiskUsage(config.FS.PathDir(config.Directory)) // Directory may not exist yet.
	if err != nil {
		return maxMemTableBytes
	}
	return min(max(usage.TotalBytes/capacityPerMemTable, minMemTableBytes), maxMemTableBytes)
}

// fullDiskThreshold is how long flushes or compactions may keep failing for lack of space.
var fullDiskThreshold = streak.Threshold{MinDuration: 10 * time.Second, MaxGap: 5 * time.Second}

// newBackgroundErrorHandler makes a disk that stays full fatal. Pebble would retry for ever without a delay,
// while a recycled write-ahead log, which needs no space, reports no error.
func newBackgroundErrorHandler(config Config) func(error) {
	var failures streak.Streak
	return func(err error) {
		pebbleLogger{config}.Errorf("background error: %s", err)
		if !errors.Is(err, syscall.ENOSPC) {
			return
		}
		failures.RecordFailure(fullDiskThreshold)
		if failures.IsPersistent(fullDiskThreshold) {
			duration := fullDiskThreshold.MinDuration
			config.OnFatal(fmt.Errorf("metadata store: the disk has been full for %s: %w", duration, err))
		}
	}
}
