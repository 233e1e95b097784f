package faultinject

import (
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// durableState describes a file as of its last sync.
type durableState struct {
	size int64
	// overwrites has the bytes below size that later writes have replaced, oldest first.
	overwrites []overwrite
	// overwriteCount includes the overwrites that were synced.
	overwriteCount int
}

type overwrite struct {
	sequence int
	offset   int64
	previous []byte
}

// durableStates holds the state of each file that this process has opened for writing. All names of a file share one.
type durableStates struct {
	mu     sync.Mutex
	byPath map[string]*durableState
}

// trackFile counts the present bytes of file as durable, unless path is tracked already.
func (s *durableStates) trackFile(path string, file vfs.File) (*durableState, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byPath == nil {
		s.byPath = map[string]*durableState{}
	}
	if s.byPath[path] == nil {
		s.byPath[path] = &durableState{size: info.Size()}
	}
	return s.byPath[path], nil
}

// aliasPath follows a link or a rename of oldPath to newPath.
func (s *durableStates) aliasPath(oldPath, newPath string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if state := s.byPath[oldPath]; state != nil {
		s.byPath[newPath] = state
	}
}

func (s *durableStates) forgetPath(path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byPath, path)
}

// writeAt keeps the durable bytes of file that data replaces. Direct I/O may refuse to read them.
func (s *durableStates) writeAt(state *durableState, file vfs.File, data []byte, offset int64) (int, error) {
	s.mu.Lock()
	durableLength := min(int64(len(data)), state.size-offset)
	s.mu.Unlock()
	if durableLength <= 0 {
		return file.WriteAt(data, offset)
	}
	previous := make([]byte, durableLength)
	readCount, _ := file.ReadAt(previous, offset)
	count, err := file.WriteAt(data, offset)
	s.mu.Lock()
	defer s.mu.Unlock()
	state.overwriteCount++
	state.overwrites = append(state.overwrites, overwrite{state.overwriteCount, offset, previous[:readCount]})
	return count, err
}

// recordSync calls sync, and then counts all earlier writes to file as durable.
func (s *durableStates) recordSync(state *durableState, file vfs.File, sync func() error) error {
	s.mu.Lock()
	syncedCount := state.overwriteCount
	s.mu.Unlock()
	info, err := file.Stat()
	if err == nil {
		err = sync()
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	state.size = max(state.size, info.Size())
	state.overwrites = slices.DeleteFunc(state.overwrites, func(o overwrite) bool { return o.sequence <= syncedCount })
	return nil
}

// discardUnsyncedWrites requires s.mu.
func (s *durableStates) discardUnsyncedWrites() {
	for path, state := range s.byPath {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			continue // It was removed meanwhile.
		}
		for _, undone := range slices.Backward(state.overwrites) {
			_, _ = file.WriteAt(undone.previous, undone.offset)
		}
		if info, err := file.Stat(); err == nil && info.Size() > state.size {
			_ = file.Truncate(state.size)
		}
		_ = file.Close()
	}
}

// CutPower discards what was appended to each file, or overwritten with WriteAt, since its last sync, and kills the
// process. Other overwrites, holes and directory changes survive; the simulation drops those too.
func (i *Injector) CutPower(struct{}, *struct{}) error {
	i.durableStates.mu.Lock() // never unlocked, so no further sync returns
	i.durableStates.discardUnsyncedWrites()
	return syscall.Kill(os.Getpid(), syscall.SIGKILL)
}
