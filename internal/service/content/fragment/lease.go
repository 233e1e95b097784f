package fragment

import (
	"context"
	"slices"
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

// PinFragments keeps count fragments readable, even if they are deleted, until the pin is released.
func (s *Set) PinFragments(ctx context.Context, count int) (blobrpc.Pin, error) {
	leaseCtx, cancel := context.WithCancel(s.Group.Context())
	responses, err := Operation[*blobrpc.PinResponse]{
		RequiredCount: count,
		Candidates:    s.ListFragments(),
		HedgeDelay:    s.getLeaseHedgeDelay(),
		Attempt: func(ctx context.Context, fragment int) (*blobrpc.PinResponse, error) {
			node, request := s.Locations[fragment].Node, &lease{Key: s.GetKey(fragment), ID: core.NewShortID[uint64]()}
			response, err := leaseMethod.Call(ctx, s.Endpoint, node, request)
			if err == nil {
				go s.holdLease(leaseCtx, node, request)
			}
			return response, s.recordResult(ctx, fragment, err)
		},
		Discard: func(*blobrpc.PinResponse) {},
	}.RunOnFragments(ctx, s)
	if err != nil {
		cancel()
		return blobrpc.Pin{}, err
	}
	isOnDisk := func(response *blobrpc.PinResponse) bool { return response != nil && response.IsOnDisk }
	return blobrpc.Pin{Release: cancel, IsOnDisk: slices.ContainsFunc(responses, isOnDisk)}, nil
}

// LeaseBlobs leases all blobs of content in the background, until the caller calls release. A long read then survives
// a delete even if a blob that it has pinned is corrupt, or its host fails.
func (c *Client) LeaseBlobs(content core.Content) (release func()) {
	ctx, cancel := context.WithCancel(c.Group.Context())
	timer := time.AfterFunc(spareLeaseDelay, func() {
		for _, location := range content.ListLocations() {
			key := blob.Key{Fingerprint: content.Fingerprint, ID: location.Blob}
			request := &lease{Key: key, ID: core.NewShortID[uint64]()}
			go func() {
				callLeaseMethod(c.Host, leaseMethod, location.Node, request)
				c.holdLease(ctx, location.Node, request)
			}()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// holdLease renews a lease until ctx ends, and then releases it. After a failed call, the lease at worst expires.
func (c *Client) holdLease(ctx context.Context, node core.NodeID, request *lease) {
	for core.Sleep(ctx, leaseRenewalInterval) {
		callLeaseMethod(c.Host, leaseMethod, node, request)
	}
	callLeaseMethod(c.Host, releaseMethod, node, request)
}

func callLeaseMethod[Response any](
	h *blobrpc.Host, method rpc.Method[lease, Response], node core.NodeID, request *lease,
) {
	ctx, cancel := context.WithTimeout(h.Group.Context(), blobrpc.KeepaliveInterval)
	defer cancel()
	_, _ = method.Call(ctx, h.Endpoint, node, request)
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
	return new(blobrpc.DescribePin(reader)), nil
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
