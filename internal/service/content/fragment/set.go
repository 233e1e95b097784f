package fragment

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

// Set is one operation's view of the fragments of an encoding. It is safe for concurrent use.
type Set struct {
	*Client
	Fingerprint core.Fingerprint
	ContentSize int64
	Layout      erasure.Layout
	Locations   []core.Location
	hasFailed   []atomic.Bool
	// IsBackground means that no client waits, and IsSequential that whole fragments or long runs of them are read.
	IsBackground, IsSequential bool
	// streamSlots, unless it is nil, has an element for each fragment whose one stream is in use.
	streamSlots []chan struct{}
	// GetCode is lazy, because a healthy read decodes nothing.
	GetCode func() (*erasure.Code, error)
}

// NewSet returns a view of encoding, which is one of content.
func (c *Client) NewSet(content core.Content, encoding *core.Encoding) *Set {
	layout := erasure.NewLayout(encoding, c.Store.BlockSize())
	return &Set{
		Client:      c,
		Fingerprint: content.Fingerprint,
		ContentSize: content.Size,
		Layout:      layout,
		Locations:   encoding.Fragments,
		hasFailed:   make([]atomic.Bool, len(encoding.Fragments)),
		GetCode:     sync.OnceValues(func() (*erasure.Code, error) { return erasure.NewCode(layout) }),
	}
}

// LimitStreams makes the requests for each fragment share one stream. A host of a large cluster seldom has an idle
// connection to this one, and a handshake costs about as much as the transfer of a cell.
func (s *Set) LimitStreams() {
	for len(s.streamSlots) < len(s.Locations) {
		s.streamSlots = append(s.streamSlots, make(chan struct{}, 1))
	}
}

// GetKey returns the key of the blob of fragment.
func (s *Set) GetKey(fragment int) blob.Key {
	return blob.Key{Fingerprint: s.Fingerprint, ID: s.Locations[fragment].Blob}
}

// IsAvoided reports whether fragment is a last resort.
func (s *Set) IsAvoided(fragment int) bool { return s.countPenalties(fragment) > 0 }

// countPenalties ranks a fragment that has failed with those on nodes that are down.
func (s *Set) countPenalties(fragment int) int {
	penalty := s.Peers.GetStatus(s.Locations[fragment].Node).ReadHealth
	if s.hasFailed[fragment].Load() || s.Locations[fragment].IsPlaceholder() {
		penalty += peerhealth.Down
	}
	return int(penalty)
}

// SortByHealth returns a copy of fragments in which the avoided ones come last.
func (s *Set) SortByHealth(fragments []int) []int {
	comparePenalties := func(a, b int) int { return s.countPenalties(a) - s.countPenalties(b) }
	return slices.SortedStableFunc(slices.Values(fragments), comparePenalties)
}

// ListFragments returns all fragment indexes, those of the data first.
func (s *Set) ListFragments() []int {
	fragments := make([]int, len(s.Locations))
	for fragment := range fragments {
		fragments[fragment] = fragment
	}
	return fragments
}

// ReadCell returns a whole cell that its host has verified, and that belongs to this encoding.
func (s *Set) ReadCell(ctx context.Context, stripe int64, fragment int) (*buffer.Buffer, error) {
	request := cellRequest{Stripe: stripe, Length: s.Layout.GetCellSize(stripe), Verify: true}
	cell, err := s.requestCell(ctx, fragment, &request, nil)
	if err == nil {
		err = s.Layout.CheckCell(stripe, fragment, cell.Data)
	}
	return cell, s.recordResult(ctx, fragment, err)
}

// ExtentReader returns the bytes of an extent from its own fragment. The loan may be nil.
type ExtentReader func(context.Context, erasure.Extent, Loan) (*buffer.Buffer, error)

// ReadUnverifiedExtent is the ExtentReader that leaves the verification to its caller.
func (s *Set) ReadUnverifiedExtent(ctx context.Context, extent erasure.Extent, loan Loan) (*buffer.Buffer, error) {
	request := cellRequest{
		Stripe: extent.Stripe,
		Offset: s.Layout.GetHeaderSize() + extent.Offset,
		Length: extent.Length,
	}
	part, err := s.requestCell(ctx, extent.Fragment, &request, loan)
	return part, s.recordResult(ctx, extent.Fragment, err)
}

// ReadVerifiedExtent is the ExtentReader that has the host verify the whole cell.
func (s *Set) ReadVerifiedExtent(ctx context.Context, extent erasure.Extent, _ Loan) (*buffer.Buffer, error) {
	cell, err := s.ReadCell(ctx, extent.Stripe, extent.Fragment)
	if err != nil {
		return nil, err
	}
	offset := s.Layout.GetHeaderSize() + extent.Offset
	return &buffer.Buffer{Data: cell.Data[offset : offset+extent.Length]}, nil
}

func (s *Set) recordResult(ctx context.Context, fragment int, err error) error {
	if err != nil && ctx.Err() == nil {
		s.hasFailed[fragment].Store(true)
	}
	return err
}

// Operation is an operation that must succeed on any RequiredCount of candidates.
type Operation[Result any] struct {
	RequiredCount int
	// Candidates holds fragment indexes in the order of preference.
	Candidates []int
	HedgeDelay time.Duration
	Attempt    func(ctx context.Context, fragment int) (Result, error)
	Discard    func(Result)
}

// RunOnFragments returns the results by fragment index, with zero values for the other fragments.
func (o Operation[Result]) RunOnFragments(ctx context.Context, s *Set) ([]Result, error) {
	type fragmentResult struct {
		fragment int
		value    Result
	}
	candidates := s.SortByHealth(o.Candidates)
	var nodes []core.NodeID
	for _, fragment := range candidates {
		nodes = append(nodes, s.Locations[fragment].Node)
	}
	// A node that has taken over a disk can hold several fragments, and gets one attempt for each.
	isClaimed := make([]atomic.Bool, len(s.Locations))
	claimFragment := func(node core.NodeID) int {
		return candidates[slices.IndexFunc(candidates, func(fragment int) bool {
			return s.Locations[fragment].Node == node && !isClaimed[fragment].Swap(true)
		})]
	}
	finished, err := hedge.Operation[fragmentResult]{
		RequiredCount: o.RequiredCount,
		SpareCount:    s.Layout.ParityCount,
		Delay:         o.HedgeDelay,
		SelectNode:    hedge.NewListSelector(nodes),
		Attempt: func(ctx context.Context, node core.NodeID) (fragmentResult, error) {
			fragment := claimFragment(node)
			value, err := o.Attempt(ctx, fragment)
			return fragmentResult{fragment, value}, err
		},
		Discard: func(late fragmentResult) { o.Discard(late.value) },
	}.RunAttempts(ctx, s.Peers)
	if err != nil {
		for _, result := range finished {
			o.Discard(result.value)
		}
		return nil, err
	}
	results := make([]Result, len(s.Locations))
	for _, result := range finished {
		results[result.fragment] = result.value
	}
	return results, nil
}
