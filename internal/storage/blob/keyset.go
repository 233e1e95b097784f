package blob

import (
	"maps"
	"slices"
	"sync"
)

// keySet is a multiset that is safe for concurrent use. Its zero value is empty.
type keySet struct {
	mu     sync.Mutex
	counts map[Key]int
	// removed, unless it is nil, is closed by the next remove.
	removed chan struct{}
}

func (s *keySet) add(keys ...Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addLocked(keys...)
}

// addExclusive is add, but first waits until key is absent. It does not delay a later add.
func (s *keySet) addExclusive(key Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.counts[key] > 0 {
		if s.removed == nil {
			s.removed = make(chan struct{})
		}
		removed := s.removed
		s.mu.Unlock()
		<-removed
		s.mu.Lock()
	}
	s.addLocked(key)
}

// tryAddExclusive is add for a key that is absent, and otherwise returns false.
func (s *keySet) tryAddExclusive(key Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.counts[key] > 0 {
		return false
	}
	s.addLocked(key)
	return true
}

func (s *keySet) addLocked(keys ...Key) {
	if s.counts == nil {
		s.counts = map[Key]int{}
	}
	for _, key := range keys {
		s.counts[key]++
	}
}

func (s *keySet) remove(keys ...Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		if s.counts[key]--; s.counts[key] == 0 {
			delete(s.counts, key)
		}
	}
	if s.removed != nil {
		close(s.removed)
		s.removed = nil
	}
}

func (s *keySet) listKeys() []Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.counts))
}

func (s *keySet) contains(key Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.counts[key] > 0
}
