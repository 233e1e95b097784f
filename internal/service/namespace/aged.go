package namespace

import (
	"cmp"
	"context"
	"math"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file aged.go -o aged_gen.go -io=false -tests=false -unexported
//msgp:vartuple agedRequest AgedPage

// maxAgedPageRows bounds the links that one query reads.
const maxAgedPageRows = 32 << 10

var agedQuery = fsm.NewQuery[agedRequest, AgedPage](shard.Namespace, 71)

type agedRequest struct {
	Rule core.Policy
	Now  core.Timestamp
	End  shard.Key
}

// AgedPage is the result of ListAged.
type AgedPage struct {
	Files []core.File
	// NextExpiry is at most the earliest expiry of the files that the page covers and omits.
	NextExpiry core.Timestamp
	// Next is the first stored path that the page does not cover, or empty after the last page.
	Next core.Path
}

// ListAged returns files under rule.Prefix for which rule.ComputeExpiry is at most now. It covers the stored paths from
// start onward and, unless end is empty, below end, in their order: striped files follow all others, stripe by stripe. It
// reads only the blocks that have an old enough link.
func (c Client) ListAged(
	ctx context.Context, rule core.Policy, now core.Timestamp, start, end core.Path,
) (page AgedPage, err error) {
	bounds := keyRange{shard.Key(start), cmp.Or(shard.Key(end), maxKey)}
	keys, hasKeys := c.findStoredRange(rule.Prefix, bounds)
	if !hasKeys {
		return AgedPage{NextExpiry: math.MaxInt64}, nil
	}
	page, err = agedQuery.Call(ctx, c.router, fsm.Header{Key: keys.start}, &agedRequest{Rule: rule, Now: now, End: keys.end})
	for index := range page.Files {
		page.Files[index].Path = page.Files[index].Path.TrimStripe()
	}
	if later, hasLater := c.findStoredRange(rule.Prefix, keyRange{keys.end, bounds.end}); hasLater && page.Next == "" {
		page.Next = core.Path(later.start)
	}
	return page, err
}

// findStoredRange returns the first range within bounds that stores paths under prefix.
func (c Client) findStoredRange(prefix core.Path, bounds keyRange) (_ keyRange, exists bool) {
	paths := makePrefixRange(prefix)
	for _, stored := range append([]keyRange{paths}, c.listStripedParts(paths)...) {
		if keys := (keyRange{max(stored.start, bounds.start), min(stored.end, bounds.end)}); keys.start < keys.end {
			return keys, true
		}
	}
	return keyRange{}, false
}

// ReadTime returns the time by the clocks of the voters of the shard that covers path.
func (c Client) ReadTime(ctx context.Context, path core.Path) (core.Timestamp, error) {
	calls := []ResolveCall{{Header: fsm.Header{Key: shard.Key(path)}}}
	if c.ResolveEach(ctx, calls); calls[0].Clock == nil {
		return 0, calls[0].Err
	}
	return calls[0].Clock.Likely, nil
}

func (u *usageIndexes) serveAged(
	_ context.Context, reader *fsm.Reader, start shard.Key, request *agedRequest,
) (AgedPage, error) {
	page := AgedPage{NextExpiry: math.MaxInt64}
	checkExpiry := func(item core.RetentionItem) bool {
		expiry := request.Rule.ComputeExpiry(item)
		if expiry > request.Now {
			page.NextExpiry = min(page.NextExpiry, expiry)
		}
		return expiry <= request.Now
	}
	rowCount, responseSize := 0, 0
	for _, next := range u.getBlocks(reader, keyRange{start, request.End}) {
		// A read only postpones an expiry. The minLastWrite of a block of trashed links would overflow.
		if !checkExpiry(core.RetentionItem{LastWrite: min(next.minLastWrite, request.Now+1)}) {
			continue
		}
		for file := range scanRange(reader, next.keyRange) {
			if rowCount++; rowCount > maxAgedPageRows || responseSize >= maxListResponseSize {
				page.Next = file.Path
				return page, nil
			}
			if checkExpiry(file.GetRetentionItem()) {
				page.Files, responseSize = append(page.Files, *file), responseSize+file.Msgsize()
			}
		}
	}
	if end := getShardEnd(reader); end < request.End {
		page.Next = core.Path(end)
	}
	return page, nil
}
