package volume

import (
	"crypto/md5"
	"hash"
	"io"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	md5ChunkSize = 64 << 10
	// maxQueuedMD5Chunks lets a body run one block ahead of its MD5.
	maxQueuedMD5Chunks = 16
)

var md5ChunkPool = sync.Pool{New: func() any { return new([md5ChunkSize]byte) }}

// MD5Hasher computes an MD5 on other goroutines than its writer's, which meanwhile receives the body
// and computes its SHA-256. It hashes the last, partial chunk only on demand, so a small duplicate
// whose MD5 the index has is never hashed. It is not safe for concurrent use.
type MD5Hasher struct {
	digest hash.Hash
	// chunk holds the last length bytes written, which are not queued yet.
	chunk  *[md5ChunkSize]byte
	length int
	// queue has a channel for each of the latest chunks, which is closed once that chunk is hashed.
	queue []chan struct{}
}

// NewMD5Hasher returns a hasher, which the caller should release.
func NewMD5Hasher() *MD5Hasher { return &MD5Hasher{digest: md5.New()} }

// Write copies data, and blocks only while the queue is full. It never fails.
func (h *MD5Hasher) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if h.chunk == nil {
			h.chunk = md5ChunkPool.Get().(*[md5ChunkSize]byte)
		}
		count := copy(h.chunk[h.length:], remaining)
		remaining = remaining[count:]
		h.length += count
		if h.length == md5ChunkSize {
			h.queueChunk()
		}
	}
	return len(data), nil
}

// queueChunk starts a goroutine that waits only for its predecessor, so that none has to be stopped.
func (h *MD5Hasher) queueChunk() {
	if len(h.queue) == maxQueuedMD5Chunks {
		<-h.queue[0]
		h.queue = h.queue[1:]
	}
	chunk, predecessors, hashed := h.chunk, h.queue, make(chan struct{})
	h.chunk, h.length = nil, 0
	h.queue = append(h.queue, hashed)
	go func() {
		waitForChunks(predecessors)
		h.digest.Write(chunk[:])
		md5ChunkPool.Put(chunk)
		close(hashed)
	}()
}

func waitForChunks(queue []chan struct{}) {
	if len(queue) > 0 {
		<-queue[len(queue)-1]
	}
}

// Sum appends the MD5 of the bytes written to prefix.
func (h *MD5Hasher) Sum(prefix []byte) []byte {
	waitForChunks(h.queue)
	if h.chunk != nil {
		h.digest.Write(h.chunk[:h.length])
		h.length = 0
	}
	return h.digest.Sum(prefix)
}

// GetMD5 is Sum in the form of PutRequest.GetMD5.
func (h *MD5Hasher) GetMD5() core.MD5 { return core.MD5(h.Sum(nil)) }

// Release returns the hasher's memory to its pool. The hasher must not be used afterwards.
func (h *MD5Hasher) Release() {
	if h.chunk != nil {
		md5ChunkPool.Put(h.chunk)
		h.chunk = nil
	}
}

// AttachMD5Hasher makes the save record the MD5 of Body. The caller releases the result after the save.
func (r *PutRequest) AttachMD5Hasher() *MD5Hasher {
	hasher := NewMD5Hasher()
	r.Body, r.GetMD5 = io.TeeReader(r.Body, hasher), hasher.GetMD5
	return hasher
}
