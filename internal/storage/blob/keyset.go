package blob

import "sync"

// keySet is a multiset that is safe for concurrent use. Its zero value is empty.
type keySet struct {
	mu     sync.Mutex
	counts map[Key]int
}

func (s *keySet) add(keys ...Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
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
}

func (s *keySet) contains(key Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.counts[key] > 0
}
