// Package trial selects one of several designs at run time, so that a benchmark can alternate them under one load.
// journal/small-beside-large.md has the results.
package trial

import (
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
)

var selected atomic.Value

// IsSelected reports whether the file that DEDUPVOL_TRIAL names holds name.
func IsSelected(name string) bool { return selected.Load() == name }

func init() {
	path, processorCount := os.Getenv("DEDUPVOL_TRIAL"), runtime.GOMAXPROCS(0)
	if path == "" {
		return
	}
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			text, _ := os.ReadFile(path)
			if selected.Store(strings.TrimSpace(string(text))); IsSelected("processors") {
				runtime.GOMAXPROCS(8 * processorCount)
			} else {
				runtime.GOMAXPROCS(processorCount)
			}
		}
	}()
}
