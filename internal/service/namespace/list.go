package namespace

import (
	"context"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// maxListResponseSize bounds the rows that one query returns, so that the caller can reserve their
// memory in advance. A page of ordinary files needs one query for each shard.
const maxListResponseSize = 256 << 10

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
	var listing core.Listing
	// One item beyond the limit shows whether another page follows.
	for query.Limit = limit + 1; query.Limit > 0; {
		if err := memory.reserveQuery(ctx, query.Limit); err != nil {
			return core.Listing{}, err
		}
		page, err := listQuery.Call(ctx, c.router, shard.Header{Key: shard.Key(start)}, query)
		if err != nil {
			return core.Listing{}, err
		}
		memory.addResponse(&page)
		listing.Files = append(listing.Files, page.Files...)
		listing.Prefixes = append(listing.Prefixes, page.Prefixes...)
		query.Limit -= len(page.Files) + len(page.Prefixes)
		if start = page.Resume; start == "" && query.Limit > 0 {
			return listing, nil
		}
	}
	if _, isPrefix := findLastItem(&listing); isPrefix {
		listing.Prefixes = listing.Prefixes[:len(listing.Prefixes)-1]
	} else {
		listing.Files = listing.Files[:len(listing.Files)-1]
	}
	listing.Next, _ = findLastItem(&listing)
	return listing, nil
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

func serveList(_ context.Context, reader *shard.Reader, start shard.Key, request *listRequest) (listResponse, error) {
	var page listResponse
	responseSize := 0
	next, end := core.Path(start), findPrefixEnd(request.Prefix)
	isBelowLimit := func() bool { return len(page.Files)+len(page.Prefixes) < request.Limit }
	// Each grouped prefix ends a scan, and the next scan seeks past its paths.
	for isSeeking := true; isSeeking && isBelowLimit(); {
		isSeeking = false
		for row, value := range reader.ScanUntil(shard.Row{Table: linkTable, Key: shard.Key(next)}, shard.Row{Table: linkTable, Key: shard.Key(end)}) {
			if responseSize >= maxListResponseSize {
				page.Resume = core.Path(row.Key)
				return page, nil
			}
			if group, isGrouped := request.findGroup(core.Path(row.Key)); isGrouped {
				page.Prefixes, next, isSeeking = append(page.Prefixes, group), findPrefixEnd(group), true
				responseSize += len(group)
				break
			}
			responseSize += len(row.Key) + len(value)
			if page.Files = append(page.Files, decodeLink(reader, row.Key, value)); !isBelowLimit() {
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
// the hidden paths.
func findPrefixEnd(prefix core.Path) core.Path {
	if prefix == "" {
		return core.HiddenPrefix
	}
	for index, value := range slices.Backward([]byte(prefix)) {
		if value != 0xff {
			return prefix[:index] + core.Path([]byte{value + 1})
		}
	}
	return core.Path(strings.Repeat("\xff", core.MaxHiddenPathLength+1))
}
