package client

import (
	"bytes"
	"math/bits"
	"sync"
)

// bodyPools is indexed by the logarithm of a body's size. Without them, a process that saves many files
// would spend more on page faults and garbage collection than on hashing.
var bodyPools [bits.UintSize]sync.Pool

// bodyBuffer holds a request body.
type bodyBuffer struct {
	bytes.Buffer
	pool *sync.Pool
}

// newBodyBuffer returns an empty buffer whose ReadFrom takes size bytes without growing.
func newBodyBuffer(size int64) *bodyBuffer {
	sizeClass := bits.Len64(uint64(max(size, 1) - 1))
	buffer, ok := bodyPools[sizeClass].Get().(*bodyBuffer)
	if !ok {
		buffer = &bodyBuffer{pool: &bodyPools[sizeClass]}
		buffer.Grow(1<<sizeClass + bytes.MinRead)
	}
	return buffer
}

func (b *bodyBuffer) release() {
	b.Reset()
	b.pool.Put(b)
}
