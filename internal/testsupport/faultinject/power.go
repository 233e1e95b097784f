package faultinject

import (
	"os"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncedSizes holds the size that each file written by this process had at its last sync.
type syncedSizes struct {
	mu     sync.Mutex
	byPath map[string]int64
}

// recordSync calls sync, and then records the size that file had before.
func (s *syncedSizes) recordSync(path string, file vfs.File, sync func() error) error {
	info, err := file.Stat()
	if err == nil {
		err = sync()
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byPath == nil {
		s.byPath = map[string]int64{}
	}
	s.byPath[path] = max(s.byPath[path], info.Size())
	return nil
}

// CutPower discards what was appended to each file since its last sync, and kills the process. Unsynced
// overwrites and directory changes survive; the simulation drops those too.
func (i *Injector) CutPower(struct{}, *struct{}) error {
	i.syncedSizes.mu.Lock() // never unlocked, so no further sync returns
	for path, size := range i.syncedSizes.byPath {
		if info, err := os.Stat(path); err == nil && info.Size() > size {
			_ = os.Truncate(path, size) // fails if the file was removed meanwhile
		}
	}
	return syscall.Kill(os.Getpid(), syscall.SIGKILL)
}
