package routing

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A leader returns the first command of each router in its term, which lacks its time (abandoned.go). In a large cluster
// that is a good part of all commands. A caller with other work to do first can have the time fetched meanwhile, for the
// same number of calls. See journal/leader-time-prefetch.md.

// maxPrefetchAttempts allows for one redirect.
const maxPrefetchAttempts = 2

// PrefetchLeaderTime prepares a command with a Caller for key. It does not block, and ctx bounds the work that it starts.
func (r *Router) PrefetchLeaderTime(ctx context.Context, kind shard.Kind, key shard.Key) {
	target := r.shards.findRoute(kind, r.shards.LocateKey(kind, key))
	if target == nil || target.leaderTime.Load() != nil || target.getLeader() == r.endpoint.Self() ||
		!r.endpoint.Versions().IsActive(core.Version5) {
		return
	}
	ended := make(chan struct{})
	if !target.prefetchEnded.CompareAndSwap(nil, &ended) {
		return
	}
	go func() {
		defer close(ended)
		defer target.prefetchEnded.Store(nil)
		// Commands wait for this, and only they can have a failed leader replaced.
		ctx, cancel := context.WithTimeout(ctx, r.endpoint.Silence().GetSuspicionDelay())
		defer cancel()
		r.fetchLeaderTime(ctx, target)
	}()
}

func (r *Router) fetchLeaderTime(ctx context.Context, target *route) {
	sent := &Request{Kind: target.descriptor.Kind, Shard: target.descriptor.ID, CallerTime: &WriteTime{}}
	for range maxPrefetchAttempts {
		leader, start := target.getLeader(), time.Now()
		received, err := ExecuteMethod.Call(ctx, r.endpoint, leader, sent)
		if err != nil || received.Leader == 0 || !target.recordLeaderTerm(received.LeaderTerm) {
			return
		}
		r.followRedirect(target, received)
		r.RecordEstimate(received, start)
		if received.LeaderTime != nil {
			target.leaderTime.CompareAndSwap(nil, received.LeaderTime)
			return
		}
	}
}

// waitForPrefetch ends sooner than a command would be returned, because the prefetch has started earlier.
func (r *route) waitForPrefetch(ctx context.Context) {
	if ended := r.prefetchEnded.Load(); ended != nil {
		select {
		case <-*ended:
		case <-ctx.Done():
		}
	}
}

// presumeLeader discards the time of the previous leader.
func (r *route) presumeLeader(leader core.NodeID) {
	if r.getLeader() != leader {
		r.leader.Store(uint64(leader))
		r.leaderTime.Store(nil)
	}
}
