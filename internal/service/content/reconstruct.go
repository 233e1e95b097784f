package content

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

const (
	// A node holds at most maxStripeBytes of shared stripes, and maxExtentBytes to reconstruct single extents.
	maxStripeBytes = 128 << 20
	maxExtentBytes = 64 << 20
	// stripeLifetime is how long a decoded stripe waits for the blocks that have not read it yet.
	stripeLifetime = time.Second
	// otherFragments is the node ID under which a hedge runs the reconstruction of an extent.
	otherFragments core.NodeID = 0
)

// reconstructor holds the memory of a node's degraded reads. A stalled client holds none of it.
//
// Reconstructing an extent reads DataCount times its size. A sequential read needs those other bytes too, so
// its blocks share whole stripes, and together read no more than a healthy read does.
type reconstructor struct {
	extentMemory, stripeMemory *semaphore.Weighted

	mu      sync.Mutex
	stripes map[stripeKey]*sharedStripe
}

type stripeKey struct {
	encoding core.EncodingID
	stripe   int64
}

type sharedStripe struct {
	decoded, consumed chan struct{}
	// The other fields are guarded by reconstructor.mu. payloads is nil after a failure or an eviction.
	payloads    []*buffer
	unreadBytes int
}

func newReconstructor() *reconstructor {
	return &reconstructor{
		extentMemory: semaphore.NewWeighted(maxExtentBytes),
		stripeMemory: semaphore.NewWeighted(maxStripeBytes),
		stripes:      map[stripeKey]*sharedStripe{},
	}
}

// copyExtent fills destination from the extent's own fragment or, if that fails or is slow, from the others.
func (s *codedSource) copyExtent(ctx context.Context, extent erasure.Extent, read extentReader, destination []byte) error {
	sources := []core.NodeID{s.locations[extent.Fragment].Node, otherFragments}
	if s.isAvoided(extent.Fragment) {
		slices.Reverse(sources)
	}
	loan := make(bufferLoan, 1)
	loan <- destination
	parts, err := hedge[*buffer]{
		requiredCount: 1,
		delay:         s.getHedgeDelay(),
		selectNode:    newListSelector(sources),
		attempt: func(ctx context.Context, source core.NodeID) (*buffer, error) {
			if source == otherFragments {
				return s.reconstructExtent(ctx, extent, read)
			}
			return read(ctx, extent, loan)
		},
		discard: (*buffer).release,
	}.runAttempts(ctx, s.peers)
	<-loan // The end of the hedge has closed the stream of an attempt that still writes.
	if err != nil {
		return err
	}
	copy(destination, parts[0].data) // moves nothing if the attempt has used the loan
	parts[0].release()
	return nil
}

func (s *codedSource) reconstructExtent(ctx context.Context, extent erasure.Extent, read extentReader) (*buffer, error) {
	memory := s.fetcher.downloader.reconstructor.extentMemory
	cost := min(int64(s.layout.DataCount+1)*getBufferCost(extent.Length), maxExtentBytes)
	if err := memory.Acquire(ctx, cost); err != nil {
		return nil, err
	}
	defer memory.Release(cost)
	others := slices.Delete(s.listFragments(), extent.Fragment, extent.Fragment+1)
	parts, err := s.decodeParts(ctx, extent, read, others, []int{extent.Fragment})
	if err != nil {
		return nil, err
	}
	defer releaseBuffers(parts)
	return parts[extent.Fragment].retain(), nil
}

// decodeParts reads the range of extent from DataCount of candidates, and computes it for those of required
// that it did not read. The result is indexed by fragment.
func (s *codedSource) decodeParts(
	ctx context.Context, extent erasure.Extent, read extentReader, candidates, required []int,
) ([]*buffer, error) {
	code, err := s.getCode()
	if err != nil {
		return nil, err
	}
	buffers, err := fragmentOperation[*buffer]{
		requiredCount: s.layout.DataCount,
		candidates:    candidates,
		hedgeDelay:    s.getHedgeDelay(),
		attempt: func(ctx context.Context, fragment int) (*buffer, error) {
			parallel := extent
			parallel.Fragment = fragment
			return read(ctx, parallel, nil)
		},
		discard: (*buffer).release,
	}.runOnFragments(ctx, s.fragmentSet)
	if err != nil {
		return nil, err
	}
	parts := listBufferData(buffers)
	for _, fragment := range required {
		if buffers[fragment] == nil {
			buffers[fragment] = newBuffer(extent.Length)
			parts[fragment] = buffers[fragment].data[:0]
		}
	}
	if err := code.Reconstruct(parts, required); err != nil {
		return nil, err
	}
	return buffers, nil
}

// copyFromStripe fills destination from a shared stripe. It returns false if the read is not degraded, if
// memory is short or after a failure.
func (s *codedSource) copyFromStripe(ctx context.Context, extent erasure.Extent, destination []byte) bool {
	stripe := s.shareStripe(extent.Stripe)
	if stripe == nil {
		return false
	}
	select {
	case <-stripe.decoded:
	case <-ctx.Done():
		return false
	}
	payload := s.fetcher.downloader.reconstructor.retainPayload(stripe, extent)
	if payload == nil {
		return false
	}
	defer payload.release()
	copy(destination, payload.data[extent.Offset:])
	return true
}

func (r *reconstructor) retainPayload(stripe *sharedStripe, extent erasure.Extent) *buffer {
	r.mu.Lock()
	defer r.mu.Unlock()
	if stripe.payloads == nil {
		return nil
	}
	stripe.unreadBytes -= extent.Length
	if stripe.unreadBytes <= 0 {
		core.Notify(stripe.consumed)
	}
	return stripe.payloads[extent.Fragment].retain()
}

// shareStripe returns the shared stripe with that index, which it starts to decode if it should, or nil.
func (s *codedSource) shareStripe(index int64) *sharedStripe {
	dataFragments := s.listFragments()[:s.layout.DataCount]
	if !slices.ContainsFunc(dataFragments, s.isAvoided) {
		return nil
	}
	r, key := s.fetcher.downloader.reconstructor, stripeKey{s.layout.ID, index}
	whole := erasure.Extent{Stripe: index, Length: s.layout.GetPayloadSize(index)}
	cost := int64(len(s.locations)) * getBufferCost(whole.Length)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stripes[key] != nil || !r.stripeMemory.TryAcquire(cost) {
		return r.stripes[key]
	}
	stripe := &sharedStripe{
		decoded:     make(chan struct{}),
		consumed:    make(chan struct{}, 1),
		unreadBytes: s.layout.GetStripeSize(index),
	}
	r.stripes[key] = stripe
	go func() {
		defer r.stripeMemory.Release(cost)
		ctx, cancel := context.WithTimeout(s.group.Context(), refreshDelay)
		defer cancel()
		// After an error, each block reads its own extents and reports their errors.
		payloads, _ := s.decodeParts(ctx, whole, s.readUnverifiedExtent, s.listFragments(), dataFragments)
		r.holdStripe(s.group.Context(), key, stripe, payloads)
	}()
	return stripe
}

// holdStripe publishes payloads until they are consumed or expire.
func (r *reconstructor) holdStripe(ctx context.Context, key stripeKey, stripe *sharedStripe, payloads []*buffer) {
	r.mu.Lock()
	stripe.payloads = payloads
	r.mu.Unlock()
	close(stripe.decoded)
	select {
	case <-stripe.consumed:
	case <-time.After(stripeLifetime):
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	stripe.payloads = nil
	delete(r.stripes, key)
	releaseBuffers(payloads)
}
