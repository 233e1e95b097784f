package content

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// A lease pins a fragment for idleTimeout, or until it is released. Unlike the pin of a replica it occupies
// no connection, of which a read would need one for each fragment.
var (
	leaseMethod   = rpc.NewMethod[lease, pinResponse]("content.Lease")
	releaseMethod = rpc.NewMethod[lease, codec.Empty]("content.Release")
)

const leaseRenewalInterval = idleTimeout / 3

// pinFragments keeps count fragments readable, even if they are deleted, until the pin is released.
func (s *fragmentSet) pinFragments(ctx context.Context, count int) (contentPin, error) {
	leaseCtx, cancel := context.WithCancel(s.group.Context())
	responses, err := fragmentOperation[*pinResponse]{
		requiredCount: count,
		candidates:    s.listFragments(),
		hedgeDelay:    s.getLeaseHedgeDelay(),
		attempt: func(ctx context.Context, fragment int) (*pinResponse, error) {
			node, request := s.locations[fragment].Node, &lease{Key: s.getKey(fragment), ID: core.NewShortID[uint64]()}
			response, err := leaseMethod.Call(ctx, s.endpoint, node, request)
			if err == nil {
				go s.holdLease(leaseCtx, node, request)
			}
			return response, s.recordResult(ctx, fragment, err)
		},
		discard: func(*pinResponse) {},
	}.runOnFragments(ctx, s)
	if err != nil {
		cancel()
		return contentPin{}, err
	}
	isOnDisk := func(response *pinResponse) bool { return response != nil && response.IsOnDisk }
	return contentPin{release: cancel, isOnDisk: slices.ContainsFunc(responses, isOnDisk)}, nil
}

// holdLease renews a lease until ctx ends, and then releases it. After a failed call, the lease at worst expires.
func (h *host) holdLease(ctx context.Context, node core.NodeID, request *lease) {
	for core.Sleep(ctx, leaseRenewalInterval) {
		callLeaseMethod(h, leaseMethod, node, request)
	}
	callLeaseMethod(h, releaseMethod, node, request)
}

func callLeaseMethod[Response any](h *host, method rpc.Method[lease, Response], node core.NodeID, request *lease) {
	ctx, cancel := context.WithTimeout(h.group.Context(), keepaliveInterval)
	defer cancel()
	_, _ = method.Call(ctx, h.endpoint, node, request)
}

// serveLease starts or renews a lease.
func (s *peerServer) serveLease(_ context.Context, request *lease) (*pinResponse, error) {
	reader, err := s.store.OpenReader(request.Key)
	if err != nil {
		return nil, err
	}
	if !s.group.Enter() {
		reader.Close()
		return nil, core.ErrStopped
	}
	ctx, cancel := context.WithTimeout(s.group.Context(), idleTimeout)
	if previous, isRenewal := s.leases.Swap(*request, &cancel); isRenewal {
		(*previous.(*context.CancelFunc))()
	}
	context.AfterFunc(ctx, func() {
		defer s.group.Leave()
		s.leases.CompareAndDelete(*request, &cancel)
		reader.Close()
	})
	return new(describePin(reader)), nil
}

func (s *peerServer) serveRelease(_ context.Context, request *lease) (*codec.Empty, error) {
	if cancel, exists := s.leases.Load(*request); exists {
		(*cancel.(*context.CancelFunc))()
	}
	return &codec.Empty{}, nil
}
