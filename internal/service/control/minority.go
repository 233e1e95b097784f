package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// maxCountedMembers bounds the sample of members that a node without a control leader calls.
const maxCountedMembers = 32

// CheckMajority returns an error if the node has reached neither a control leader nor half of the members for
// isolationTimeout. The other members may then be serving without it.
func (s *Service) CheckMajority() error {
	if since := s.minoritySince.Load(); since != nil && !s.HasLeader() && time.Since(*since) > isolationTimeout {
		return fmt.Errorf("%w: the node reaches no control leader and fewer than half of the members",
			core.ErrUnavailable)
	}
	return nil
}

func (s *Service) runMajorityChecks(ctx context.Context) {
	for core.Sleep(ctx, peerTimeout) {
		known, start := s.leader.Load(), time.Now()
		if known.node == 0 && !s.reachesHalfOfMembers(ctx) {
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

// reachesHalfOfMembers ignores the dead members. IDs are random, so the first are a fair sample.
func (s *Service) reachesHalfOfMembers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	members := slices.DeleteFunc(slices.Clone(s.listPresentMembers()), func(member core.Member) bool {
		return member.Liveness == core.Dead
	})
	members = members[:min(len(members), maxCountedMembers)]
	var reachedCount atomic.Int64
	var calls sync.WaitGroup
	for _, member := range members {
		calls.Go(func() {
			if _, err := identifyMethod.Call(ctx, s.endpoint, member.ID, &codec.Empty{}); err == nil {
				reachedCount.Add(1)
			}
		})
	}
	calls.Wait()
	return 2*int(reachedCount.Load()) >= len(members)
}
