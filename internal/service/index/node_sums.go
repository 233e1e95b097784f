package index

import (
	"context"
	"maps"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A leader reads its rows of nodeTable for a node when that node first asks for their sums. Commands then update
// the sums in memory. Nothing is stored, and the sums end with the leader's term or a change of its range, so no
// snapshot, split or merge has to maintain them.

// sumCaches holds the sumCache of each shard that the node leads.
type sumCaches struct{ byShard sync.Map }

type sumCache struct {
	leader *multiraft.Leader
	// term ends with the leadership.
	term context.Context

	mu     sync.Mutex
	byNode map[core.NodeID]*nodeSums
}

// nodeSums covers the blobs that the shard lists on one node.
type nodeSums struct {
	sums       blob.KeySums
	generation uint64
	// Until isComplete, sums has only the changes since the snapshot that is being read.
	isComplete bool
}

// holdCache is the task that gives the shard a sumCache for one term.
func (c *sumCaches) holdCache(ctx context.Context, leader *multiraft.Leader) {
	id := leader.GetStatus().Descriptor.ID
	cache := &sumCache{leader: leader, term: ctx, byNode: map[core.NodeID]*nodeSums{}}
	c.byShard.Store(id, cache)
	context.AfterFunc(ctx, func() { c.byShard.CompareAndDelete(id, cache) })
}

// findCache returns nil unless the node leads the shard.
func (c *sumCaches) findCache(reader *fsm.Reader) *sumCache {
	if found, exists := c.byShard.Load(reader.Descriptor().ID); exists && found.(*sumCache).term.Err() == nil {
		return found.(*sumCache)
	}
	return nil
}

// recordChange must be called for every row that enters nodeTable, with a sign of 1, or leaves it, with -1.
func (c *sumCaches) recordChange(tx *fsm.Transaction, key shard.Key, location core.Location, sign int64) {
	if cache := c.findCache(&tx.Reader); cache != nil {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		if cached := cache.byNode[location.Node]; cached != nil {
			cached.sums.AddKey(blob.Key{Fingerprint: DecodeKey(key), ID: location.Blob}, sign)
		}
	}
}

func (c *sumCaches) serveSums(
	_ context.Context, reader *fsm.Reader, _ shard.Key, request *sumsRequest,
) (response sumsResponse, _ error) {
	descriptor, cache := reader.Descriptor(), c.findCache(reader)
	computeSums := func(reader *fsm.Reader) blob.KeySums {
		sums := blob.KeySums{}
		for row := range scanNodeRows(reader, request.Node) {
			sums.AddKey(decodeBlobKey(row), 1)
			response.RowCount++
		}
		return sums
	}
	var sums blob.KeySums
	if cache != nil {
		cache.fillCache(request, descriptor.Generation, computeSums)
		sums = cache.cloneSums(request.Node, descriptor.Generation)
	}
	if sums == nil {
		sums = computeSums(reader)
	} else if response.RowCount == 0 && len(sums) > 0 {
		coverage.Mark("inventory used maintained sums")
	}
	for bucket, sum := range sums {
		response.Sums = append(response.Sums, bucketSum{uint32(bucket), sum})
	}
	response.End = descriptor.End
	return response, nil
}

// fillCache keeps the current sums of the node, even incomplete ones, except in a scrub. It scans without the lock,
// so that it delays no command.
func (c *sumCache) fillCache(request *sumsRequest, generation uint64, computeSums func(*fsm.Reader) blob.KeySums) {
	c.mu.Lock()
	cached := c.byNode[request.Node]
	c.mu.Unlock()
	if cached != nil && cached.generation >= generation && !request.IsScrub {
		return
	}
	filled := &nodeSums{sums: blob.KeySums{}, generation: generation}
	var scanned blob.KeySums
	err := c.leader.ReadSnapshot(c.term, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.byNode[request.Node] = filled
	}, func(reader *fsm.Reader) {
		if reader.Descriptor().Generation == generation {
			scanned = computeSums(reader)
		}
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && scanned != nil {
		scanned.AddSums(filled.sums, 1)
		filled.sums, filled.isComplete = scanned, true
	}
}

// cloneSums returns nil unless node has complete sums for the range of generation.
func (c *sumCache) cloneSums(node core.NodeID, generation uint64) blob.KeySums {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cached := c.byNode[node]; cached != nil && cached.isComplete && cached.generation == generation {
		return maps.Clone(cached.sums)
	}
	return nil
}
