package content

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// streamCost is the memory of an open stream to a peer: the buffers of its socket and of TLS, and
// the stacks of its goroutines.
const streamCost = 256 << 10

// bufferPools is indexed by the logarithm of the buffer size.
var bufferPools [bits.UintSize]sync.Pool

// buffer is a reference-counted byte slice. One that is never released is garbage collected.
type buffer struct {
	data           []byte
	pool           *sync.Pool // nil if data is not pooled
	referenceCount atomic.Int32
}

func getSizeClass(size int) int { return bits.Len(uint(max(size, 1024) - 1)) }

// getBufferCost returns the memory that newBuffer(size) occupies.
func getBufferCost(size int) int64 { return 1<<getSizeClass(size) + blob.MaxProofSize }

// newBuffer returns size bytes with a spare capacity of at least blob.MaxProofSize.
func newBuffer(size int) *buffer {
	pool := &bufferPools[getSizeClass(size)]
	b, ok := pool.Get().(*buffer)
	if !ok {
		b = &buffer{data: make([]byte, getBufferCost(size)), pool: pool}
	}
	b.data = b.data[:size]
	return b.retain()
}

func (b *buffer) retain() *buffer {
	b.referenceCount.Add(1)
	return b
}

// release accepts a nil buffer.
func (b *buffer) release() {
	if b != nil && b.pool != nil && b.referenceCount.Add(-1) == 0 {
		b.pool.Put(b)
	}
}

// receiveBuffer returns the next data frame of stream, which is expected to be a block of size bytes.
func receiveBuffer(stream *rpc.Stream, size int) (*buffer, error) {
	b := newBuffer(size)
	data, err := stream.ReceiveData(b.data)
	if err != nil {
		return nil, err
	}
	if len(data) > cap(b.data) {
		return &buffer{data: data}, nil
	}
	b.data = b.data[:len(data)]
	return b, nil
}

// shrinkBuffer replaces a mostly empty buffer with a smaller one.
func shrinkBuffer(b *buffer) *buffer {
	if len(b.data) >= cap(b.data)/4 {
		return b
	}
	defer b.release()
	return copyBuffer(b)
}

func copyBuffer(b *buffer) *buffer {
	copied := newBuffer(len(b.data))
	copy(copied.data, b.data)
	return copied
}
