package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// Before a node creates a cluster, it reserves itself and the nodes at its join addresses. All do so in the order of
// the node IDs, so exactly one of several concurrent calls of Init gets all its reservations.

const (
	// reserveTimeout bounds all reservations of one Init. reservationLifetime leaves it time to create the cluster.
	reserveTimeout      = 10 * time.Second
	reservationLifetime = time.Minute
)

var reserveInitMethod = rpc.NewMethod[initReservation, codec.Empty]("node.reserve-init")

// initGuard holds the reservation that the node has granted.
type initGuard struct {
	mu        sync.Mutex
	holder    initReservation
	expiresAt time.Time
}

// reserveInit fails with core.ErrPrecondition if a reachable join address has a cluster, or is about to get one.
func (n *Node) reserveInit(ctx context.Context) error {
	addresses, err := n.identifyJoinAddresses(ctx)
	if err != nil {
		return err
	}
	sendRequest := func(ctx context.Context, id core.NodeID, isRelease bool) (err error) {
		request := &initReservation{Node: n.ID(), Address: n.config.Address, IsRelease: isRelease}
		if id == n.ID() {
			_, err = n.serveReserveInit(ctx, request)
		} else {
			_, err = reserveInitMethod.CallAddress(ctx, n.Endpoint, addresses[id], request)
		}
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, reserveTimeout)
	defer cancel()
	ids := slices.Sorted(maps.Keys(addresses))
	for index, id := range ids {
		if err := sendRequest(ctx, id, false); err != nil {
			for _, reserved := range ids[:index] {
				_ = sendRequest(ctx, reserved, true) // Otherwise the reservation expires.
			}
			return fmt.Errorf("%w: no cluster was created: the node at %s: %s",
				core.ErrPrecondition, addresses[id], err.Error())
		}
	}
	return nil
}

// identifyJoinAddresses returns the addresses of this node and of the nodes that answer at a join address.
func (n *Node) identifyJoinAddresses(ctx context.Context) (addresses map[core.NodeID]string, refusal error) {
	addresses = map[core.NodeID]string{n.ID(): n.config.Address}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, address := range n.config.JoinAddresses {
		calls.Go(func() {
			peer, err := n.Control.Identify(ctx, address)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if addresses[peer.Node] = address; peer.Cluster != 0 {
				refusal = fmt.Errorf("%w: the join address %s already belongs to cluster %s",
					core.ErrPrecondition, address, peer.Cluster)
			}
		})
	}
	calls.Wait()
	return addresses, refusal
}

func (n *Node) serveReserveInit(_ context.Context, request *initReservation) (*codec.Empty, error) {
	guard := &n.initGuard
	guard.mu.Lock()
	defer guard.mu.Unlock()
	switch {
	case n.Endpoint.Cluster() != 0:
		return nil, fmt.Errorf("%w: it already belongs to cluster %s", core.ErrPrecondition, n.Endpoint.Cluster())
	case guard.holder.Node != request.Node && time.Now().Before(guard.expiresAt):
		return nil, fmt.Errorf("%w: another init has started at %s", core.ErrPrecondition, guard.holder.Address)
	case request.IsRelease:
		guard.expiresAt = time.Time{}
	default:
		guard.holder, guard.expiresAt = *request, time.Now().Add(reservationLifetime)
	}
	return &codec.Empty{}, nil
}
