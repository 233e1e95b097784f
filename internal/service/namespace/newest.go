package namespace

import (
	"cmp"
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Newest is a set of the directories and files directly under a prefix.
type Newest struct {
	prefix   core.Path
	children childSet
}

// Contains reports whether path is one of the files, or is in one of the directories.
func (n Newest) Contains(path core.Path) bool {
	child, _ := findChild(n.prefix, path)
	_, isNewest := n.children[child]
	return isNewest
}

// FindNewest returns the count newest directories directly under prefix, and the count newest files there.
// A directory is as new as its newest file. Whatever is under one of excluded, which are sorted, is ignored.
func (c Client) FindNewest(ctx context.Context, prefix core.Path, count int, excluded []core.Path) (Newest, error) {
	var ranges []keyRange
	rest := makePrefixRange(prefix)
	for _, excludedPrefix := range excluded {
		if gap := makePrefixRange(excludedPrefix); gap.start >= rest.start {
			ranges = append(ranges, keyRange{rest.start, gap.start})
			rest.start = gap.end
		}
	}
	responses, errs := c.queryUsage(ctx, newestQuery, usageRequest{Prefix: prefix, Limit: count}, append(ranges, rest)...)
	byKind := map[bool]childSet{false: {}, true: {}}
	for _, response := range slices.Concat(responses...) {
		for _, child := range response.Children {
			_, isDirectory := findChild(prefix, child.Path)
			byKind[isDirectory].addParts(child)
		}
	}
	newest := Newest{prefix: prefix, children: childSet{}}
	for _, candidates := range byKind {
		newest.children.addParts(candidates.listFirst(count, compareNewestFirst)...)
	}
	return newest, cmp.Or(errs...)
}

// compareNewestFirst breaks ties by path, so that all shards agree.
func compareNewestFirst(a, b Child) int {
	return cmp.Or(cmp.Compare(b.Modified, a.Modified), comparePaths(b, a))
}

func (u *usageIndexes) serveNewest(
	_ context.Context, reader *shard.Reader, start shard.Key, request *usageRequest,
) (usageResponse, error) {
	blocks := u.getBlocks(reader, keyRange{start, request.End})
	slices.SortFunc(blocks, func(a, b block) int { return cmp.Compare(b.maxModified, a.maxModified) })
	directories, files := selectNewest(reader, blocks, request, true), selectNewest(reader, blocks, request, false)
	return usageResponse{Children: append(directories, files...), ShardEnd: getShardEnd(reader)}, nil
}

// selectNewest returns the newest directories, or else files. It scans blocks, which are sorted newest first,
// until none can change the result.
func selectNewest(reader *shard.Reader, blocks []block, request *usageRequest, selectsDirectories bool) (newest []Child) {
	prefix, mayHaveChildren := request.Prefix, (*summary).mayHaveFiles
	if selectsDirectories {
		mayHaveChildren = (*summary).mayHaveDirectories
	}
	candidates := childSet{}
	for _, next := range blocks {
		if len(newest) == request.Limit && newest[len(newest)-1].Modified > next.maxModified {
			break
		}
		directory, isEnclosed := next.findEnclosingDirectory(prefix)
		if !mayHaveChildren(&next.summary, prefix) || isEnclosed && candidates[directory].Modified >= next.maxModified {
			continue
		}
		for file := range scanRange(reader, next.keyRange) {
			if child, isDirectory := findChild(prefix, file.Path); isDirectory == selectsDirectories {
				candidates.addParts(Child{Path: child, Modified: file.Modified})
			}
		}
		newest = candidates.listFirst(request.Limit, compareNewestFirst)
		clear(candidates)
		candidates.addParts(newest...)
	}
	return newest
}
