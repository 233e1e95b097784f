package download

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/fragment"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

const (
	// A node holds at most maxStripeBytes of shared stripes, and maxExtentBytes to reconstruct single extents.
	maxStripeBytes = 128 << 20
	maxExtentBytes = 64 << 20
	// StripeLifetime is how long a decoded stripe waits for the blocks that have not read it yet.
	StripeLifetime = time.Second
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
	payloads    []*buffer.Buffer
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
func (s *codedSource) copyExtent(
	ctx context.Context, extent erasure.Extent, read fragment.ExtentReader, destination []byte,
) error {
	sources := []core.NodeID{s.Locations[extent.Fragment].Node, otherFragments}
	if s.IsAvoided(extent.Fragment) {
		slices.Reverse(sources)
	}
	loan := make(fragment.Loan, 1)
	loan <- destination
	parts, err := hedge.Operation[*buffer.Buffer]{
		RequiredCount: 1,
		Delay:         s.getHedgeDelay(),
		SelectNode:    hedge.NewListSelector(sources),
		Attempt: func(ctx context.Context, source core.NodeID) (*buffer.Buffer, error) {
			if source == otherFragments {
				return s.reconstructExtent(ctx, extent, read)
			}
			return read(ctx, extent, loan)
		},
		Discard: (*buffer.Buffer).Release,
	}.RunAttempts(ctx, s.Peers)
	<-loan // The end of the hedge has closed the stream of an attempt that still writes.
	if err != nil {
		return err
	}
	copy(destination, parts[0].Data) // moves nothing if the attempt has used the loan
	parts[0].Release()
	return nil
}

func (s *codedSource) reconstructExtent(
	ctx context.Context, extent erasure.Extent, read fragment.ExtentReader,
) (*buffer.Buffer, error) {
	memory := s.state.downloader.reconstructor.extentMemory
	cost := min(int64(s.Layout.DataCount+1)*buffer.GetCost(extent.Length), maxExtentBytes)
	if err := memory.Acquire(ctx, cost); err != nil {
		return nil, err
	}
	defer memory.Release(cost)
	others := slices.Delete(s.ListFragments(), extent.Fragment, extent.Fragment+1)
	parts, err := s.decodeParts(ctx, extent, read, others, []int{extent.Fragment})
	if err != nil {
		return nil, err
	}
	defer buffer.ReleaseAll(parts)
	return parts[extent.Fragment].Retain(), nil
}

// decodeParts reads the range of extent from DataCount of candidates, and computes it for those of required
// that it did not read. The result is indexed by fragment.
func (s *codedSource) decodeParts(
	ctx context.Context, extent erasure.Extent, read fragment.ExtentReader, candidates, required []int,
) ([]*buffer.Buffer, error) {
	code, err := s.GetCode()
	if err != nil {
		return nil, err
	}
	buffers, err := fragment.Operation[*buffer.Buffer]{
		RequiredCount: s.Layout.DataCount,
		Candidates:    candidates,
		HedgeDelay:    s.getHedgeDelay(),
		Attempt: func(ctx context.Context, fragment int) (*buffer.Buffer, error) {
			parallel := extent
			parallel.Fragment = fragment
			return read(ctx, parallel, nil)
		},
		Discard: (*buffer.Buffer).Release,
	}.RunOnFragments(ctx, s.Set)
	if err != nil {
		return nil, err
	}
	parts := buffer.ListData(buffers)
	for _, fragment := range required {
		if buffers[fragment] == nil {
			buffers[fragment] = buffer.New(extent.Length)
			parts[fragment] = buffers[fragment].Data[:0]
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
	payload := s.state.downloader.reconstructor.retainPayload(stripe, extent)
	if payload == nil {
		return false
	}
	defer payload.Release()
	copy(destination, payload.Data[extent.Offset:])
	return true
}

func (r *reconstructor) retainPayload(stripe *sharedStripe, extent erasure.Extent) *buffer.Buffer {
	r.mu.Lock()
	defer r.mu.Unlock()
	if stripe.payloads == nil {
		return nil
	}
	stripe.unreadBytes -= extent.Length
	if stripe.unreadBytes <= 0 {
		core.Notify(stripe.consumed)
	}
	return stripe.payloads[extent.Fragment].Retain()
}

// shareStripe returns the shared stripe with that index, which it starts to decode if it should, or nil.
func (s *codedSource) shareStripe(index int64) *sharedStripe {
	dataFragments := s.ListFragments()[:s.Layout.DataCount]
	if !slices.ContainsFunc(dataFragments, s.IsAvoided) {
		return nil
	}
	r, key := s.state.downloader.reconstructor, stripeKey{s.Layout.ID, index}
	whole := erasure.Extent{Stripe: index, Length: s.Layout.GetPayloadSize(index)}
	cost := int64(len(s.Locations)) * buffer.GetCost(whole.Length)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stripes[key] != nil || !r.stripeMemory.TryAcquire(cost) {
		return r.stripes[key]
	}
	stripe := &sharedStripe{
		decoded:     make(chan struct{}),
		consumed:    make(chan struct{}, 1),
		unreadBytes: s.Layout.GetStripeSize(index),
	}
	r.stripes[key] = stripe
	go func() {
		defer r.stripeMemory.Release(cost)
		ctx, cancel := context.WithTimeout(s.Group.Context(), refreshDelay)
		defer cancel()
		// After an error, each block reads its own extents and reports their errors.
		payloads, _ := s.decodeParts(ctx, whole, s.ReadUnverifiedExtent, s.ListFragments(), dataFragments)
		r.holdStripe(s.Group.Context(), key, stripe, payloads)
	}()
	return stripe
}

// holdStripe publishes payloads until they are consumed or expire.
func (r *reconstructor) holdStripe(
	ctx context.Context, key stripeKey, stripe *sharedStripe, payloads []*buffer.Buffer,
) {
	r.mu.Lock()
	stripe.payloads = payloads
	r.mu.Unlock()
	close(stripe.decoded)
	select {
	case <-stripe.consumed:
	case <-time.After(StripeLifetime):
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	stripe.payloads = nil
	delete(r.stripes, key)
	buffer.ReleaseAll(payloads)
}
