package multiraft

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// An idle shard is quiet if a heartbeat has nothing to convey: each follower has answered the last one and has applied
// the whole log, and no member's node has restarted since. A node that leads more than maxIdlePeriod idle shards passes
// only every divisor-th idle tick of a quiet one to Raft, so its heartbeats do not grow with their number. Each heartbeat
// announces the divisor, by which the followers lengthen their election timeout.

// maxQuietDivisor gives 20 minutes between heartbeats, which is less than the lifetime of an unused connection.
const maxQuietDivisor = 40

// quietState is what a replica knows from the last heartbeat that it has sent or received.
type quietState struct {
	// divisor is message.QuietDivisor. Any goroutine may read it.
	divisor      atomic.Uint64
	vectorDigest uint64
	// idleTickCount counts the ticks that skipQuietTick has seen.
	idleTickCount uint64
}

// setQuietDivisor takes the number of idle shards that the node leads.
func (s *Store) setQuietDivisor(leaderCount int) {
	if s.endpoint.Versions().IsActive(core.Version5) { // A follower of version 4 would campaign.
		s.quietDivisor.Store(uint64(min((leaderCount+maxIdlePeriod-1)/maxIdlePeriod, maxQuietDivisor)))
	}
}

func (r *replica) getQuietDivisor() uint64 { return max(r.quiet.divisor.Load(), 1) }

func (r *replica) computeVectorDigest() uint64 {
	return computeVectorDigest(&r.state.Descriptor, r.store.endpoint.Incarnations().GetTable())
}

// announceQuietDivisor completes a heartbeat.
func (r *replica) announceQuietDivisor(heartbeat *message) {
	heartbeat.QuietDivisor, r.quiet.vectorDigest = r.store.quietDivisor.Load(), heartbeat.VectorDigest
	r.quiet.divisor.Store(heartbeat.QuietDivisor)
	r.getPeer(heartbeat.To).appliedIndex = 0
}

// trackQuietState follows the admission of received.
func (r *replica) trackQuietState(received *message) {
	if received.getType() == raftpb.MsgHeartbeat {
		r.quiet.divisor.Store(min(received.QuietDivisor, maxQuietDivisor))
		r.quiet.vectorDigest = r.computeVectorDigest()
	} else if received.getType() == raftpb.MsgHeartbeatResp {
		r.getPeer(received.From).appliedIndex = received.Index
	}
}

// skipQuietTick reports whether Raft does not get the current tick. The shard's ID spreads the heartbeats over the ticks.
func (r *replica) skipQuietTick() bool {
	if !r.isIdle.Load() || !r.store.canSkipIdleRounds(r.view.Load()) {
		return false
	}
	r.quiet.idleTickCount++
	if (r.quiet.idleTickCount+uint64(r.id))%r.getQuietDivisor() == 0 || r.quiet.vectorDigest != r.computeVectorDigest() {
		return false
	}
	return r.leadership == nil || !r.awaitsFollowers.Load() &&
		!slices.ContainsFunc(r.state.Descriptor.Replicas, func(member shard.Replica) bool {
			return member.ID != r.state.Self && r.getPeer(member.ID).appliedIndex != r.last.Index
		})
}
