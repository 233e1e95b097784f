package content

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

// fragmentSet is one operation's view of the fragments of an encoding. It is safe for concurrent use.
type fragmentSet struct {
	*host
	fingerprint core.Fingerprint
	contentSize int64
	layout      erasure.Layout
	locations   []core.Location
	hasFailed   []atomic.Bool
	// isBackground is the value of cellRequest.IsBackground.
	isBackground bool
	// getCode is lazy, because a healthy read decodes nothing.
	getCode func() (*erasure.Code, error)
}

func (h *host) newFragmentSet(content core.Content, encoding *core.Encoding) *fragmentSet {
	layout := erasure.NewLayout(encoding, h.store.BlockSize())
	return &fragmentSet{
		host:        h,
		fingerprint: content.Fingerprint,
		contentSize: content.Size,
		layout:      layout,
		locations:   encoding.Fragments,
		hasFailed:   make([]atomic.Bool, len(encoding.Fragments)),
		getCode:     sync.OnceValues(func() (*erasure.Code, error) { return erasure.NewCode(layout) }),
	}
}

func (s *fragmentSet) getKey(fragment int) blob.Key {
	return blob.Key{Fingerprint: s.fingerprint, ID: s.locations[fragment].Blob}
}

// isAvoided reports whether fragment is a last resort.
func (s *fragmentSet) isAvoided(fragment int) bool { return s.countPenalties(fragment) > 0 }

func (s *fragmentSet) countPenalties(fragment int) int {
	node := s.locations[fragment].Node
	member := s.placement.getMember(node)
	isDown := node != s.self && (member.Liveness != core.Alive || member.Role == core.Removed)
	isSlow := s.peers.getState(node).isSlow() || node != s.self && s.endpoint.IsImpaired(node)
	return countTrue(isSlow) + 2*countTrue(isDown, s.hasFailed[fragment].Load())
}

// listFragments returns all fragment indexes, those of the data first.
func (s *fragmentSet) listFragments() []int {
	fragments := make([]int, len(s.locations))
	for fragment := range fragments {
		fragments[fragment] = fragment
	}
	return fragments
}

// readCell returns a whole cell that its host has verified, and that belongs to this encoding.
func (s *fragmentSet) readCell(ctx context.Context, stripe int64, fragment int) (*buffer, error) {
	request := cellRequest{Stripe: stripe, Length: s.layout.GetCellSize(stripe), Verify: true}
	cell, err := s.requestCell(ctx, fragment, &request, nil)
	if err == nil {
		err = s.layout.CheckCell(stripe, fragment, cell.data)
	}
	return cell, s.recordResult(ctx, fragment, err)
}

// extentReader returns the bytes of an extent from its own fragment. The loan may be nil.
type extentReader func(context.Context, erasure.Extent, bufferLoan) (*buffer, error)

func (s *fragmentSet) readUnverifiedExtent(ctx context.Context, extent erasure.Extent, loan bufferLoan) (*buffer, error) {
	request := cellRequest{
		Stripe: extent.Stripe,
		Offset: s.layout.GetHeaderSize() + extent.Offset,
		Length: extent.Length,
	}
	part, err := s.requestCell(ctx, extent.Fragment, &request, loan)
	return part, s.recordResult(ctx, extent.Fragment, err)
}

func (s *fragmentSet) readVerifiedExtent(ctx context.Context, extent erasure.Extent, _ bufferLoan) (*buffer, error) {
	cell, err := s.readCell(ctx, extent.Stripe, extent.Fragment)
	if err != nil {
		return nil, err
	}
	offset := s.layout.GetHeaderSize() + extent.Offset
	return &buffer{data: cell.data[offset : offset+extent.Length]}, nil
}

func (s *fragmentSet) recordResult(ctx context.Context, fragment int, err error) error {
	if err != nil && ctx.Err() == nil {
		s.hasFailed[fragment].Store(true)
	}
	return err
}

// fragmentOperation is an operation that must succeed on any requiredCount of candidates.
type fragmentOperation[Result any] struct {
	requiredCount int
	// candidates holds fragment indexes in the order of preference.
	candidates []int
	hedgeDelay time.Duration
	attempt    func(ctx context.Context, fragment int) (Result, error)
	discard    func(Result)
}

// runOnFragments returns the results by fragment index, with zero values for the other fragments.
func (o fragmentOperation[Result]) runOnFragments(ctx context.Context, s *fragmentSet) ([]Result, error) {
	type fragmentResult struct {
		fragment int
		value    Result
	}
	comparePenalties := func(a, b int) int { return s.countPenalties(a) - s.countPenalties(b) }
	candidates := slices.SortedStableFunc(slices.Values(o.candidates), comparePenalties)
	var nodes []core.NodeID
	for _, fragment := range candidates {
		nodes = append(nodes, s.locations[fragment].Node)
	}
	// A node that has taken over a disk can hold several fragments, and gets one attempt for each.
	isClaimed := make([]atomic.Bool, len(s.locations))
	claimFragment := func(node core.NodeID) int {
		return candidates[slices.IndexFunc(candidates, func(fragment int) bool {
			return s.locations[fragment].Node == node && !isClaimed[fragment].Swap(true)
		})]
	}
	finished, err := hedge[fragmentResult]{
		requiredCount: o.requiredCount,
		spareCount:    s.layout.ParityCount,
		delay:         o.hedgeDelay,
		selectNode:    newListSelector(nodes),
		attempt: func(ctx context.Context, node core.NodeID) (fragmentResult, error) {
			fragment := claimFragment(node)
			value, err := o.attempt(ctx, fragment)
			return fragmentResult{fragment, value}, err
		},
		discard: func(late fragmentResult) { o.discard(late.value) },
	}.runAttempts(ctx, s.peers)
	if err != nil {
		for _, result := range finished {
			o.discard(result.value)
		}
		return nil, err
	}
	results := make([]Result, len(s.locations))
	for _, result := range finished {
		results[result.fragment] = result.value
	}
	return results, nil
}

// listBufferData returns the bytes of each of buffers, and nil for a nil buffer.
func listBufferData(buffers []*buffer) [][]byte {
	parts := make([][]byte, len(buffers))
	for index, b := range buffers {
		if b != nil {
			parts[index] = b.data
		}
	}
	return parts
}

func releaseBuffers(buffers []*buffer) {
	for _, b := range buffers {
		b.release()
	}
}
