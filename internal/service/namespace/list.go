package namespace

import (
	"context"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// List returns one page. It reads only the shards that the page covers, each linearizably.
func (c Client) List(ctx context.Context, request core.ListRequest) (core.Listing, error) {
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
		page, err := listQuery.Call(ctx, c.router, shard.Header{Key: shard.Key(start)}, query)
		if err != nil {
			return core.Listing{}, err
		}
		listing.Files, listing.Prefixes = append(listing.Files, page.Files...), append(listing.Prefixes, page.Prefixes...)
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
	next, end := core.Path(start), findPrefixEnd(request.Prefix)
	hasRoom := func() bool { return len(page.Files)+len(page.Prefixes) < request.Limit }
	// Each grouped prefix ends a scan, and the next scan seeks past its paths.
	for isSeeking := true; isSeeking && hasRoom(); {
		isSeeking = false
		for row, value := range reader.ScanUntil(shard.Row{Table: linkTable, Key: shard.Key(next)}, shard.Row{Table: linkTable, Key: shard.Key(end)}) {
			if group, isGrouped := request.findGroup(core.Path(row.Key)); isGrouped {
				page.Prefixes, next, isSeeking = append(page.Prefixes, group), findPrefixEnd(group), true
				break
			}
			if page.Files = append(page.Files, decodeLink(reader, row.Key, value)); !hasRoom() {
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
