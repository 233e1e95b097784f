package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// SuccessorTimeout is how long a follower holds a request that suspects its leader.
	SuccessorTimeout = 25 * time.Millisecond
	// leaderProbeTimeout is how long a router waits for a follower before it asks another.
	leaderProbeTimeout = 150 * time.Millisecond
	// The parameters of computeBackoffDelay. The longest delay is about 0.5 s.
	backoffDivisor, backoffLatencyFactor = 2, 4
	// pingLatencyFactor bounds the wait for the ping of waitForBusyLeader, to at most 260 ms.
	pingLatencyFactor = 2
)

// leaderWatch asks the followers of one shard who leads, for all late attempts on its presumed leader.
type leaderWatch struct {
	// waiterCount is guarded by Router.mu.
	waiterCount int
	cancel      context.CancelFunc
	ended       chan struct{}
}

type watchedLeader struct {
	route *route
	node  core.NodeID
}

// waitForLeaderChange returns when another replica reports that leader was replaced, or after
// timeout. A slow leader thus gets no repeated request, and a paused one costs only its election.
func (r *Router) waitForLeaderChange(ctx context.Context, timeout time.Duration, leader watchedLeader) {
	watch := r.joinWatch(leader)
	defer r.leaveWatch(leader, watch)
	select {
	case <-time.After(timeout):
		leader.route.rotateLeader(leader.node)
	case <-watch.ended:
	case <-ctx.Done():
	}
}

func (r *Router) joinWatch(leader watchedLeader) *leaderWatch {
	r.mu.Lock()
	defer r.mu.Unlock()
	watch := r.watches[leader]
	if watch == nil {
		ctx, cancel := context.WithCancel(context.Background())
		watch = &leaderWatch{cancel: cancel, ended: make(chan struct{})}
		r.watches[leader] = watch
		go func() {
			r.pollFollowers(ctx, leader)
			r.mu.Lock()
			defer r.mu.Unlock()
			r.removeWatch(leader, watch)
			close(watch.ended)
		}()
	}
	watch.waiterCount++
	return watch
}

func (r *Router) leaveWatch(leader watchedLeader, watch *leaderWatch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if watch.waiterCount--; watch.waiterCount == 0 {
		watch.cancel()
		r.removeWatch(leader, watch)
	}
}

// removeWatch requires r.mu.
func (r *Router) removeWatch(leader watchedLeader, watch *leaderWatch) {
	if r.watches[leader] == watch {
		delete(r.watches, leader)
	}
}

// pollFollowers returns when a replica names a successor of leader, or when ctx ends. Each return repeats all
// waiting requests, so a mere change of the route's presumption must not cause one.
func (r *Router) pollFollowers(ctx context.Context, leader watchedLeader) {
	isLeader := func(member shard.Replica) bool { return member.Node == leader.node }
	followers := slices.DeleteFunc(slices.Clone(leader.route.descriptor.Replicas), isLeader)
	watchStart := time.Now()
	r.waitForBusyLeader(ctx, leader.node)
	for ctx.Err() == nil {
		start := time.Now()
		if len(followers) > 0 && r.probeFollower(ctx, leader, followers[rand.IntN(len(followers))].Node) {
			return
		}
		core.Sleep(ctx, max(SuccessorTimeout, r.computeBackoffDelay(start.Sub(watchStart)))-time.Since(start))
	}
}

// waitForBusyLeader postpones the first poll while the node's other calls are slow, and more so if leader answers a ping.
// That costs two frames, which all its shards share, whereas a poll costs up to 17 with the followers' signals and pings.
func (r *Router) waitForBusyLeader(ctx context.Context, leader core.NodeID) {
	silence := r.endpoint.Silence()
	excessDelay := silence.GetExcessDelay()
	if excessDelay == 0 || silence.IsSilent(leader) {
		return
	}
	if leader != r.endpoint.Self() && !silence.HasRecentFrame(leader) {
		pingCtx, cancel := context.WithTimeout(ctx, pingLatencyFactor*excessDelay)
		defer cancel()
		if silence.CheckSilence(pingCtx, leader) || pingCtx.Err() != nil {
			return
		}
	}
	core.Sleep(ctx, backoffLatencyFactor*excessDelay)
}

// computeBackoffDelay returns the pause before a router that has waited for a leader asks again. It is zero while the
// node's other calls are fast. Each repetition causes signals and pings, which would keep a saturated cluster saturated.
func (r *Router) computeBackoffDelay(waited time.Duration) time.Duration {
	return min(waited/backoffDivisor, backoffLatencyFactor*r.endpoint.Silence().GetExcessDelay())
}

// probeFollower reports whether follower names a successor of leader, which the route then presumes. It ignores an
// answer from an earlier term: an overloaded replica can name itself long after it was deposed.
func (r *Router) probeFollower(ctx context.Context, leader watchedLeader, follower core.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout+r.endpoint.Silence().GetSiteRoundTrip())
	defer cancel()
	descriptor := &leader.route.descriptor
	probe := &Request{Kind: descriptor.Kind, Shard: descriptor.ID, Suspect: leader.node}
	received, err := ExecuteMethod.Call(ctx, r.endpoint, follower, probe)
	if err != nil || received.Leader == 0 || !leader.route.recordLeaderTerm(received.LeaderTerm) {
		return false
	}
	r.followRedirect(leader.route, received)
	return received.Leader != leader.node
}
