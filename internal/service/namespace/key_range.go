package namespace

import (
	"cmp"
	"context"
	"sort"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// maxKey is above every path.
var maxKey = shard.Key(findPrefixEnd(core.HiddenPrefix))

// keyRange holds the keys from start up to, but not including, end.
type keyRange struct{ start, end shard.Key }

func makePrefixRange(prefix core.Path) keyRange {
	return keyRange{shard.Key(prefix), shard.Key(findPrefixEnd(prefix))}
}

// listCoveredRanges returns, in order, the ranges of the files and of the repositories under prefix. It is
// the inverse of core.Path.GetPolicyPath. A hidden prefix has only its own range.
func listCoveredRanges(prefix core.Path) []keyRange {
	ranges := []keyRange{makePrefixRange(prefix)}
	if !mayCoverRepositories(prefix) {
		return ranges
	}
	ranges = append(ranges, makePrefixRange(core.RegistryPrefix+prefix))
	if name, isDirectory := strings.CutSuffix(string(prefix), "/"); isDirectory {
		ranges = append(ranges, makePrefixRange(core.RegistryPrefix+core.Path(name)+":"))
	}
	return ranges
}

func mayCoverRepositories(prefix core.Path) bool {
	return !prefix.IsHidden() && !strings.Contains(string(prefix), ":")
}

func getShardEnd(reader *fsm.Reader) shard.Key { return cmp.Or(reader.Descriptor().End, maxKey) }

// splitByShards divides r at the starts of shards, which are in order.
func (r keyRange) splitByShards(shards []shard.Descriptor) (parts []keyRange) {
	next := sort.Search(len(shards), func(index int) bool { return shards[index].Start > r.start })
	for ; next < len(shards) && shards[next].Start < r.end; next++ {
		parts = append(parts, keyRange{r.start, shards[next].Start})
		r.start = shards[next].Start
	}
	return append(parts, r)
}

// rangeOperation is an operation that each shard applies to its part of a keyRange.
type rangeOperation[Request, Response any] struct {
	callBatch   func(context.Context, *routing.Router, []fsm.Call[Request, Response])
	newRequest  func(end shard.Key) Request
	getShardEnd func(Response) shard.Key
	// readsDirectoryRows makes callPaths cover all of a partly striped range in each stripe. The row of a directory has the
	// directory's first key there, which can precede the striped paths.
	readsDirectoryRows bool
}

// callRanges returns, for each of ranges, an error or responses that cover every key exactly once, even if
// the shard map is stale. It calls the shards in parallel.
func (o rangeOperation[Request, Response]) callRanges(
	ctx context.Context, router *routing.Router, ranges []keyRange,
) ([][]Response, []error) {
	type part struct {
		keyRange
		rangeIndex int
	}
	var parts []part
	for index, whole := range ranges {
		for _, keys := range whole.splitByShards(router.Map().ListStarting(shard.Namespace, whole.export())) {
			parts = append(parts, part{keys, index})
		}
	}
	responses, errs := make([][]Response, len(ranges)), make([]error, len(ranges))
	for len(parts) > 0 {
		calls := make([]fsm.Call[Request, Response], len(parts))
		for index, sent := range parts {
			calls[index].Key, calls[index].Request = sent.start, o.newRequest(sent.end)
		}
		o.callBatch(ctx, router, calls)
		var remaining []part
		for index, sent := range parts {
			if calls[index].Err != nil {
				errs[sent.rangeIndex] = calls[index].Err
				continue
			}
			responses[sent.rangeIndex] = append(responses[sent.rangeIndex], calls[index].Response)
			if sent.start = o.getShardEnd(calls[index].Response); sent.start < sent.end {
				remaining = append(remaining, sent)
			}
		}
		parts = remaining
	}
	return responses, errs
}
