package namespace

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A leader that is asked for the least recently used files of a range keeps the oldest eighth in memory, in order. No
// command updates that queue: ranks only rise, so each query drops the files at its head that have changed, and nothing
// can enter before its end. The range is read again only when the queue is used up, which takes 16 rows at most for each
// file that has left it. See journal/eviction.md.

const (
	// maxHeadLength and maxHeadSize bound the files, and the bytes of their paths, that one query checks.
	maxHeadLength = 4096
	maxHeadSize   = 1 << 20
	// A queue has a queueDivisor-th of the files of its range, and at least minQueueLength.
	queueDivisor   = 8
	minQueueLength = 2 * maxHeadLength
	// maxRefillRows bounds the links that one query reads. The next continues.
	maxRefillRows = 256 << 10
	// queueLifetime is how long a queue stays without a query.
	queueLifetime = 10 * time.Minute
)

// useQueues holds the queues of a node. Each stays valid across elections.
type useQueues struct {
	usage *usageIndexes

	mu      sync.Mutex
	byRange map[keyRange]*useQueue
}

type useQueue struct {
	// expiry is guarded by useQueues.mu.
	expiry *time.Timer

	mu sync.Mutex
	oldestFiles
	// refill, if not nil, replaces oldestFiles once its scan has passed the end of the range.
	refill *queueRefill
}

// oldestFiles has each file of a range whose rank is below horizon, and some that have changed since.
type oldestFiles struct {
	files   []queuedFile
	horizon UseRank
}

type queuedFile struct {
	rank UseRank
	key  shard.Key
}

type queueRefill struct {
	oldestFiles
	next      shard.Key
	maxLength int
}

// lockQueue returns the queue of the shard's part of keys, whose mu the caller must unlock.
func (q *useQueues) lockQueue(keys keyRange) *useQueue {
	q.mu.Lock()
	queue := q.byRange[keys]
	if queue == nil {
		queue = &useQueue{expiry: time.AfterFunc(queueLifetime, func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			delete(q.byRange, keys)
		})}
		q.byRange[keys] = queue
	}
	queue.expiry.Reset(queueLifetime)
	q.mu.Unlock()
	queue.mu.Lock()
	return queue
}

func (q *useQueues) serveHistogram(
	_ context.Context, reader *fsm.Reader, start shard.Key, request *unusedRequest,
) (unusedResponse, error) {
	keys := keyRange{start, min(request.End, getShardEnd(reader))}
	queue := q.lockQueue(keys)
	defer queue.mu.Unlock()
	histogram, blocks, isUsedUp := q.readHistogram(reader, queue, keys, request)
	if (isUsedUp || queue.refill != nil) && queue.continueRefill(reader, keys, blocks) {
		histogram, _, _ = q.readHistogram(reader, queue, keys, request)
	}
	return unusedResponse{
		ShardEnd: getShardEnd(reader), Histogram: histogram.Compact(request.ExcessBytes, MaxHistogramPointCount),
	}, nil
}

// readHistogram has a point for each file at the head of queue, and one for all others. isUsedUp means that it would
// have taken more files than the queue has.
func (q *useQueues) readHistogram(
	reader *fsm.Reader, queue *useQueue, keys keyRange, request *unusedRequest,
) (histogram UseHistogram, _ []block, isUsedUp bool) {
	var evictableBytes int64
	hasEvictableFile := false
	queue.visitHead(reader, func(rank UseRank, file *core.File) bool {
		if request.Now != 0 && file.KeptUntil > request.Now {
			rank = UnevictableRank
		} else {
			evictableBytes, hasEvictableFile = evictableBytes+file.GetTotalSize(), true
		}
		histogram = append(histogram, UsePoint{rank, file.GetTotalSize()})
		return evictableBytes < request.ExcessBytes
	})
	// The sums are read last, so that a file which is deleted meanwhile does not count among the later ones.
	blocks := q.usage.getBlocks(reader, keys)
	total, headLength := sumBlocks(blocks), len(histogram)
	if total.FileCount <= int64(headLength) {
		return histogram, blocks, false
	}
	later := UsePoint{Rank: queue.horizon, Bytes: max(0, total.LogicalBytes-histogram.SumBytes())}
	if headLength < len(queue.files) {
		if later.Rank = queue.files[headLength].rank; !hasEvictableFile {
			later.Rank = UnevictableRank
		}
	}
	return append(histogram, later), blocks, headLength == len(queue.files) && evictableBytes < request.ExcessBytes
}

func sumBlocks(blocks []block) (total Usage) {
	for _, counted := range blocks {
		total.Add(counted.Usage)
	}
	return total
}

func (q *useQueues) serveUnused(
	_ context.Context, reader *fsm.Reader, start shard.Key, request *unusedRequest,
) (unusedResponse, error) {
	response := unusedResponse{ShardEnd: getShardEnd(reader)}
	queue := q.lockQueue(keyRange{start, min(request.End, response.ShardEnd)})
	defer queue.mu.Unlock()
	queue.visitHead(reader, func(rank UseRank, file *core.File) bool {
		if rank <= request.Cutoff && file.KeptUntil <= request.Now {
			response.Files = append(response.Files, UnusedFile{
				Path: file.Path.TrimStripe(), Ref: file.Ref, LastUse: file.GetLastUse(), Size: file.GetTotalSize(),
			})
		}
		return rank < request.Cutoff
	})
	return response, nil
}

// visitHead calls visit for the first files that still have their ranks, until that returns false, and drops the others.
func (o *oldestFiles) visitHead(reader *fsm.Reader, visit func(UseRank, *core.File) bool) {
	var head []queuedFile
	checkedCount, headSize, needsMore := 0, 0, true
	for ; needsMore && checkedCount < len(o.files) && len(head) < maxHeadLength && headSize < maxHeadSize; checkedCount++ {
		queued := o.files[checkedCount]
		if file := getLink(reader, queued.key); file != nil && ComputeUseRank(file) == queued.rank {
			head, headSize, needsMore = append(head, queued), headSize+len(queued.key), visit(queued.rank, file)
		}
	}
	counters.EvictionRows.Add(float64(checkedCount))
	clear(o.files[:checkedCount-len(head)])
	o.files = o.files[checkedCount-len(head):]
	copy(o.files, head)
}

// continueRefill reads those of blocks that can hold one of the oldest files, and reports whether it has finished.
func (u *useQueue) continueRefill(reader *fsm.Reader, keys keyRange, blocks []block) bool {
	if u.refill == nil {
		u.refill = &queueRefill{next: keys.start, maxLength: max(minQueueLength, int(sumBlocks(blocks).FileCount/queueDivisor))}
		u.refill.horizon = math.MaxInt64
	}
	refill, rowCount := u.refill, 0
	defer func() { counters.EvictionRows.Add(float64(rowCount)) }()
	for _, next := range blocks {
		if rowCount >= maxRefillRows {
			return false
		}
		if next.end <= refill.next || computeLowestRank(next.minLastWrite) >= refill.horizon {
			continue
		}
		for file := range scanRange(reader, keyRange{max(next.start, refill.next), next.end}) {
			if rowCount++; !core.IsDirectoryMarker(file.Path, file.Size) {
				refill.addFile(queuedFile{ComputeUseRank(file), shard.Key(file.Path)})
			}
		}
		refill.next = next.end
	}
	refill.truncateFiles()
	if refill.horizon == math.MaxInt64 { // The range had no further file. Each that it gets is used later than these.
		if refill.horizon = 0; len(refill.files) > 0 {
			refill.horizon = refill.files[len(refill.files)-1].rank
		}
	}
	u.oldestFiles, u.refill = oldestFiles{slices.Clone(refill.files), refill.horizon}, nil
	return true
}

func (r *queueRefill) addFile(file queuedFile) {
	if file.rank >= r.horizon {
		return
	}
	if r.files = append(r.files, file); len(r.files) >= 2*r.maxLength {
		r.truncateFiles()
	}
}

func (r *queueRefill) truncateFiles() {
	slices.SortFunc(r.files, func(a, b queuedFile) int { return cmp.Compare(a.rank, b.rank) })
	if len(r.files) > r.maxLength {
		r.files, r.horizon = r.files[:r.maxLength], r.files[r.maxLength].rank
	}
}
