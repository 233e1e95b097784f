package namespace

import (
	"cmp"
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The functions of this file take ranges of stored keys, and so do not follow stripes. With an error, they return the
// answers of the other shards.

//go:generate go tool msgp -file unused.go -o unused_gen.go -io=false -tests=false -unexported
//msgp:vartuple unusedRequest unusedResponse UnusedFile

// MaxHistogramPointCount bounds the size of a UseHistogram in a message.
const MaxHistogramPointCount = 512

var (
	histogramQuery = fsm.NewQuery[unusedRequest, unusedResponse](shard.Namespace, 77).RequireVersion(core.Version5)
	unusedQuery    = fsm.NewQuery[unusedRequest, unusedResponse](shard.Namespace, 78).RequireVersion(core.Version5)
)

// unusedRequest covers the keys from the operation's up to End.
type unusedRequest struct {
	End shard.Key
	// ExcessBytes and RanksKeptLast belong to histogramQuery, Cutoff to unusedQuery, and Now to both.
	ExcessBytes   int64
	Cutoff        UseRank
	Now           core.Timestamp
	RanksKeptLast bool
}

type unusedResponse struct {
	ShardEnd  shard.Key
	Histogram UseHistogram
	Files     []UnusedFile
}

// UnusedFile is what an eviction needs of a link.
type UnusedFile struct {
	Path    core.Path
	Ref     core.RefID
	LastUse core.Timestamp
	// Size is core.File.GetTotalSize.
	Size int64
}

// GetFileRange returns the keys of the files under prefix.
func GetFileRange(prefix core.Path) shard.KeyRange { return makePrefixRange(prefix).export() }

// ListUsageRanges returns the keys whose logical bytes count for the quota of prefix.
func ListUsageRanges(prefix core.Path) (ranges []shard.KeyRange) {
	for _, keys := range listCoveredRanges(prefix) {
		ranges = append(ranges, keys.export())
	}
	return ranges
}

func (r keyRange) export() shard.KeyRange { return shard.KeyRange{Start: r.start, End: r.end} }

func importRanges(exported []shard.KeyRange) (ranges []keyRange) {
	for _, keys := range exported {
		ranges = append(ranges, keyRange{keys.Start, keys.End})
	}
	return ranges
}

// DivideByShards cuts ranges at the known boundaries of shards.
func (c Client) DivideByShards(ranges []shard.KeyRange) (parts []shard.KeyRange) {
	for _, whole := range importRanges(ranges) {
		for _, part := range whole.splitByShards(c.router.Map().ListStarting(shard.Namespace, whole.export())) {
			parts = append(parts, part.export())
		}
	}
	return parts
}

// ListStripes returns the stored ranges of the striped paths in ranges. They are complete once the shards of ranges
// have answered.
func (c Client) ListStripes(ranges []shard.KeyRange) (stripes []shard.KeyRange) {
	for _, keys := range importRanges(ranges) {
		for _, part := range c.listStripedParts(keys) {
			stripes = append(stripes, part.export())
		}
	}
	return shard.JoinRanges(stripes)
}

// MeasureRanges returns the logical bytes of ranges. With isStale it wakes no idle shard, and a deposed leader may answer.
func (c Client) MeasureRanges(ctx context.Context, ranges []shard.KeyRange, isStale bool) (total int64, _ error) {
	query := totalQuery
	if isStale {
		query = staleTotalQuery
	}
	responses, errs := rangeOperation[usageRequest, usageResponse]{
		callBatch:   query.CallBatch,
		newRequest:  func(end shard.Key) usageRequest { return usageRequest{End: end} },
		getShardEnd: func(response usageResponse) shard.Key { return response.ShardEnd },
	}.callRanges(ctx, c.router, importRanges(ranges))
	for _, response := range slices.Concat(responses...) {
		total += response.Total.LogicalBytes
	}
	return total, cmp.Or(errs...)
}

// ReadUseHistogram describes the files in ranges. It resolves at most the least recently used excessBytes of each shard.
// With ranksKeptLast, those among them that are kept at the time now get UnevictableRank.
func (c Client) ReadUseHistogram(
	ctx context.Context, ranges []shard.KeyRange, excessBytes int64, now core.Timestamp, ranksKeptLast bool,
) (histogram UseHistogram, _ error) {
	responses, err := c.queryUnused(ctx, histogramQuery, ranges, unusedRequest{
		ExcessBytes: excessBytes, Now: now, RanksKeptLast: ranksKeptLast,
	})
	for _, response := range responses {
		histogram = append(histogram, response.Histogram...)
	}
	return histogram, err
}

// ListUnused returns, for each shard, files in ranges whose rank is at most cutoff, and which are not kept at the time now.
// It finds only those that ReadUseHistogram has queued.
func (c Client) ListUnused(
	ctx context.Context, ranges []shard.KeyRange, cutoff UseRank, now core.Timestamp,
) (files [][]UnusedFile, _ error) {
	responses, err := c.queryUnused(ctx, unusedQuery, ranges, unusedRequest{Cutoff: cutoff, Now: now})
	for _, response := range responses {
		files = append(files, response.Files)
	}
	return files, err
}

func (c Client) queryUnused(
	ctx context.Context, query fsm.Query[unusedRequest, unusedResponse], ranges []shard.KeyRange, request unusedRequest,
) ([]unusedResponse, error) {
	responses, errs := rangeOperation[unusedRequest, unusedResponse]{
		callBatch: query.CallBatch,
		newRequest: func(end shard.Key) unusedRequest {
			request.End = end
			return request
		},
		getShardEnd: func(response unusedResponse) shard.Key { return response.ShardEnd },
	}.callRanges(ctx, c.router, importRanges(ranges))
	return slices.Concat(responses...), cmp.Or(errs...)
}
