package fragment

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// A lease pins a fragment for blobrpc.IdleTimeout, or until it is released. Unlike the pin of a replica it occupies
// no connection, of which a read would need one for each fragment.
var (
	leaseMethod   = rpc.NewMethod[lease, blobrpc.PinResponse]("content.Lease")
	releaseMethod = rpc.NewMethod[lease, codec.Empty]("content.Release")
)

const (
	leaseRenewalInterval = blobrpc.IdleTimeout / 3
	// spareLeaseDelay saves short reads the calls of LeaseBlobs. A deletion takes at least an epoch to reach a blob.
	spareLeaseDelay = 250 * time.Millisecond
)

// heldLeases are the leases that this node holds. Its concurrent reads of a blob share one.
type heldLeases struct {
	mu     sync.Mutex
	leases map[blobAddress]*heldLease
}

type blobAddress struct {
	node core.NodeID
	key  blob.Key
}

type heldLease struct {
	request lease
	// grant is the host's latest response, and is nil after a failure.
	grant     atomic.Pointer[blobrpc.PinResponse]
	userCount int // guarded by heldLeases.mu
	cancel    context.CancelFunc
}

// acquireLease has a lease of the blob renewed until leaseCtx ends, also if the result is an error. It calls node only
// if that has not granted one to another read.
func (c *Client) acquireLease(
	ctx, leaseCtx context.Context, node core.NodeID, key blob.Key,
) (*blobrpc.PinResponse, error) {
	address := blobAddress{node, key}
	c.held.mu.Lock()
	held := c.held.leases[address]
	if held == nil {
		holdCtx, cancel := context.WithCancel(c.Group.Context())
		held = &heldLease{request: lease{Key: key, ID: core.NewShortID[uint64]()}, cancel: cancel}
		c.held.leases[address] = held
		go c.holdLease(holdCtx, node, held)
	}
	held.userCount++
	c.held.mu.Unlock()
	// The registration follows the call, so that the release cannot overtake the lease.
	defer func() { context.AfterFunc(leaseCtx, func() { c.held.releaseLease(address) }) }()
	if grant := held.grant.Load(); grant != nil {
		return &blobrpc.PinResponse{IsOnDisk: grant.IsOnDisk, IsPopular: true}, nil
	}
	grant, err := leaseMethod.Call(ctx, c.Endpoint, node, &held.request)
	if err == nil {
		held.grant.Store(grant)
	}
	return grant, err
}

func (h *heldLeases) releaseLease(address blobAddress) {
	h.mu.Lock()
	defer h.mu.Unlock()
	held := h.leases[address]
	if held.userCount--; held.userCount == 0 {
		held.cancel()
		delete(h.leases, address)
	}
}

// PinFragments keeps count fragments readable, even if they are deleted, until the pin is released.
func (s *Set) PinFragments(ctx context.Context, count int) (blobrpc.Pin, error) {
	leaseCtx, cancel := context.WithCancel(s.Group.Context())
	responses, err := Operation[*blobrpc.PinResponse]{
		RequiredCount: count,
		Candidates:    s.ListFragments(),
		HedgeDelay:    s.getLeaseHedgeDelay(),
		Attempt: func(ctx context.Context, fragment int) (*blobrpc.PinResponse, error) {
			response, err := s.acquireLease(ctx, leaseCtx, s.Locations[fragment].Node, s.GetKey(fragment))
			return response, s.recordResult(ctx, fragment, err)
		},
		Discard: func(*blobrpc.PinResponse) {},
	}.RunOnFragments(ctx, s)
	if err != nil {
		cancel()
		return blobrpc.Pin{}, err
	}
	pinned := blobrpc.Pin{Release: cancel}
	for _, response := range responses {
		if response != nil {
			pinned.IsOnDisk, pinned.IsPopular = pinned.IsOnDisk || response.IsOnDisk, pinned.IsPopular || response.IsPopular
		}
	}
	return pinned, nil
}

// LeaseBlobs leases all blobs of content in the background, until the caller calls release. A long read then survives
// a delete even if a blob that it has pinned is corrupt, or its host fails.
func (c *Client) LeaseBlobs(content core.Content) (release func()) {
	leaseCtx, cancel := context.WithCancel(c.Group.Context())
	timer := time.AfterFunc(spareLeaseDelay, func() {
		for _, location := range content.ListLocations() {
			if location.IsPlaceholder() {
				continue
			}
			go func() {
				ctx, cancel := context.WithTimeout(c.Group.Context(), blobrpc.KeepaliveInterval)
				defer cancel()
				_, _ = c.acquireLease(ctx, leaseCtx, location.Node, blob.Key{Fingerprint: content.Fingerprint, ID: location.Blob})
			}()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// holdLease renews a lease until ctx ends, and then releases it. After a failed call, the lease at worst expires.
func (c *Client) holdLease(ctx context.Context, node core.NodeID, held *heldLease) {
	for core.Sleep(ctx, leaseRenewalInterval) {
		held.grant.Store(callLeaseMethod(c.Host, leaseMethod, node, &held.request))
	}
	callLeaseMethod(c.Host, releaseMethod, node, &held.request)
}

// callLeaseMethod returns nil after a failure.
func callLeaseMethod[Response any](
	h *blobrpc.Host, method rpc.Method[lease, Response], node core.NodeID, request *lease,
) *Response {
	ctx, cancel := context.WithTimeout(h.Group.Context(), blobrpc.KeepaliveInterval)
	defer cancel()
	response, err := method.Call(ctx, h.Endpoint, node, request)
	if err != nil {
		return nil
	}
	return response
}

// honorEarlierLeases keeps deleted blobs for the term of a lease. The previous process may have granted some, whose
// holders learn nothing of the restart and renew them only at their interval.
func (c *Client) honorEarlierLeases() {
	if c.Store.GetUsage().BlobCount == 0 {
		return
	}
	c.Store.StartGracePeriod()
	c.Group.Go(func() {
		defer c.Store.EndGracePeriod()
		core.Sleep(c.Group.Context(), blobrpc.IdleTimeout)
	})
}

// serveLease starts or renews a lease.
func (c *Client) serveLease(_ context.Context, request *lease) (*blobrpc.PinResponse, error) {
	reader, err := c.Store.OpenReader(request.Key)
	if err != nil {
		return nil, err
	}
	if !c.Group.Enter() {
		reader.Close()
		return nil, core.ErrStopped
	}
	ctx, cancel := context.WithTimeout(c.Group.Context(), blobrpc.IdleTimeout)
	if previous, isRenewal := c.leases.Swap(*request, &cancel); isRenewal {
		(*previous.(*context.CancelFunc))()
	}
	context.AfterFunc(ctx, func() {
		defer c.Group.Leave()
		c.leases.CompareAndDelete(*request, &cancel)
		reader.Close()
	})
	return new(c.RecordPin(reader)), nil
}

func (c *Client) serveRelease(_ context.Context, request *lease) (*codec.Empty, error) {
	if cancel, exists := c.leases.Load(*request); exists {
		(*cancel.(*context.CancelFunc))()
	}
	return &codec.Empty{}, nil
}

// getLeaseHedgeDelay allows for the seeks that open a fragment on a disk.
func (c *Client) getLeaseHedgeDelay() time.Duration {
	if c.Store.HasDisks() {
		return hedge.MaxDelay
	}
	return hedge.MinDelay
}
