package database

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"
)

// fullDiskTimeout is how long flushes or compactions may keep failing for lack of space.
const fullDiskTimeout = 10 * time.Second

// newBackgroundErrorHandler makes a disk that stays full fatal. Pebble would retry for ever without a delay,
// while a recycled write-ahead log, which needs no space, reports no error.
func newBackgroundErrorHandler(config Config) func(error) {
	var mu sync.Mutex
	var firstTime, lastTime time.Time
	return func(err error) {
		pebbleLogger{config}.Errorf("background error: %s", err)
		if !errors.Is(err, syscall.ENOSPC) {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		now := time.Now()
		if now.Sub(lastTime) > fullDiskTimeout/2 {
			firstTime = now
		}
		lastTime = now
		if now.Sub(firstTime) >= fullDiskTimeout {
			config.OnFatal(fmt.Errorf("metadata store: the disk has been full for %s: %w", fullDiskTimeout, err))
		}
	}
}
