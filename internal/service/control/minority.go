package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// maxCountedMembers bounds the sample of members that a node without a control leader calls.
const maxCountedMembers = 32

// CheckMajority returns an error if the node has reached neither a control leader nor most hosts for
// isolationTimeout. The other members may then be serving without it.
func (s *Service) CheckMajority() error {
	if since := s.minoritySince.Load(); since != nil && !s.HasLeader() && time.Since(*since) > isolationTimeout {
		return fmt.Errorf("%w: the node reaches no control leader and at most half of the hosts",
			core.ErrUnavailable)
	}
	return nil
}

func (s *Service) runMajorityChecks(ctx context.Context) {
	for core.Sleep(ctx, peerTimeout) {
		known, start := s.leader.Load(), time.Now()
		if known.node == 0 && !s.reachesMostHosts(ctx) {
			s.minoritySince.CompareAndSwap(nil, &start)
			continue
		}
		if s.minoritySince.Store(nil); known.node != 0 {
			select {
			case <-known.replaced:
			case <-ctx.Done():
			}
		}
	}
}

// reachesMostHosts ignores the dead members. IDs are random, so the first are a fair sample.
// Exactly half of the hosts suffice if they have the quorum of a namespace shard, and so can serve some paths.
func (s *Service) reachesMostHosts(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	members := slices.DeleteFunc(slices.Clone(s.listPresentMembers()), func(member core.Member) bool {
		return member.Liveness == core.Dead
	})
	members = members[:min(len(members), maxCountedMembers)]
	var reached sync.Map
	var calls sync.WaitGroup
	for _, member := range members {
		calls.Go(func() {
			if _, err := identifyMethod.Call(ctx, s.endpoint, member.ID, &codec.Empty{}); err == nil {
				reached.Store(member.ID, nil)
			}
		})
	}
	calls.Wait()
	isReached := func(id core.NodeID) bool {
		_, exists := reached.Load(id)
		return exists
	}
	hostCount := core.CountHosts(slices.Values(members), len(members), func(core.Member) bool { return true })
	reachedCount := core.CountHosts(slices.Values(members), len(members), func(member core.Member) bool {
		return isReached(member.ID)
	})
	if 2*reachedCount != hostCount {
		return 2*reachedCount > hostCount
	}
	return slices.ContainsFunc(s.mirror.shards.List(shard.Namespace), func(descriptor shard.Descriptor) bool {
		var silent []core.NodeID
		for _, replica := range descriptor.Replicas {
			if !isReached(replica.Node) {
				silent = append(silent, replica.Node)
			}
		}
		return descriptor.HasQuorumWithout(silent)
	})
}
