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
//
// Kept files would stay at the head, so a queue has only their bytes, and no query checks them. A query that depends on
// those bytes reads the range again once they are stale.

const (
	// maxHeadLength and maxHeadSize bound the files, and the bytes of their paths, that one query checks.
	maxHeadLength = 4096
	maxHeadSize   = 1 << 20
	// A queue has a queueDivisor-th of the files of its range, and at least minQueueLength.
	queueDivisor   = 8
	minQueueLength = 2 * maxHeadLength
	// maxRefillRows bounds the links that one query reads. The next continues.
	maxRefillRows = 256 << 10
	// keptLifetimePerRow, for each link that a refill has read, is the time until its kept files are stale.
	keptLifetimePerRow = 250 * time.Microsecond
	// keptGroupCount is the number of groups into which a queue divides consecutive kept files.
	keptGroupCount = 4096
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
	// isTruncated means that the range had files that were not kept from horizon on.
	isTruncated bool
	// keptStaleAt is the time from which a query does not rely on the groups of kept files.
	keptStaleAt time.Time
}

// queuedFile without a key is a group of kept files, which had keptBytes and no lower rank than rank.
type queuedFile struct {
	rank      UseRank
	key       shard.Key
	keptBytes int64
}

type queueRefill struct {
	oldestFiles
	// kept has a point for each kept file that is not in a group yet.
	kept                UseHistogram
	next                shard.Key
	maxLength, rowCount int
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
	histogram, blocks, needsRefill := q.readHistogram(reader, queue, keys, request)
	if (needsRefill || queue.refill != nil) && queue.continueRefill(reader, keys, blocks, request.Now) {
		histogram, _, _ = q.readHistogram(reader, queue, keys, request)
	}
	return unusedResponse{
		ShardEnd: getShardEnd(reader), Histogram: histogram.Compact(request.ExcessBytes, MaxHistogramPointCount),
	}, nil
}

// readHistogram has a point for each file and group at the head of queue, and one for all others. needsRefill means that
// it would have taken more files than the queue has, or that it has a stale group.
func (q *useQueues) readHistogram(
	reader *fsm.Reader, queue *useQueue, keys keyRange, request *unusedRequest,
) (histogram UseHistogram, _ []block, needsRefill bool) {
	var rankedBytes int64
	hasGroup := false
	queue.visitHead(reader, func(queued queuedFile, file *core.File) bool {
		point := UsePoint{Rank: queued.rank, Bytes: queued.keptBytes, IsKept: file == nil || file.KeptUntil > request.Now}
		if hasGroup = hasGroup || file == nil; file != nil {
			point.Bytes = file.GetTotalSize()
		}
		if point.IsKept && request.RanksKeptLast {
			point.Rank = UnevictableRank
		} else {
			rankedBytes += point.Bytes
		}
		histogram = append(histogram, point)
		return rankedBytes < request.ExcessBytes
	})
	// The sums are read last, so that a file which is deleted meanwhile does not count among the later ones.
	blocks := q.usage.getBlocks(reader, keys)
	total, headLength := sumBlocks(blocks), len(histogram)
	later := UsePoint{Rank: queue.horizon, Bytes: total.LogicalBytes - histogram.SumBytes()}
	if headLength < len(queue.files) {
		later.Rank = queue.files[headLength].rank
	} else if rankedBytes < request.ExcessBytes {
		needsRefill = queue.isTruncated || !hasGroup && total.FileCount > int64(headLength)
	}
	if later.Bytes > 0 {
		histogram = append(histogram, later)
	}
	histogram.limitBytes(total.LogicalBytes) // A group may include deleted files.
	return histogram, blocks, needsRefill || hasGroup && !time.Now().Before(queue.keptStaleAt)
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
	queue.visitHead(reader, func(queued queuedFile, file *core.File) bool {
		if file != nil && queued.rank <= request.Cutoff && file.KeptUntil <= request.Now {
			response.Files = append(response.Files, UnusedFile{
				Path: file.Path.TrimStripe(), Ref: file.Ref, LastUse: file.GetLastUse(), Size: file.GetTotalSize(),
			})
		}
		return queued.rank < request.Cutoff
	})
	return response, nil
}

// visitHead calls visit for the first files that still have their ranks, until that returns false, and drops the others.
// For a group of kept files, visit gets a nil file.
func (o *oldestFiles) visitHead(reader *fsm.Reader, visit func(queuedFile, *core.File) bool) {
	var head []queuedFile
	checkedCount, groupCount, headSize, needsMore := 0, 0, 0, true
	for ; needsMore && checkedCount < len(o.files) && len(head)-groupCount < maxHeadLength && headSize < maxHeadSize; checkedCount++ {
		queued := o.files[checkedCount]
		if queued.key == "" {
			head, groupCount, needsMore = append(head, queued), groupCount+1, visit(queued, nil)
		} else if file := getLink(reader, queued.key); file != nil && ComputeUseRank(file) == queued.rank {
			head, headSize, needsMore = append(head, queued), headSize+len(queued.key), visit(queued, file)
		}
	}
	counters.EvictionRows.Add(float64(checkedCount - groupCount))
	clear(o.files[:checkedCount-len(head)])
	o.files = o.files[checkedCount-len(head):]
	copy(o.files, head)
}

// continueRefill reads those of blocks that can hold one of the oldest files, and reports whether it has finished.
func (u *useQueue) continueRefill(reader *fsm.Reader, keys keyRange, blocks []block, now core.Timestamp) bool {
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
			rowCount++
			refill.addFile(file, now)
		}
		refill.next = next.end
	}
	u.oldestFiles, u.refill = refill.buildQueue(), nil
	return true
}

func (r *queueRefill) addFile(file *core.File, now core.Timestamp) {
	r.rowCount++
	switch rank := ComputeUseRank(file); {
	case rank >= r.horizon || core.IsDirectoryMarker(file.Path, file.Size):
	case file.KeptUntil > now:
		r.kept = append(r.kept, UsePoint{Rank: rank, Bytes: file.GetTotalSize()})
	default:
		if r.files = append(r.files, queuedFile{rank: rank, key: shard.Key(file.Path)}); len(r.files) >= 2*r.maxLength {
			r.truncateFiles()
		}
	}
}

func (r *queueRefill) truncateFiles() {
	slices.SortFunc(r.files, func(a, b queuedFile) int { return cmp.Compare(a.rank, b.rank) })
	if len(r.files) > r.maxLength {
		r.files, r.horizon, r.isTruncated = r.files[:r.maxLength], r.files[r.maxLength].rank, true
	}
}

// buildQueue merges the files with groups of the kept ones. No group spans another file.
func (r *queueRefill) buildQueue() oldestFiles {
	r.truncateFiles()
	r.kept = slices.DeleteFunc(r.kept, func(point UsePoint) bool { return point.Rank >= r.horizon })
	r.kept.sortPoints()
	built := r.oldestFiles
	built.files, built.keptStaleAt = nil, time.Now().Add(time.Duration(r.rowCount)*keptLifetimePerRow)
	var lastRank UseRank
	for files, kept := r.files, r.kept; len(files) > 0 || len(kept) > 0; {
		length := 0
		for length < len(kept) && length <= len(r.kept)/keptGroupCount && (len(files) == 0 || kept[length].Rank < files[0].rank) {
			length++
		}
		if length == 0 {
			built.files, lastRank, files = append(built.files, files[0]), files[0].rank, files[1:]
		} else {
			built.files = append(built.files, queuedFile{rank: kept[0].Rank, keptBytes: kept[:length].SumBytes()})
			lastRank, kept = kept[length-1].Rank, kept[length:]
		}
	}
	if !built.isTruncated { // The range had no further file. Each that it gets is used later than these.
		built.horizon = lastRank
	}
	return built
}
