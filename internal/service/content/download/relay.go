package download

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

const (
	// maxRelayRequests bounds a relay's requests in progress, and so its connections.
	maxRelayRequests = 8
	// The deeper a relay is, the longer it waits for a block. A stall reaches all descendants at once, and this lets the
	// highest of them bypass it for the others.
	parentTimeoutPerLevel = 500 * time.Millisecond
	maxParentTimeout      = 5 * time.Second
	// maxRelayDelay also covers the wait for a free request. It leaves half of ReadTimeout to the blobs.
	maxRelayDelay = ReadTimeout / 2
	// A parent that has failed or timed out is not asked for parentPenalty.
	parentPenalty = 10 * time.Second
)

var (
	errNotRelayed     = errors.New("the relay does not have the block")
	errParentReplaced = errors.New("the relay has another parent")
)

// relay is this node's membership of one tree. It gets each block once, from its parent, for the node's reads and for its
// children. Every node verifies what it receives, so a faulty relay costs only time.
type relay struct {
	downloader *Downloader
	tree       blockKey
	// origin is that of the latest local read. It reads the blobs for children.
	origin atomic.Pointer[fetcher]
	// joined is closed once position and spill are set.
	joined   chan struct{}
	position treePosition
	spill    *spill
	// requestSlots has an element for each request to a parent, and hedgeSlot for the only one to a spare parent.
	requestSlots, hedgeSlot chan struct{}

	// These are guarded by relayTable.mu.
	userCount  int
	releasedAt time.Time

	mu sync.Mutex
	// parentIndex selects the current one of position.Parents. hedgeCount rotates the others.
	parentIndex, hedgeCount int
	failedAt                map[core.NodeID]time.Time
	wasFetched              map[int64]bool
}

func newRelay(d *Downloader, tree blockKey) *relay {
	return &relay{
		downloader: d, tree: tree, joined: make(chan struct{}),
		requestSlots: make(chan struct{}, maxRelayRequests), hedgeSlot: make(chan struct{}, 1),
		failedAt: map[core.NodeID]time.Time{}, wasFetched: map[int64]bool{},
	}
}

// waitForPosition reports whether the tracker has admitted the node to the tree.
func (r *relay) waitForPosition(ctx context.Context) bool {
	select {
	case <-r.joined:
		return r.position.Rank != 0
	case <-ctx.Done():
		return false
	}
}

// getBlockForChild returns nil if the child should get the block elsewhere.
func (r *relay) getBlockForChild(request *relayRequest) (*verifiedBlock, error) {
	d, origin := r.downloader, r.origin.Load()
	if request.Index < 0 || request.Index >= origin.layout.CountBlocks() {
		return nil, fmt.Errorf("%w: content %s has no block %d", core.ErrInvalid, r.tree.Fingerprint, request.Index)
	}
	r.mu.Lock()
	wasFetched := r.wasFetched[request.Index]
	r.mu.Unlock()
	// Waits lead only to lower ranks, and so form no cycle. A second fetch would be repeated by every ancestor.
	if request.Rank <= r.position.Rank || wasFetched {
		return d.findStoredBlock(origin.layout, request.Index), nil
	}
	// The block is also for the other users of the relay, so its fetch outlives the child's request.
	return r.fetchBlock(d.Group.Context(), request.Index, origin)
}

// fetchBlock gets a block from the cache, from a parent, or else from origin.
func (r *relay) fetchBlock(ctx context.Context, index int64, origin *fetcher) (*verifiedBlock, error) {
	block, err := r.downloader.fetchThroughCache(ctx, origin.layout, index, true,
		func(ctx context.Context, index int64) (*verifiedBlock, error) {
			ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
			defer cancel()
			r.spill.waitForWrites(ctx)
			if block := r.fetchFromParents(ctx, index); block != nil {
				return block, nil
			}
			return origin.fetchBlock(ctx, index)
		})
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.wasFetched[index] = true
	}
	return block, err
}

// fetchFromParents returns nil if the block must come from the blobs.
func (r *relay) fetchFromParents(ctx context.Context, index int64) *verifiedBlock {
	ctx, cancel := context.WithTimeout(ctx, maxRelayDelay)
	defer cancel()
	select {
	case r.requestSlots <- struct{}{}:
		defer func() { <-r.requestSlots }()
	case <-ctx.Done():
		return nil
	}
	timeout := min(time.Duration(r.position.Depth)*parentTimeoutPerLevel, maxParentTimeout)
	timedCtx, cancelTimeout := context.WithTimeout(ctx, timeout)
	defer cancelTimeout()
	for parent := r.selectParent(); parent != 0 && timedCtx.Err() == nil; parent = r.selectParent() {
		switch block, err := r.fetchFromParent(timedCtx, parent, index); {
		case err == nil:
			return block
		case errors.Is(err, errNotRelayed) || ctx.Err() != nil:
			return nil
		case !errors.Is(err, errParentReplaced):
			r.mu.Lock()
			r.failedAt[parent] = time.Now()
			r.mu.Unlock()
		}
	}
	return nil
}

// selectParent returns the current parent, or the next one if that has failed. It returns zero if all have.
func (r *relay) selectParent() core.NodeID {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range r.position.Parents {
		if parent := r.position.Parents[r.parentIndex]; r.isUsable(parent) {
			return parent
		}
		coverage.Mark("relay skipped a failed parent")
		r.parentIndex = (r.parentIndex + 1) % len(r.position.Parents)
	}
	return 0
}

// isUsable requires mu.
func (r *relay) isUsable(parent core.NodeID) bool {
	return time.Since(r.failedAt[parent]) >= parentPenalty && !r.downloader.isUnreachable(parent)
}

// fetchFromParent waits for parent, which may itself be waiting. While that is late, it asks the spare parents whether
// they have the block already. The relay moves below one that sends it first.
func (r *relay) fetchFromParent(ctx context.Context, parent core.NodeID, index int64) (*verifiedBlock, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan hedge.Outcome[*verifiedBlock], 2) // An unread block is left to the garbage collector.
	go func() {
		block, err := r.requestBlock(ctx, parent, &relayRequest{Tree: r.tree, Index: index, Rank: r.position.Rank})
		outcomes <- hedge.Outcome[*verifiedBlock]{Result: block, Err: err}
	}()
	ticker := time.NewTicker(hedge.MaxDelay)
	defer ticker.Stop()
	for {
		select {
		case outcome := <-outcomes:
			return outcome.Result, outcome.Err
		case <-ticker.C:
		}
		if r.selectParent() != parent {
			return nil, errParentReplaced
		}
		r.downloader.Endpoint.Silence().StartCheck(parent)
		select {
		case r.hedgeSlot <- struct{}{}:
			go r.runHedge(ctx, index, outcomes)
		default:
		}
	}
}

// runHedge asks the next spare parent for a block, and frees hedgeSlot.
func (r *relay) runHedge(ctx context.Context, index int64, outcomes chan<- hedge.Outcome[*verifiedBlock]) {
	defer func() { <-r.hedgeSlot }()
	spareIndex, exists := r.selectSpareParent()
	if !exists {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, hedge.StallDelay)
	defer cancel()
	block, err := r.requestBlock(ctx, r.position.Parents[spareIndex], &relayRequest{Tree: r.tree, Index: index})
	if err != nil || ctx.Err() != nil {
		return
	}
	r.mu.Lock()
	r.parentIndex = spareIndex
	r.mu.Unlock()
	select {
	case outcomes <- hedge.Outcome[*verifiedBlock]{Result: block}:
	default:
	}
}

func (r *relay) selectSpareParent() (index int, exists bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range r.position.Parents {
		r.hedgeCount++
		if index = r.hedgeCount % len(r.position.Parents); index != r.parentIndex && r.isUsable(r.position.Parents[index]) {
			return index, true
		}
	}
	return 0, false
}

func (r *relay) requestBlock(ctx context.Context, node core.NodeID, request *relayRequest) (*verifiedBlock, error) {
	d, layout := r.downloader, r.origin.Load().layout
	var encoded *buffer.Buffer
	err := d.relays.streams.SendRequest(ctx, node, request, func(stream *rpc.Stream) (err error) {
		encoded, err = buffer.Receive(stream, layout.GetDataSize(request.Index))
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(encoded.Data) == 0 {
		encoded.Release()
		return nil, errNotRelayed
	}
	return d.decodeBlock(layout, request.Index, encoded)
}
