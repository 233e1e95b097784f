package blob

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A Reader keeps a deleted blob readable, but ends with its process. This file bridges a restart.

// maxGracePinCount bounds the open files of a grace period.
const maxGracePinCount = 4096

// gracePins stands in for the Readers of the previous process.
type gracePins struct {
	mu sync.Mutex
	// readers is nil outside the grace period.
	readers map[Key]*Reader
}

// StartGracePeriod makes Delete pin each large blob until EndGracePeriod, which must precede Close. A read that had
// pinned the blob before a restart can then open it again.
func (s *Store) StartGracePeriod() {
	s.grace.mu.Lock()
	defer s.grace.mu.Unlock()
	s.grace.readers = map[Key]*Reader{}
}

// EndGracePeriod is idempotent.
func (s *Store) EndGracePeriod() {
	s.grace.mu.Lock()
	readers := s.grace.readers
	s.grace.readers = nil
	s.grace.mu.Unlock()
	for _, key := range slices.SortedFunc(maps.Keys(readers), Key.Compare) {
		readers[key].Close()
	}
}

// pinForGracePeriod precedes the deletion of keys, which an error defers.
func (s *Store) pinForGracePeriod(keys []Key) error {
	for _, key := range keys {
		if !s.grace.isActive() {
			break
		}
		if row, exists, _ := s.getRecord(key); !exists || row.isInSegment() || row.Encoding.has(flagResident) {
			continue // A read of small content needs no pin.
		}
		if reader, err := s.OpenReader(key); err == nil { // A blob that cannot be opened serves no read.
			if err := s.grace.keepReader(reader); err != nil {
				return err
			}
		}
	}
	return nil
}

func (g *gracePins) isActive() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.readers != nil
}

// keepReader closes reader unless it is needed.
func (g *gracePins) keepReader(reader *Reader) (err error) {
	g.mu.Lock()
	switch {
	case g.readers == nil || g.readers[reader.key] != nil:
	case len(g.readers) == maxGracePinCount:
		err = fmt.Errorf("%w: the node has just started, and already keeps %d deleted blobs for reads in progress",
			core.ErrUnavailable, maxGracePinCount)
	default:
		g.readers[reader.key], reader = reader, nil
	}
	if g.mu.Unlock(); reader != nil {
		reader.Close()
	}
	return err
}

// WaitForDeletedBlobs ends any grace period, and returns once the blobs that are now deleted have no Reader.
func (s *Store) WaitForDeletedBlobs(ctx context.Context) error {
	s.EndGracePeriod()
	deleted := slices.DeleteFunc(s.listOpenBlobs(), func(key Key) bool {
		_, exists, _ := s.getRecord(key)
		return exists
	})
	for slices.ContainsFunc(deleted, s.isOpen) {
		if !core.Sleep(ctx, readerPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (t *readerTable) listOpenBlobs() []Key {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.SortedFunc(maps.Keys(t.readers), Key.Compare)
}

func (t *readerTable) isOpen(key Key) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.readers[key] != nil
}
