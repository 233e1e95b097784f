package namespace

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// maxListResponseSize bounds the rows that one round of queries returns, so that the caller can reserve
	// their memory in advance. A page of ordinary files needs one query for each shard.
	maxListResponseSize = 256 << 10
	// While shards have few rows, as after a mass delete, each round queries listFanoutFactor times as many
	// in parallel, up to maxListFanout.
	listFanoutFactor = 8
	maxListFanout    = 32
	// stripeLimitMargin covers the variance of the stripes' shares of a short page.
	stripeLimitMargin = 8
)

// List returns one page. It reads only the shards that the page covers, and each path linearizably.
// The request in ctx holds the page's memory until it ends or lists the next page.
func (c Client) List(ctx context.Context, request core.ListRequest) (core.Listing, error) {
	memory := pageMemory{Reservation: admission.NewReservation(ctx)}
	defer memory.Release()
	listing, err := c.queryPage(ctx, request, &memory)
	if err == nil {
		err = memory.keepUsed(ctx)
	}
	if err != nil {
		return core.Listing{}, err
	}
	return listing, nil
}

func (c Client) queryPage(ctx context.Context, request core.ListRequest, memory *pageMemory) (core.Listing, error) {
	limit := request.Limit
	if limit <= 0 || limit > core.MaxListLimit {
		limit = core.MaxListLimit
	}
	query := &listRequest{Prefix: request.Prefix, Delimiter: request.Delimiter}
	start := request.Prefix
	if group, isGrouped := query.findGroup(request.After); isGrouped {
		start = findPrefixEnd(group)
	} else if request.After != "" {
		start = max(start, request.After+"\x01") // no path contains a NUL byte
	}
	// One item beyond the limit shows whether another page follows.
	query.Limit = limit + 1
	scan := (&listScan{Client: c, query: query, memory: memory, fanout: 1}).toOrderedScan()
	var listing core.Listing
	for keys := (keyRange{shard.Key(start), shard.Key(findPrefixEnd(request.Prefix))}); keys.start < keys.end && query.Limit > 0; {
		page, err := scan.readPage(ctx, c, keys)
		if err != nil {
			return core.Listing{}, err
		}
		for _, item := range page.items[:min(len(page.items), query.Limit)] {
			if item.file != nil {
				listing.Files = append(listing.Files, *item.file)
				memory.addFile(item.file)
			} else {
				listing.Prefixes = append(listing.Prefixes, item.path)
				memory.addFile(&core.File{Path: item.path})
			}
			page.next, query.Limit = max(page.next, item.findEnd()), query.Limit-1
		}
		keys.start = page.next
	}
	if query.Limit == 0 {
		truncateListing(&listing, limit)
	}
	return listing, nil
}

// listItem is a file, or with a nil file a group of paths.
type listItem struct {
	path core.Path
	file *core.File
}

// findEnd returns the first key after the item.
func (i listItem) findEnd() shard.Key {
	if i.file == nil {
		return shard.Key(findPrefixEnd(i.path))
	}
	return shard.Key(i.path + "\x01")
}

// listScan queries the shards for one page of a listing.
type listScan struct {
	Client
	// query.Limit is the number of items that the page still lacks.
	query  *listRequest
	memory *pageMemory
	// fanout is the number of ordered shards that the next round queries.
	fanout int
}

func (s *listScan) toOrderedScan() orderedScan[listItem] {
	return orderedScan[listItem]{
		getPosition: func(item listItem) shard.Key { return shard.Key(item.path) },
		queryPage: func(ctx context.Context, stripe core.Path, start shard.Key) (orderedPage[listItem], error) {
			if stripe == "" {
				return s.queryOrderedShards(ctx, start)
			}
			query := s.buildStripeQuery(stripe)
			response, err := s.queryShard(ctx, shard.Key(stripe)+start, query)
			return convertResponses(&query, response), err
		},
		prepareStripes: func(ctx context.Context) error {
			return s.memory.reserveQueries(ctx, new(s.buildStripeQuery("")), core.StripeCount)
		},
	}
}

// buildStripeQuery asks for somewhat more than a stripe's share of the items. Each stripe may have every group.
func (s *listScan) buildStripeQuery(stripe core.Path) listRequest {
	query := *s.query
	query.Prefix, query.MaxSize = stripe+query.Prefix, maxListResponseSize/core.StripeCount
	if query.Delimiter == "" {
		query.Limit = min(query.Limit, query.Limit/core.StripeCount*3/2+stripeLimitMargin)
	}
	return query
}

func (s *listScan) queryOrderedShards(ctx context.Context, start shard.Key) (orderedPage[listItem], error) {
	starts := s.listShardStarts(keyRange{start, shard.Key(findPrefixEnd(s.query.Prefix))}, s.fanout)
	responses, err := s.queryShards(ctx, starts, *s.query, s.memory)
	if err != nil {
		return orderedPage[listItem]{}, err
	}
	page := convertResponses(s.query, responses...)
	isSparse := len(responses) == len(starts) && len(page.items)*(listFanoutFactor+1) < s.query.Limit
	if isSparse && s.isShardStart(core.Path(page.next)) {
		s.fanout = min(s.fanout*listFanoutFactor, maxListFanout)
	} else {
		s.fanout = 1
	}
	return page, nil
}

// convertResponses joins consecutive responses to query, and removes their stripe.
func convertResponses(query *listRequest, responses ...listResponse) (page orderedPage[listItem]) {
	for _, response := range responses {
		for index := range response.Files {
			file := &response.Files[index]
			file.Path = file.Path.TrimStripe()
			page.items = append(page.items, listItem{file.Path, file})
		}
		for _, prefix := range response.Prefixes {
			page.items = append(page.items, listItem{path: prefix.TrimStripe()})
		}
		page.next = trimStripe(query.Prefix.GetStripe(), cmp.Or(shard.Key(response.Resume), maxKey))
	}
	slices.SortFunc(page.items, func(a, b listItem) int { return cmp.Compare(a.path, b.path) })
	if len(page.items) >= query.Limit { // A response that ends at the limit has no exact Resume.
		page.next = page.items[len(page.items)-1].findEnd()
	}
	return page
}

func (c Client) isShardStart(path core.Path) bool {
	descriptor, _ := c.router.Map().Lookup(shard.Namespace, shard.Key(path))
	return descriptor.Start == shard.Key(path)
}

// listShardStarts returns keys.start and the starts of the following shards in keys, at most maxCount in all.
func (c Client) listShardStarts(keys keyRange, maxCount int) []shard.Key {
	starts := []shard.Key{keys.start}
	for len(starts) < maxCount {
		descriptor, _ := c.router.Map().Lookup(shard.Namespace, starts[len(starts)-1])
		if descriptor.End == "" || descriptor.End >= keys.end {
			break
		}
		starts = append(starts, descriptor.End)
	}
	return starts
}

// queryShards runs query from each of starts in parallel. It returns the responses up to the first that does
// not resume at the next start, so a stale shard map or a truncated response leaves no gap.
func (c Client) queryShards(
	ctx context.Context, starts []shard.Key, query listRequest, memory *pageMemory,
) ([]listResponse, error) {
	query.MaxSize = maxListResponseSize / len(starts)
	if err := memory.reserveQueries(ctx, &query, len(starts)); err != nil {
		return nil, err
	}
	// The page may end before a shard that is unavailable, and must not wait for it.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses, results := make([]listResponse, len(starts)), make([]chan error, len(starts))
	for index, start := range slices.Backward(starts) {
		results[index] = make(chan error, 1)
		callShard := func() {
			var err error
			responses[index], err = c.queryShard(ctx, start, query)
			results[index] <- err
		}
		if index == 0 {
			callShard()
		} else {
			go callShard()
		}
	}
	itemCount := 0
	for count := 1; ; count++ {
		if err := <-results[count-1]; err != nil {
			return nil, err
		}
		last := &responses[count-1]
		itemCount += len(last.Files) + len(last.Prefixes)
		if count == len(starts) || itemCount >= query.Limit || shard.Key(last.Resume) != starts[count] {
			return responses[:count], nil
		}
	}
}

// queryShard gives each file its core.File.Clock.
func (c Client) queryShard(ctx context.Context, start shard.Key, query listRequest) (listResponse, error) {
	calls := []fsm.Call[listRequest, listResponse]{{Header: fsm.Header{Key: start}, Request: query}}
	listQuery.CallBatch(ctx, c.router, calls)
	call := &calls[0]
	for index := range call.Response.Files {
		call.Response.Files[index].Clock = call.Clock
	}
	return call.Response, call.Err
}

// truncateListing keeps the first limit items of a listing that has more.
func truncateListing(listing *core.Listing, limit int) {
	for len(listing.Files)+len(listing.Prefixes) > limit {
		if _, isPrefix := findLastItem(listing); isPrefix {
			listing.Prefixes = listing.Prefixes[:len(listing.Prefixes)-1]
		} else {
			listing.Files = listing.Files[:len(listing.Files)-1]
		}
	}
	listing.Next, _ = findLastItem(listing)
}

func findLastItem(listing *core.Listing) (last core.Path, isPrefix bool) {
	if count := len(listing.Files); count > 0 {
		last = listing.Files[count-1].Path
	}
	if count := len(listing.Prefixes); count > 0 && listing.Prefixes[count-1] > last {
		return listing.Prefixes[count-1], true
	}
	return last, false
}

func serveList(_ context.Context, reader *fsm.Reader, start shard.Key, request *listRequest) (listResponse, error) {
	var page listResponse
	responseSize := 0
	next, end := core.Path(start), findPrefixEnd(request.Prefix)
	isBelowLimit := func() bool { return len(page.Files)+len(page.Prefixes) < request.Limit }
	// Each grouped prefix ends a scan, and the next scan seeks past its paths.
	for isSeeking := true; isSeeking && isBelowLimit(); {
		isSeeking = false
		first := fsm.Row{Table: linkTable, Key: shard.Key(next)}
		for row, value := range reader.ScanUntil(first, fsm.Row{Table: linkTable, Key: shard.Key(end)}) {
			if responseSize >= request.MaxSize {
				page.Resume = core.Path(row.Key)
				return page, nil
			}
			if group, isGrouped := request.findGroup(core.Path(row.Key)); isGrouped {
				page.Prefixes, next, isSeeking = append(page.Prefixes, group), findPrefixEnd(group), true
				responseSize += len(group)
				break
			}
			responseSize += len(row.Key) + len(value)
			file := decodeLink(reader, row.Key, value)
			file.ReplicaHint = nil
			if page.Files = append(page.Files, file); !isBelowLimit() {
				break
			}
		}
	}
	if shardEnd := core.Path(reader.Descriptor().End); shardEnd != "" && max(next, shardEnd) < end {
		page.Resume = max(next, shardEnd)
	}
	return page, nil
}

// findGroup returns path up to and including the first delimiter after the prefix.
func (r *listRequest) findGroup(path core.Path) (core.Path, bool) {
	rest, hasPrefix := strings.CutPrefix(string(path), string(r.Prefix))
	index := strings.Index(rest, r.Delimiter)
	if !hasPrefix || r.Delimiter == "" || index < 0 {
		return "", false
	}
	return path[:len(r.Prefix)+index+len(r.Delimiter)], true
}

// findPrefixEnd returns the lowest key above all paths with prefix. The empty prefix ends before
// the stripes and the hidden paths.
func findPrefixEnd(prefix core.Path) core.Path {
	if prefix == "" {
		return core.StripesPrefix
	}
	for index, value := range slices.Backward([]byte(prefix)) {
		if value != 0xff {
			return prefix[:index] + core.Path([]byte{value + 1})
		}
	}
	return core.Path(strings.Repeat("\xff", core.MaxHiddenPathLength+1))
}
