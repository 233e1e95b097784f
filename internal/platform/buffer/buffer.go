// Package buffer is the pool of a node's blocks, cells and scratch memory.
package buffer

import (
	"math/bits"
	"sync/atomic"
)

const (
	// SpareCapacity lets a block with its proof, or a frame with its header, stay in the size class of its content.
	SpareCapacity = 72
	// MinAlignedSize is the size from which the runtime starts a buffer at a page, so that it suits direct I/O.
	MinAlignedSize = 32 << 10
)

// Buffer is a reference-counted byte slice. One that is never released is garbage collected.
type Buffer struct {
	Data           []byte
	pool           *freeList // nil if Data is not pooled
	referenceCount atomic.Int32
}

func getSizeClass(size int) int { return bits.Len(uint(max(size, 1024) - 1)) }

// GetCost returns the memory that New(size) occupies.
func GetCost(size int) int64 { return 1<<getSizeClass(size) + SpareCapacity }

// New returns size bytes with any values, and at least SpareCapacity further bytes of capacity.
func New(size int) *Buffer {
	pool := &freeLists[getSizeClass(size)]
	b := pool.popBuffer()
	if b == nil {
		b = &Buffer{Data: make([]byte, GetCost(size)), pool: pool}
	}
	b.Data = b.Data[:size]
	return b.Retain()
}

// Retain adds a reference, and returns b.
func (b *Buffer) Retain() *Buffer {
	b.referenceCount.Add(1)
	return b
}

// Release accepts a nil buffer.
func (b *Buffer) Release() {
	if b != nil && b.pool != nil && b.referenceCount.Add(-1) == 0 {
		b.pool.pushBuffer(b)
	}
}

// Receive returns the next data frame of stream, which is expected to be a block of size bytes.
func Receive(stream interface{ ReceiveData([]byte) ([]byte, error) }, size int) (*Buffer, error) {
	b := New(size)
	data, err := stream.ReceiveData(b.Data)
	if err != nil {
		return nil, err
	}
	if len(data) > cap(b.Data) {
		return &Buffer{Data: data}, nil
	}
	b.Data = b.Data[:len(data)]
	return b, nil
}

// Shrink replaces a mostly empty buffer with a smaller one.
func Shrink(b *Buffer) *Buffer {
	if len(b.Data) >= cap(b.Data)/4 {
		return b
	}
	defer b.Release()
	return Copy(b)
}

// Copy returns a new buffer with the bytes of b.
func Copy(b *Buffer) *Buffer {
	copied := New(len(b.Data))
	copy(copied.Data, b.Data)
	return copied
}

// ListData returns the bytes of each of buffers, and nil for a nil buffer.
func ListData(buffers []*Buffer) [][]byte {
	parts := make([][]byte, len(buffers))
	for index, b := range buffers {
		if b != nil {
			parts[index] = b.Data
		}
	}
	return parts
}

// ReleaseAll calls Release on each of buffers.
func ReleaseAll(buffers []*Buffer) {
	for _, b := range buffers {
		b.Release()
	}
}
