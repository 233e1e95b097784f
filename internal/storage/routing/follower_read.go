package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// While a leader reports that its shard is hot, the routers send its reads to the followers (multiraft/follower_read.go).
// That takes a second round trip. What a follower does not answer goes to the leader.

const (
	// FollowerReadTimeout bounds the wait for a follower that answers pings. It exceeds the latency of an overloaded leader,
	// to which the read would otherwise return.
	FollowerReadTimeout = time.Second
	// followerAvoidancePeriod is how long a router sends a follower no reads after one has failed.
	followerAvoidancePeriod = 2 * time.Second
)

// FollowerReadMethod carries linearizable queries for any replica. Its Response has no Results after a failure.
var FollowerReadMethod = rpc.NewMethod[Request, Response]("shard.follower-read").RequireVersion(core.Version5)

// followerReads is the part of a route that belongs to this file.
type followerReads struct {
	// isHot is Response.IsHot of the last answer with results.
	isHot atomic.Bool

	mu       sync.Mutex
	failedAt map[core.NodeID]time.Time
}

func (f *followerReads) recordAnswer(received *Response) {
	if len(received.Results) > 0 {
		f.isHot.Store(received.IsHot)
	}
}

func (f *followerReads) recordFailure(node core.NodeID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failedAt == nil {
		f.failedAt = map[core.NodeID]time.Time{}
	}
	f.failedAt[node] = time.Now()
}

// IsHot reports whether the leader of key has last reported a hot shard.
func (m *Map) IsHot(kind shard.Kind, key shard.Key) bool {
	found := m.findRoute(kind, key)
	return found != nil && found.followerReads.isHot.Load()
}

// selectFollower prefers the router's own node, and then its site. It returns zero if no follower is usable.
func (r *Router) selectFollower(target *route) core.NodeID {
	reads, leader := &target.followerReads, target.getLeader()
	reads.mu.Lock()
	defer reads.mu.Unlock()
	usable := make([]core.NodeID, 0, 8)
	for _, member := range target.descriptor.Replicas {
		if !member.IsLearner && member.Node != leader && !r.endpoint.IsImpaired(member.Node) &&
			time.Since(reads.failedAt[member.Node]) > followerAvoidancePeriod {
			usable = append(usable, member.Node)
		}
	}
	switch {
	case len(usable) == 0:
		return 0
	case slices.Contains(usable, r.endpoint.Self()):
		return r.endpoint.Self()
	}
	usable = preferOwnSite(usable, r.endpoint)
	return usable[rand.IntN(len(usable))]
}

// readFromFollower returns the calls that the leader must answer.
func (r *Router) readFromFollower(ctx context.Context, target *route, calls []*Call) (remaining []*Call) {
	follower := r.selectFollower(target)
	if follower == 0 {
		return calls
	}
	sent := &Request{Kind: target.descriptor.Kind, Shard: target.descriptor.ID}
	sent.Operations = batching.Map(calls, func(call *Call) Operation { return call.Operation })
	callCtx, cancel := context.WithTimeout(ctx, FollowerReadTimeout)
	defer cancel()
	start := time.Now()
	watchdog := time.AfterFunc(r.endpoint.Silence().GetSuspicionDelay(), func() {
		if follower != r.endpoint.Self() && r.endpoint.Silence().CheckSilence(callCtx, follower) {
			cancel()
		}
	})
	received, err := FollowerReadMethod.Call(callCtx, r.endpoint, follower, sent)
	watchdog.Stop()
	if err != nil || len(received.Results) != len(calls) {
		if ctx.Err() == nil {
			coverage.Mark("follower read returned to the leader")
			target.followerReads.recordFailure(follower)
		}
		return calls
	}
	target.followerReads.recordAnswer(received)
	r.followRedirect(target, received)
	r.RecordEstimate(received, start)
	return recordResults(calls, received, start)
}
