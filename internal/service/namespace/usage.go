package namespace

import (
	"cmp"
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

type usageQuery = fsm.Query[usageRequest, usageResponse]

// MeasureUsage returns the usage of the files and repositories under prefix. It includes every write that
// was acknowledged before the call.
func (c Client) MeasureUsage(ctx context.Context, prefix core.Path) (Usage, error) {
	totals, err := c.measurePrefixes(ctx, totalQuery, []core.Path{prefix})
	return totals[prefix], err
}

// MeasureParts returns the size of the parts of all unfinished uploads of the S3 object at path.
func (c Client) MeasureParts(ctx context.Context, path core.Path) (byteCount int64, _ error) {
	responses, errs := c.queryUsage(ctx, totalQuery, usageRequest{}, makePrefixRange(FormatPartPrefix(path)))
	for _, response := range responses[0] {
		byteCount += response.Total.UploadBytes
	}
	return byteCount, errs[0]
}

// PollUsage is MeasureUsage for the prefixes of policies. It wakes no idle shard, so a deposed leader may
// answer. With an error, it returns the prefixes whose shards have all answered.
func (c Client) PollUsage(ctx context.Context, policies core.Policies) (map[core.Path]Usage, error) {
	return c.measurePrefixes(ctx, staleTotalQuery, listPrefixes(policies))
}

// MeasureQuotas is PollUsage that includes every write that was acknowledged before the call.
func (c Client) MeasureQuotas(ctx context.Context, policies core.Policies) (map[core.Path]Usage, error) {
	return c.measurePrefixes(ctx, totalQuery, listPrefixes(policies))
}

func listPrefixes(policies core.Policies) []core.Path {
	prefixes := make([]core.Path, len(policies))
	for index := range policies {
		prefixes[index] = policies[index].Prefix
	}
	return prefixes
}

func (c Client) measurePrefixes(
	ctx context.Context, query usageQuery, prefixes []core.Path,
) (map[core.Path]Usage, error) {
	var ranges []keyRange
	bounds := []int{0}
	for _, prefix := range prefixes {
		ranges = append(ranges, listCoveredRanges(prefix)...)
		ranges = append(ranges, listUploadRanges(prefix)...)
		bounds = append(bounds, len(ranges))
	}
	responses, errs := c.queryUsage(ctx, query, usageRequest{}, ranges...)
	totals := map[core.Path]Usage{}
	for index, prefix := range prefixes {
		first, end := bounds[index], bounds[index+1]
		if cmp.Or(errs[first:end]...) != nil {
			continue
		}
		var total Usage
		for _, response := range slices.Concat(responses[first:end]...) {
			total.Add(response.Total)
		}
		totals[prefix] = total
	}
	return totals, cmp.Or(errs...)
}

func (c Client) queryUsage(
	ctx context.Context, query usageQuery, request usageRequest, ranges ...keyRange,
) ([][]usageResponse, []error) {
	return newUsageOperation(query, request).callPaths(ctx, c, ranges)
}

func newUsageOperation(query usageQuery, request usageRequest) rangeOperation[usageRequest, usageResponse] {
	return rangeOperation[usageRequest, usageResponse]{
		callBatch: query.CallBatch,
		newRequest: func(end shard.Key) usageRequest {
			request.End, request.Prefix = end, core.Path(end).GetStripe()+request.Prefix.TrimStripe()
			return request
		},
		getShardEnd: func(response usageResponse) shard.Key { return response.ShardEnd },
	}
}

func (u *usageIndexes) serveTotal(
	_ context.Context, reader *fsm.Reader, start shard.Key, request *usageRequest,
) (usageResponse, error) {
	response := usageResponse{ShardEnd: getShardEnd(reader)}
	for _, counted := range u.getBlocks(reader, keyRange{start, request.End}) {
		response.Total.Add(counted.Usage)
	}
	return response, nil
}
