package api

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// maxBodyMemory bounds the request bodies that one node buffers, and the values decoded from them.
	maxBodyMemory = 256 << 20
	// A body above maxSmallBodySize must leave smallBodyMemory free, so that large batches cannot
	// make the node refuse ordinary manifests and part lists.
	maxSmallBodySize = 64 << 10
	smallBodyMemory  = 32 << 20
	// initialBufferSize applies to a body of unknown size.
	initialBufferSize = 4 << 10

	// DocumentMemoryFactor is the BodyLimit.MemoryFactor of XML and JSON documents, in which an
	// element of 4 bytes can decode to a struct of 48.
	DocumentMemoryFactor = 16
)

// BodyBudget is the memory for buffered request bodies. The front ends of a node share one. The zero
// value is ready to use.
type BodyBudget struct {
	mutex         sync.Mutex
	reservedBytes int64
}

// BodyLimit describes one kind of buffered body.
type BodyLimit struct {
	MaxSize int64
	// ErrTooLarge is returned for a body above MaxSize.
	ErrTooLarge error
	// MemoryFactor is the number of bytes that are reserved for each byte of the body.
	MemoryFactor int64
}

// Reservation is one request's share of Budget. It is not safe for concurrent use.
type Reservation struct {
	Budget    *BodyBudget
	byteCount int64
}

// ReadBody reads all of body, whose declared size may be core.UnknownSize. It returns
// core.ErrOverloaded if the budget is exhausted. The caller must call Release, after an error too.
func (r *Reservation) ReadBody(body io.Reader, size int64, limit BodyLimit) ([]byte, error) {
	if size > limit.MaxSize {
		return nil, limit.ErrTooLarge
	}
	if size == core.UnknownSize {
		size = min(initialBufferSize, limit.MaxSize)
	}
	for data := []byte(nil); ; {
		if len(data) == cap(data) {
			capacity := size + 1 // The read of the extra byte finds the end of the body.
			if !r.reserveBytes((capacity-int64(cap(data)))*limit.MemoryFactor, size <= maxSmallBodySize) {
				// A client that is still sending would get a reset instead of the response.
				_, _ = io.CopyN(io.Discard, body, limit.MaxSize+1)
				return nil, fmt.Errorf("%w: buffered request bodies have exhausted the node's budget of %d bytes", core.ErrOverloaded, maxBodyMemory)
			}
			data, size = append(make([]byte, 0, capacity), data...), min(2*capacity, limit.MaxSize)
		}
		count, err := body.Read(data[len(data):cap(data)])
		switch data = data[:len(data)+count]; {
		case int64(len(data)) > limit.MaxSize:
			return nil, limit.ErrTooLarge
		case errors.Is(err, io.EOF):
			return data, nil
		case err != nil:
			return nil, err
		}
	}
}

func (r *Reservation) reserveBytes(byteCount int64, isSmallBody bool) bool {
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	freeBytes := maxBodyMemory - r.Budget.reservedBytes - byteCount
	if freeBytes < 0 || freeBytes < smallBodyMemory && !isSmallBody {
		return false
	}
	r.Budget.reservedBytes += byteCount
	r.byteCount += byteCount
	return true
}

// Release returns the reserved memory to the budget.
func (r *Reservation) Release() {
	if r.byteCount == 0 {
		return
	}
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	r.Budget.reservedBytes -= r.byteCount
	r.byteCount = 0
}
