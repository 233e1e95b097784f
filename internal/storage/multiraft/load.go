package multiraft

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/platform/load"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	loadSampleCount    = 128
	loadSampleInterval = 8
)

// Load describes the operations that a replica has served as the leader.
type Load struct {
	// OperationCount only grows.
	OperationCount int64
	// RecentKeys is a sorted sample of the keys of about the last thousand operations.
	RecentKeys []shard.Key
	// Recent has the rates, the latencies and the queueing delay of the last 10 to 20 s.
	Recent load.Shard
}

type loadSampler struct {
	operationCount          atomic.Int64
	reads, writes, queueing load.LatencyMeter

	mu          sync.Mutex
	samples     [loadSampleCount]shard.Key
	sampleCount int
}

// recordRequest counts a request of count operations, of which a random one has key.
func (s *loadSampler) recordRequest(key shard.Key, count int) {
	if s.operationCount.Add(int64(count))%loadSampleInterval >= int64(count) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.samples[s.sampleCount%loadSampleCount] = key
	s.sampleCount++
}

// GetLoad returns the shard's load, from which a balancer chooses when and where to split.
func (l *Leader) GetLoad() Load {
	s := &l.replica.load
	s.mu.Lock()
	defer s.mu.Unlock()
	samples := s.samples[:min(s.sampleCount, loadSampleCount)]
	return Load{
		OperationCount: s.operationCount.Load(), RecentKeys: slices.Sorted(slices.Values(samples)),
		Recent: l.replica.describeLoad(),
	}
}

func (r *replica) recordQueueing(submitted *submission) {
	if !submitted.arrivedAt.IsZero() {
		r.load.queueing.RecordSince(submitted.arrivedAt, max(len(submitted.operations), 1))
	}
}

func (r *replica) describeLoad() load.Shard {
	s := &r.load
	return load.Shard{
		ID: uint64(r.id), Reads: s.reads.GetLatency(), Writes: s.writes.GetLatency(), Queueing: s.queueing.GetLatency(),
	}
}

// ListLoads describes the shards that this node leads, except idle ones.
func (s *Store) ListLoads() (loads []load.Shard) {
	for _, r := range s.listReplicas() {
		if !r.view.Load().isLeader {
			continue
		}
		if described := r.describeLoad(); described != (load.Shard{ID: described.ID}) {
			loads = append(loads, described)
		}
	}
	return loads
}
