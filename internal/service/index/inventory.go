package index

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A node compares its catalog with nodeTable through the blob.KeySums that both sides maintain. It reads rows only
// in the buckets whose sums differ.

//go:generate go tool msgp -file inventory.go -o inventory_gen.go -io=false -tests=false -unexported
//msgp:vartuple sumsRequest sumsResponse bucketSum bucketsRequest bucketsResponse
//msgp:ignore Inventory Catalog rangeComparison

// These limit one bucketsQuery.
const (
	maxRequestedBuckets = 1 << 10
	maxListedRows       = 16 << 10
)

const (
	// shardsPerRange is the number of shards whose sums an Inventory requests in turn.
	shardsPerRange    = 128
	sumsRetryInterval = 2 * time.Second
)

var (
	sumsQuery    = fsm.NewQuery[sumsRequest, sumsResponse](shard.Index, 70)
	bucketsQuery = fsm.NewQuery[bucketsRequest, bucketsResponse](shard.Index, 75)
)

type sumsRequest struct {
	Node    core.NodeID
	IsScrub bool
}

// sumsResponse describes the shard that ends at End. RowCount is the number of rows read for it.
type sumsResponse struct {
	Sums     []bucketSum
	End      shard.Key
	RowCount int64
}

type bucketSum struct {
	Bucket uint32
	Sum    uint64
}

// bucketsRequest asks for the rows of Buckets, which are in ascending order, from the query's key onward.
type bucketsRequest struct {
	Node    core.NodeID
	Buckets []uint32
}

// bucketsResponse covers the keys of the request below Next, or all if that is empty.
type bucketsResponse struct {
	Listed []blob.Key
	Next   shard.Key
}

// Catalog is the part of a blob.Store that an Inventory reads.
type Catalog interface {
	SumKeys(first, end blob.Bucket) (blob.KeySums, error)
	ListBucket(blob.Bucket) ([]blob.Info, error)
}

// Inventory compares the Catalog of Node with the blobs that entries list there.
type Inventory struct {
	Router  *routing.Router
	Node    core.NodeID
	Catalog Catalog
	// IsScrub makes the index recompute its sums from its rows.
	IsScrub bool
	// Pause separates the calls to the index.
	Pause time.Duration
	// RowCount counts the rows of blobs that Compare has read on both sides.
	RowCount int64
}

// Compare passes the listed blobs that the catalog lacks, and its blobs that no entry lists, to visit in batches.
// Both are only candidates, because saves and deletes continue.
func (v *Inventory) Compare(ctx context.Context, visit func(absent []blob.Key, unlisted []blob.Info) error) error {
	buckets, err := v.findDifferingBuckets(ctx)
	for start := shard.Key(""); len(buckets) > 0 && err == nil; core.Sleep(ctx, v.Pause) {
		requested := buckets[:min(len(buckets), maxRequestedBuckets)]
		start, err = v.compareBuckets(ctx, requested, max(start, EncodeKey(buckets[0].GetStart())), visit)
		doneCount, _ := slices.BinarySearch(requested, findEndBucket(start))
		buckets = buckets[doneCount:]
	}
	return err
}

// findEndBucket returns the first bucket that is not entirely below end. The empty key is no bound.
func findEndBucket(end shard.Key) blob.Bucket {
	if end == "" {
		return blob.BucketCount
	}
	return blob.FindBucket(DecodeKey(end))
}

// findDifferingBuckets compares ranges of shardsPerRange shards in parallel. A scrub reads rows, and has one range.
// The sum of a bucket that spans shards is that of its parts. A merge can repeat sums, which only adds differences.
func (v *Inventory) findDifferingBuckets(ctx context.Context) ([]blob.Bucket, error) {
	comparisons := []*rangeComparison{{differences: blob.KeySums{}}}
	if !v.IsScrub {
		comparisons = nil
		for shards := range slices.Chunk(v.Router.Map().ListRanges(shard.Index), shardsPerRange) {
			keys := shard.Descriptor{Start: shards[0].Start, End: shards[len(shards)-1].End}
			comparisons = append(comparisons, &rangeComparison{keys: keys, differences: blob.KeySums{}})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, comparison := range comparisons {
		group.Go(func() error { return v.compareSums(ctx, comparison) })
	}
	err, differences := group.Wait(), blob.KeySums{}
	for _, comparison := range comparisons {
		v.RowCount += comparison.rowCount
		differences.AddSums(comparison.differences, 1)
	}
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(differences)), nil
}

// rangeComparison holds the listed sums minus the local ones for keys, and the number of rows read for them.
type rangeComparison struct {
	keys        shard.Descriptor
	differences blob.KeySums
	rowCount    int64
}

// compareSums reads the local sums right after those of each shard, so that few blobs change in between. It waits for
// an unavailable shard until ctx ends, so that the other shards are not called again.
func (v *Inventory) compareSums(ctx context.Context, comparison *rangeComparison) error {
	request := &sumsRequest{Node: v.Node, IsScrub: v.IsScrub}
	for start := comparison.keys.Start; ; core.Sleep(ctx, v.Pause) {
		listed, err := sumsQuery.Call(ctx, v.Router, fsm.Header{Key: start}, request)
		if errors.Is(err, core.ErrUnavailable) && core.Sleep(ctx, sumsRetryInterval) {
			continue
		}
		if err != nil {
			return err
		}
		local, err := v.Catalog.SumKeys(blob.FindBucket(DecodeKey(start)), findEndBucket(listed.End))
		if err != nil {
			return err
		}
		comparison.rowCount += listed.RowCount
		comparison.differences.AddSums(local, -1)
		for _, sum := range listed.Sums {
			comparison.differences.AddSum(blob.Bucket(sum.Bucket), sum.Sum)
		}
		if start = listed.End; start == "" || !comparison.keys.Contains(start) {
			return nil
		}
	}
}

// compareBuckets makes one call for buckets from start onward, and returns its bucketsResponse.Next.
func (v *Inventory) compareBuckets(
	ctx context.Context, buckets []blob.Bucket, start shard.Key, visit func([]blob.Key, []blob.Info) error,
) (shard.Key, error) {
	request := &bucketsRequest{Node: v.Node}
	for _, bucket := range buckets {
		request.Buckets = append(request.Buckets, uint32(bucket))
	}
	response, err := bucketsQuery.Call(ctx, v.Router, fsm.Header{Key: start}, request)
	if err != nil {
		return "", err
	}
	v.RowCount += int64(len(response.Listed))
	covered := shard.Descriptor{Start: start, End: response.Next}
	isLocal := map[blob.Key]bool{}
	var unlisted []blob.Info
	for _, bucket := range buckets {
		if bucket > findEndBucket(covered.End) {
			break
		}
		infos, err := v.Catalog.ListBucket(bucket)
		if err != nil {
			return "", err
		}
		v.RowCount += int64(len(infos))
		for _, info := range infos {
			if _, isListed := slices.BinarySearchFunc(response.Listed, info.Key, blob.Key.Compare); isListed {
				isLocal[info.Key] = true
			} else if covered.Contains(EncodeKey(info.Key.Fingerprint)) {
				unlisted = append(unlisted, info)
			}
		}
	}
	absent := slices.DeleteFunc(response.Listed, func(key blob.Key) bool { return isLocal[key] })
	return response.Next, visit(absent, unlisted)
}

func decodeBlobKey(row fsm.Row) blob.Key {
	return blob.Key{Fingerprint: DecodeKey(row.Key), ID: row.ID}
}

func serveBuckets(
	_ context.Context, reader *fsm.Reader, start shard.Key, request *bucketsRequest,
) (bucketsResponse, error) {
	response, previous := bucketsResponse{Next: reader.Descriptor().End}, start
	// The caller may have further buckets in this shard.
	end := blob.Bucket(slices.Max(request.Buckets) + 1)
	if end <= findEndBucket(response.Next) && end < blob.BucketCount {
		response.Next = EncodeKey(end.GetStart())
	}
	for _, number := range request.Buckets {
		bucket := blob.Bucket(number)
		if bucket > findEndBucket(response.Next) {
			break
		}
		for row := range scanNodeRowsFrom(reader, request.Node, max(start, EncodeKey(bucket.GetStart()))) {
			key := decodeBlobKey(row)
			if blob.FindBucket(key.Fingerprint) != bucket {
				break
			}
			if len(response.Listed) >= maxListedRows && row.Key != previous {
				response.Next = row.Key
				return response, nil
			}
			response.Listed, previous = append(response.Listed, key), row.Key
		}
	}
	return response, nil
}
