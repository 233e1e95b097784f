package namespace

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// ListStoredRanges returns the keys of the files and repositories under prefix. If some of them are in one of striped, it
// includes their range in every stripe.
func ListStoredRanges(prefix core.Path, striped []shard.KeyRange) (ranges []shard.KeyRange) {
	covered := listCoveredRanges(prefix)
	paths := covered[0]
	if slices.ContainsFunc(striped, func(keys shard.KeyRange) bool { return keys.Start < paths.end && paths.start < keys.End }) {
		for index := range core.StripeCount {
			covered = append(covered, makePrefixRange(core.FormatStripe(index)+prefix))
		}
	}
	for _, keys := range covered {
		ranges = append(ranges, shard.KeyRange{Start: keys.start, End: keys.end})
	}
	return ranges
}
