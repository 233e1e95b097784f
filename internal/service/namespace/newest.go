package namespace

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A directory has two times: those of its first and of its last written file. Either may be the one that a user
// means by "newest". A file added to an old build must not displace a newer build, and an old directory that is
// still written must not be displaced by those created since. So the newest by either time are kept.
//
// The first time is the lowest core.File.GetFirstWrite, which an overwrite keeps, but deleting a directory's oldest
// files would raise it. They therefore stay for as long as its later ones could make it one of the newest.

// fileListingThreshold is the number of overwritten files at which FindNewest replaces its query for each file with
// one listing of the prefix.
const fileListingThreshold = 250

// Newest holds the files under a prefix that core.Policy.KeepLastCount exempts.
type Newest struct {
	prefix core.Path
	// children holds the directories and files directly under prefix that are exempt as a whole.
	children childSet
	// firstWrites holds the directories of which only the files first written at Child.Modified are exempt.
	firstWrites childSet
	// threshold is the oldest of the directories that are exempt by their first write.
	threshold Child
}

// Contains reports whether file is exempt.
func (n Newest) Contains(file *core.File) bool {
	child, _ := findChild(n.prefix, file.Path)
	_, isNewest := n.children[child]
	firstWrite, hasFirstWrite := n.firstWrites[child]
	return isNewest || hasFirstWrite && file.GetFirstWrite() <= firstWrite.Modified
}

// FindOlderDirectory returns the directory of file, if only the first writes in that are exempt.
func (n Newest) FindOlderDirectory(file *core.File) (core.Path, bool) {
	child, _ := findChild(n.prefix, file.Path)
	_, isNewest := n.children[child]
	_, hasFirstWrite := n.firstWrites[child]
	return child, hasFirstWrite && !isNewest
}

// IsLateAddition reports whether file alone would make its directory one of those that were created last.
func (n Newest) IsLateAddition(file *core.File) bool {
	child, _ := findChild(n.prefix, file.Path)
	return compareNewestFirst(Child{Path: child, Modified: file.GetFirstWrite()}, n.threshold) < 0
}

// FindNewest selects the count newest files directly under prefix, and the count newest directories there, by each
// of their two times. Whatever is under one of excluded, which are sorted, is ignored. Children that were written after
// maxModified are not counted, and those directories are all selected.
func (c Client) FindNewest(
	ctx context.Context, prefix core.Path, count int, excluded []core.Path, maxModified core.Timestamp,
) (Newest, error) {
	newest := Newest{prefix: prefix, children: childSet{}, firstWrites: childSet{}}
	firstWrites, fileFirstWrites, ranges := childSet{}, childSet{}, listRangesExcept(prefix, excluded)
	if strings.HasSuffix(string(prefix), "/") { // The marker of the directory prefix stays, and is not ranked.
		newest.children.addParts(Child{Path: prefix})
		ranges[0].start += "\x01"
	}
	// No first write follows the last, so the search can end at a child whose last write is too old.
	isCandidate := func(child Child, lastCreated []Child) bool {
		return len(lastCreated) < count || compareNewestFirst(child, lastCreated[count-1]) <= 0
	}
	hasListedFiles := false
	for limit := count + 1; ; limit *= 4 {
		request := usageRequest{Prefix: prefix, Limit: limit, MaxModified: maxModified}
		directories, files, err := c.queryLastWritten(ctx, request, ranges)
		hasMoreDirectories := len(directories) == limit
		for ; len(directories) > 0 && directories[0].Modified > maxModified; directories = directories[1:] {
			newest.children.addParts(directories[0])
		}
		if hasListedFiles {
			files = files[:min(count, len(files))]
		}
		if err == nil {
			err = cmp.Or(c.queryFirstWrites(ctx, directories, excluded, firstWrites),
				c.queryFirstWrites(ctx, files, excluded, fileFirstWrites))
		}
		if err != nil {
			return Newest{}, err
		}
		lastCreated := firstWrites.listFirst(count, compareNewestFirst)
		lastCreatedFiles := fileFirstWrites.listFirst(count, compareNewestFirst)
		needsMoreFiles := len(files) == limit && isCandidate(files[limit-1], lastCreatedFiles)
		if needsMoreFiles && limit-count >= fileListingThreshold {
			if fileFirstWrites, err = c.listLastCreatedFiles(ctx, prefix, count, excluded, maxModified); err != nil {
				return Newest{}, err
			}
			hasListedFiles = true
		}
		if needsMoreFiles || hasMoreDirectories &&
			(len(directories) == 0 || isCandidate(directories[len(directories)-1], lastCreated)) {
			continue
		}
		for _, ranked := range [][]Child{files, lastCreatedFiles, directories, lastCreated} {
			newest.children.addParts(ranked[:min(count, len(ranked))]...)
		}
		if len(lastCreated) == count {
			newest.threshold = lastCreated[count-1]
		}
		for _, directory := range directories {
			if isCandidate(directory, lastCreated) {
				newest.firstWrites[directory.Path] = firstWrites[directory.Path]
			}
		}
		return newest, nil
	}
}

// listLastCreatedFiles returns the first writes of the count files directly under prefix that were created last. It
// ignores the directory marker, the files under excluded, and those written after maxModified.
func (c Client) listLastCreatedFiles(
	ctx context.Context, prefix core.Path, count int, excluded []core.Path, maxModified core.Timestamp,
) (childSet, error) {
	firstWrites := childSet{}
	for request := (core.ListRequest{Prefix: prefix, Delimiter: "/"}); ; {
		page, err := c.List(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, file := range page.Files {
			if !strings.HasSuffix(string(file.Path), "/") && !slices.ContainsFunc(excluded, file.Path.HasPrefix) &&
				file.Modified <= maxModified {
				firstWrites.addParts(Child{Path: file.Path, Modified: file.GetFirstWrite()})
			}
		}
		if len(firstWrites) > 2*count {
			lastCreated := firstWrites.listFirst(count, compareNewestFirst)
			clear(firstWrites)
			firstWrites.addParts(lastCreated...)
		}
		if request.After = page.Next; page.Next == "" {
			return firstWrites, nil
		}
	}
}

// listRangesExcept returns the ranges of the paths under prefix that are under none of excluded, which are sorted.
func listRangesExcept(prefix core.Path, excluded []core.Path) (ranges []keyRange) {
	rest := makePrefixRange(prefix)
	for _, excludedPrefix := range excluded {
		if excludedPrefix.HasPrefix(prefix) && shard.Key(excludedPrefix) >= rest.start {
			gap := makePrefixRange(excludedPrefix)
			ranges = append(ranges, keyRange{rest.start, gap.start})
			rest.start = gap.end
		}
	}
	return append(ranges, rest)
}

// queryLastWritten returns request.Limit each of the directories and the files that were written last, newest first.
func (c Client) queryLastWritten(
	ctx context.Context, request usageRequest, ranges []keyRange,
) (directories, files []Child, _ error) {
	prefix, limit := request.Prefix, request.Limit
	responses, errs := c.queryUsage(ctx, newestQuery, request, ranges...)
	byKind := map[bool]childSet{false: {}, true: {}}
	for _, response := range slices.Concat(responses...) {
		for _, child := range response.Children {
			_, isDirectory := findChild(prefix, child.Path)
			byKind[isDirectory].addParts(child)
		}
	}
	directories = byKind[true].listFirst(limit, compareNewestFirst)
	files = byKind[false].listFirst(limit, compareNewestFirst)
	return directories, files, cmp.Or(errs...)
}

// queryFirstWrites adds to firstWrites those of children that it lacks and that still exist.
func (c Client) queryFirstWrites(
	ctx context.Context, children []Child, excluded []core.Path, firstWrites childSet,
) error {
	for chunk := range slices.Chunk(children, core.MaxListLimit) {
		var ranges []keyRange
		var owners []core.Path
		for _, child := range chunk {
			if _, isKnown := firstWrites[child.Path]; isKnown {
				continue
			}
			childRanges := []keyRange{{shard.Key(child.Path), shard.Key(child.Path) + "\x01"}}
			if strings.HasSuffix(string(child.Path), "/") {
				childRanges = listRangesExcept(child.Path, excluded)
			}
			for _, keys := range childRanges {
				ranges, owners = append(ranges, keys), append(owners, child.Path)
			}
		}
		responses, errs := c.queryUsage(ctx, oldestQuery, usageRequest{}, ranges...)
		if err := cmp.Or(errs...); err != nil {
			return err
		}
		for index, owner := range owners {
			for _, response := range responses[index] {
				for _, oldest := range response.Children {
					if known, isKnown := firstWrites[owner]; !isKnown || oldest.Modified < known.Modified {
						firstWrites[owner] = Child{Path: owner, Modified: oldest.Modified}
					}
				}
			}
		}
	}
	return nil
}

// compareNewestFirst breaks ties by path, so that all shards agree.
func compareNewestFirst(a, b Child) int {
	return cmp.Or(cmp.Compare(b.Modified, a.Modified), comparePaths(b, a))
}

// serveOldest returns the oldest file of the range as its only child, if there is one.
func (u *usageIndexes) serveOldest(
	_ context.Context, reader *fsm.Reader, start shard.Key, request *usageRequest,
) (usageResponse, error) {
	blocks := u.getBlocks(reader, keyRange{start, request.End})
	slices.SortFunc(blocks, func(a, b block) int { return cmp.Compare(a.minFirstWrite, b.minFirstWrite) })
	oldest := Child{Modified: math.MaxInt64}
	for _, next := range blocks {
		if next.minFirstWrite >= oldest.Modified {
			break
		}
		for file := range scanRange(reader, next.keyRange) {
			if file.GetFirstWrite() < oldest.Modified {
				oldest = Child{Path: file.Path, Modified: file.GetFirstWrite()}
			}
		}
	}
	response := usageResponse{ShardEnd: getShardEnd(reader)}
	if oldest.Path != "" {
		response.Children = []Child{oldest}
	}
	return response, nil
}

func (u *usageIndexes) serveNewest(
	_ context.Context, reader *fsm.Reader, start shard.Key, request *usageRequest,
) (usageResponse, error) {
	blocks := u.getBlocks(reader, keyRange{start, request.End})
	slices.SortFunc(blocks, func(a, b block) int { return cmp.Compare(b.maxModified, a.maxModified) })
	directories, files := selectNewest(reader, blocks, request, true), selectNewest(reader, blocks, request, false)
	return usageResponse{Children: append(directories, files...), ShardEnd: getShardEnd(reader)}, nil
}

// selectNewest returns the newest directories, or else files. It scans blocks, which are sorted newest first,
// until none can change the result.
func selectNewest(reader *fsm.Reader, blocks []block, request *usageRequest, selectsDirectories bool) []Child {
	prefix, mayHaveChildren := request.Prefix, (*summary).mayHaveFiles
	if selectsDirectories {
		mayHaveChildren = (*summary).mayHaveDirectories
	}
	var newest []Child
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
			child, isDirectory := findChild(prefix, file.Path)
			isRanked := isDirectory || request.MaxModified == 0 || file.Modified <= request.MaxModified
			if isRanked && isDirectory == selectsDirectories {
				candidates.addParts(Child{Path: child, Modified: file.GetRankTime()})
			}
		}
		// A sort after each block would make a large limit quadratic. An outdated newest only ends the scan later.
		if len(candidates) > request.Limit+request.Limit/4 {
			newest = candidates.listFirst(request.Limit, compareNewestFirst)
			clear(candidates)
			candidates.addParts(newest...)
		}
	}
	return candidates.listFirst(request.Limit, compareNewestFirst)
}
