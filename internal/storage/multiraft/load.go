package multiraft

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/platform/load"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// maxSampledKeys bounds LoadSample.Keys.
	maxSampledKeys = 512
	// With HostedMachine.HasScatteredKeys, a request counts as one operation for each scatteredKeysPerOperation keys. The
	// request itself costs as much as those, and a split would send it to both halves.
	scatteredKeysPerOperation = 4
)

// LoadSample describes the operations that a replica has served as the leader in one period.
type LoadSample struct {
	// OperationCount includes the reads of the followers. ReadCount is the part of it that they may serve.
	OperationCount, ReadCount int64
	// Keys has one key of each of the period's first requests.
	Keys []shard.Key
	// QueueingTime is the sum of the waits of SubmissionCount requests for the replica's goroutine.
	QueueingTime    time.Duration
	SubmissionCount int64
}

type loadSampler struct {
	operationCount          atomic.Int64
	reads, writes, queueing load.LatencyMeter

	mu     sync.Mutex
	sample LoadSample
}

// recordRequest counts a request of count operations, of which a random one has key.
func (s *loadSampler) recordRequest(key shard.Key, count int) {
	s.operationCount.Add(int64(count))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sample.OperationCount += int64(count); len(s.sample.Keys) < maxSampledKeys {
		s.sample.Keys = append(s.sample.Keys, key)
	}
}

// recordReads counts readCount reads, of which recordRequest has missed uncountedCount.
func (s *loadSampler) recordReads(readCount, uncountedCount int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sample.ReadCount += int64(readCount)
	s.sample.OperationCount += int64(uncountedCount)
}

// CountOperations returns the number of operations that the replica has served as the leader, in all terms.
func (l *Leader) CountOperations() int64 { return l.replica.load.operationCount.Load() }

// TakeLoadSample returns the load since its previous call.
func (l *Leader) TakeLoadSample() (sample LoadSample) {
	s := &l.replica.load
	s.mu.Lock()
	defer s.mu.Unlock()
	sample, s.sample = s.sample, LoadSample{}
	return sample
}

func (r *replica) recordQueueing(submitted *submission) {
	if submitted.arrivedAt.IsZero() {
		return
	}
	s := &r.load
	s.queueing.RecordSince(submitted.arrivedAt, max(len(submitted.operations), 1))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sample.QueueingTime += time.Since(submitted.arrivedAt)
	s.sample.SubmissionCount++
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
