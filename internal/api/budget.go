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
	// A token may hold tokenShareFactor times the memory that it leaves free for other tokens.
	tokenShareFactor = 3
	// A buffer grows as bytes arrive, so a request that sends none holds only initialBufferSize.
	initialBufferSize  = 8 << 10
	bufferGrowthFactor = 8

	// DocumentMemoryFactor is the BodyLimit.MemoryFactor of XML and JSON documents, in which an
	// element of 4 bytes can decode to a struct of 48.
	DocumentMemoryFactor = 16
)

var errBudgetExhausted = fmt.Errorf("%w: buffered request bodies have exhausted the token's share of the node's budget of %d bytes",
	core.ErrOverloaded, maxBodyMemory)

// BodyBudget is the memory for buffered request bodies. The front ends of a node share one. The zero
// value is ready to use.
type BodyBudget struct {
	mutex          sync.Mutex
	reservedBytes  int64
	bytesByTokenID map[string]int64
}

// BodyLimit describes one kind of buffered body.
type BodyLimit struct {
	MaxSize int64
	// ErrTooLarge is returned for a body above MaxSize.
	ErrTooLarge error
	// MemoryFactor is the number of bytes that are reserved for each byte of a complete body.
	MemoryFactor int64
}

// Reservation is one request's share of Budget. It is not safe for concurrent use.
type Reservation struct {
	Budget *BodyBudget
	// TokenID names the token whose share the request uses.
	TokenID   string
	byteCount int64
}

// ReadBody reads all of body, whose source must be WrapBufferedBody. declaredSize may be
// core.UnknownSize. It returns core.ErrOverloaded if the token's share of the budget is exhausted.
// The caller must call Release, after an error too.
func (r *Reservation) ReadBody(body io.Reader, declaredSize int64, limit BodyLimit) ([]byte, error) {
	if declaredSize > limit.MaxSize {
		return nil, limit.ErrTooLarge
	}
	var data []byte
	for bufferSize := int64(0); ; {
		if len(data) == cap(data) {
			bufferSize = min(max(bufferGrowthFactor*bufferSize, initialBufferSize), limit.MaxSize)
			if int64(len(data)) <= declaredSize {
				bufferSize = min(bufferSize, declaredSize)
			}
			capacity := bufferSize + 1 // The read of the extra byte finds the end of the body.
			if !r.reserveBytes(capacity-int64(cap(data)), max(bufferSize, declaredSize)) {
				r.Release()
				// A client that is still sending would get a reset instead of the response.
				_, _ = io.CopyN(io.Discard, body, limit.MaxSize+1)
				return nil, errBudgetExhausted
			}
			data = append(make([]byte, 0, capacity), data...)
		}
		count, err := body.Read(data[len(data):cap(data)])
		data = data[:len(data)+count]
		switch size := int64(len(data)); {
		case size > limit.MaxSize:
			return nil, limit.ErrTooLarge
		case errors.Is(err, io.EOF):
			if decodedSize := size * (limit.MemoryFactor - 1); decodedSize > 0 && !r.reserveBytes(decodedSize, size) {
				return nil, errBudgetExhausted
			}
			return data, nil
		case err != nil:
			return nil, err
		}
	}
}

func (r *Reservation) reserveBytes(byteCount, bodySize int64) bool {
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	freeBytes := maxBodyMemory - r.Budget.reservedBytes - byteCount
	if bodySize > maxSmallBodySize {
		freeBytes -= smallBodyMemory
	}
	if r.Budget.bytesByTokenID[r.TokenID]+byteCount > tokenShareFactor*freeBytes {
		return false
	}
	r.addBytes(byteCount)
	return true
}

// addBytes requires Budget.mutex.
func (r *Reservation) addBytes(byteCount int64) {
	budget := r.Budget
	if budget.bytesByTokenID == nil {
		budget.bytesByTokenID = map[string]int64{}
	}
	r.byteCount += byteCount
	budget.reservedBytes += byteCount
	if budget.bytesByTokenID[r.TokenID] += byteCount; budget.bytesByTokenID[r.TokenID] == 0 {
		delete(budget.bytesByTokenID, r.TokenID)
	}
}

// Release returns the reserved memory to the budget.
func (r *Reservation) Release() {
	if r.byteCount == 0 {
		return
	}
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	r.addBytes(-r.byteCount)
}
