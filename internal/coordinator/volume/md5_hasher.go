package volume

import (
	"context"
	"crypto/md5"
	"hash"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/service/content"
)

const (
	md5ChunkSize = 64 << 10
	// maxQueuedMD5Chunks lets a body run one block ahead of its MD5.
	maxQueuedMD5Chunks = 16
)

// MD5Hasher computes an MD5 on other goroutines than its writer's, which meanwhile receives the body
// and computes its SHA-256. It hashes the last, partial chunk only on demand, so a small duplicate
// whose MD5 the index has is never hashed. It is not safe for concurrent use.
type MD5Hasher struct {
	digest hash.Hash
	memory admission.Reservation
	// chunk holds the last length bytes written, which are not queued yet.
	chunk  *buffer.Buffer
	length int
	// queue has a channel for each of the latest chunks, which is closed once that chunk is hashed.
	queue []chan struct{}
}

// NewMD5Hasher returns a hasher for the request in ctx. The caller must release it.
func NewMD5Hasher(ctx context.Context) *MD5Hasher {
	return &MD5Hasher{digest: md5.New(), memory: admission.NewReservation(ctx)}
}

// Write queues a copy of data, or hashes it at once if the node has no memory to spare. It never fails.
func (h *MD5Hasher) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if h.chunk == nil && !h.allocateChunk() {
			h.digest.Write(remaining)
			break
		}
		count := copy(h.chunk.Data[h.length:], remaining)
		remaining = remaining[count:]
		h.length += count
		if h.length == md5ChunkSize {
			h.queueChunk()
		}
	}
	return len(data), nil
}

// allocateChunk lengthens the queue or waits for its oldest chunk. It fails only if nothing is queued.
func (h *MD5Hasher) allocateChunk() bool {
	if len(h.queue) == maxQueuedMD5Chunks || !h.memory.TryGrow(md5ChunkSize) {
		if len(h.queue) == 0 {
			return false
		}
		<-h.queue[0]
		h.queue = h.queue[1:]
	}
	h.chunk = buffer.New(md5ChunkSize)
	return true
}

// queueChunk starts a goroutine that waits only for its predecessor, so that none has to be stopped.
func (h *MD5Hasher) queueChunk() {
	chunk, predecessors, hashed := h.chunk, h.queue, make(chan struct{})
	h.chunk, h.length = nil, 0
	h.queue = append(h.queue, hashed)
	go func() {
		waitForChunks(predecessors)
		h.digest.Write(chunk.Data)
		chunk.Release()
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
		h.digest.Write(h.chunk.Data[:h.length])
		h.length = 0
	}
	return h.digest.Sum(prefix)
}

// GetMD5 is Sum in the form of PutRequest.GetMD5.
func (h *MD5Hasher) GetMD5() core.MD5 { return core.MD5(h.Sum(nil)) }

// Release returns the hasher's memory to its pool. The hasher must not be used afterwards.
func (h *MD5Hasher) Release() {
	h.chunk.Release()
	h.chunk = nil
	h.memory.Release()
}

// AttachMD5Hasher makes the save record the MD5 of Body. The caller releases the result after the save.
func (r *PutRequest) AttachMD5Hasher(ctx context.Context) *MD5Hasher {
	hasher := NewMD5Hasher(ctx)
	r.MD5Writer, r.GetMD5 = hasher, hasher.GetMD5
	return hasher
}

// deferMD5 returns getMD5 for a spooled upload. MD5 takes three times as long as SHA-256, so a duplicate takes it from the
// index, and new content computes it while it is coded.
func (v *Volume) deferMD5(ctx context.Context, upload *content.Upload, getMD5 func() core.MD5) (func() core.MD5, error) {
	stored := v.findEntries(ctx, []core.Fingerprint{upload.Fingerprint()})[0]
	switch {
	case stored.Err == nil && !stored.Entry.MD5.IsZero():
		return func() core.MD5 { return stored.Entry.MD5 }, nil
	case stored.Err == nil: // here, because the result is called in a step that other saves share
		return getMD5, upload.CompleteTee()
	}
	return sync.OnceValue(func() core.MD5 {
		if upload.CompleteTee() != nil { // Another save has stored the content meanwhile, so this one needs no spool.
			return core.MD5{}
		}
		return getMD5()
	}), nil
}
