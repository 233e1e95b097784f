package namespace

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file extends the operations on ranges of paths to the stripes: callPaths those whose responses have no order, and
// orderedScan the others.

// callPaths is callRanges that also covers the striped paths in ranges. The request for a stripe ends at a key with that
// stripe, and its response has stored paths.
func (o rangeOperation[Request, Response]) callPaths(ctx context.Context, c Client, ranges []keyRange) ([][]Response, []error) {
	responses, errs := o.callRanges(ctx, c.router, ranges)
	var parts []keyRange
	var owners []int
	for index, keys := range ranges {
		stripedParts := c.listStripedParts(keys)
		if o.readsDirectoryRows && len(stripedParts) > 0 {
			stripedParts = listStripeRanges(keys)
		}
		for _, part := range stripedParts {
			parts, owners = append(parts, part), append(owners, index)
		}
	}
	if len(parts) > 0 {
		coverage.Mark("range operation covered stripes")
		partResponses, partErrs := o.callRanges(ctx, c.router, parts)
		for index, owner := range owners {
			responses[owner], errs[owner] = append(responses[owner], partResponses[index]...), cmp.Or(errs[owner], partErrs[index])
		}
	}
	return responses, errs
}

// orderedPage has all items of a scan from its start up to the position next, in order.
type orderedPage[Item any] struct {
	items []Item
	next  shard.Key
}

// orderedScan reads items in the order of their positions. A position is a path without a stripe, which a NUL byte and a
// suffix may follow.
type orderedScan[Item any] struct {
	getPosition func(Item) shard.Key
	// queryPage reads from the position start on, as stored under the prefix stripe, which is empty for the ordered paths.
	// Its page ends after start, and has no stripe in its positions.
	queryPage func(ctx context.Context, stripe core.Path, start shard.Key) (orderedPage[Item], error)
	// prepareStripes, if not nil, precedes the parallel calls of queryPage for the stripes.
	prepareStripes func(ctx context.Context) error
}

// readPage returns a page from keys.start on, which may have no item. It covers either ordered or striped paths.
func (s orderedScan[Item]) readPage(ctx context.Context, c Client, keys keyRange) (orderedPage[Item], error) {
	striped := c.router.Map().ListStripedRanges(keys.start, keys.end)
	if len(striped) > 0 && striped[0].Start == keys.start {
		return s.mergeStripes(ctx, keyRange{keys.start, striped[0].End})
	}
	page, err := s.queryPage(ctx, "", keys.start)
	// The answers may have revealed a striped range.
	if striped = c.router.Map().ListStripedRanges(keys.start, page.next); err == nil && len(striped) > 0 {
		page = s.truncatePage(page, striped[0].Start)
	}
	return page, err
}

func (s orderedScan[Item]) mergeStripes(ctx context.Context, keys keyRange) (orderedPage[Item], error) {
	coverage.Mark("pages of stripes merged")
	if s.prepareStripes != nil {
		if err := s.prepareStripes(ctx); err != nil {
			return orderedPage[Item]{}, err
		}
	}
	pages := make([]orderedPage[Item], core.StripeCount)
	queries, ctx := errgroup.WithContext(ctx)
	for index := range pages {
		queries.Go(func() (err error) {
			pages[index], err = s.queryPage(ctx, core.FormatStripe(index), keys.start)
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return orderedPage[Item]{}, err
	}
	merged := orderedPage[Item]{items: slices.Concat(batching.Map(pages, func(page orderedPage[Item]) []Item { return page.items })...)}
	slices.SortFunc(merged.items, func(a, b Item) int { return cmp.Compare(s.getPosition(a), s.getPosition(b)) })
	// Only a directory is in several stripes.
	merged.items = slices.CompactFunc(merged.items, func(a, b Item) bool { return s.getPosition(a) == s.getPosition(b) })
	end := keys.end
	for _, page := range pages {
		end = min(end, page.next)
	}
	return s.truncatePage(merged, end), nil
}

func (s orderedScan[Item]) truncatePage(page orderedPage[Item], end shard.Key) orderedPage[Item] {
	count, _ := slices.BinarySearchFunc(page.items, end, func(item Item, end shard.Key) int { return cmp.Compare(s.getPosition(item), end) })
	return orderedPage[Item]{page.items[:count], end}
}

// trimStripe returns the position of key, at which a query of stripe has ended. A key beyond stripe ends the scan.
func trimStripe(stripe core.Path, key shard.Key) shard.Key {
	if !core.Path(key).HasPrefix(stripe) {
		return maxKey
	}
	return key[len(stripe):]
}
