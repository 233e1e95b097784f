package blobrpc

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// RepeatInterval is the longest pause between two requests that count as repeats.
	RepeatInterval = time.Minute
	// maxCountedKeys bounds the memory of a RepeatCounter.
	maxCountedKeys = 8192
)

// RepeatCounter counts the recent requests for each key. It is safe for concurrent use.
type RepeatCounter[Key comparable] struct {
	mu     sync.Mutex
	counts *simplelru.LRU[Key, repeatCount]
}

type repeatCount struct {
	count       int
	requestedAt time.Time
}

// NewRepeatCounter returns a counter without requests.
func NewRepeatCounter[Key comparable]() *RepeatCounter[Key] {
	counts, _ := simplelru.NewLRU[Key, repeatCount](maxCountedKeys, nil) // fails only for a size below 1
	return &RepeatCounter[Key]{counts: counts}
}

// RecordRequest returns the number of requests for key, with this one, since the last pause of RepeatInterval.
func (c *RepeatCounter[Key]) RecordRequest(key Key) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	last, _ := c.counts.Get(key)
	if time.Since(last.requestedAt) >= RepeatInterval {
		last.count = 0
	}
	c.counts.Add(key, repeatCount{count: last.count + 1, requestedAt: time.Now()})
	return last.count + 1
}
