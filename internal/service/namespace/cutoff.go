package namespace

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file cutoff.go -o cutoff_gen.go -io=false -tests=false -unexported
//msgp:vartuple creationRequest creationResponse creation timesResponse
//msgp:ignore Siblings Cutoffs

var (
	creationQuery = fsm.NewQuery[creationRequest, creationResponse](shard.Namespace, 72).RequireVersion(core.Version5)
	// timesQuery covers the keys from the operation's up to that of the request.
	timesQuery = fsm.NewQuery[shard.Key, timesResponse](shard.Namespace, 73).RequireVersion(core.Version5)
)

// creationRequest covers the keys from the operation's up to End, which all have Prefix.
type creationRequest struct {
	End    shard.Key
	Prefix core.Path
	// Limit bounds the directories, and the files.
	Limit int
	// MaxCreated omits the links that were created later.
	MaxCreated core.Timestamp
}

// creationResponse has the children of a prefix with the last created links.
type creationResponse struct {
	Directories, Files []creation
	ShardEnd           shard.Key
}

// creation is the highest core.File.GetCreated in a child, which is an upper bound for that of a directory.
type creation struct {
	Child   core.Path
	Created core.Timestamp
}

func (c creation) trimStripe() creation { return creation{c.Child.TrimStripe(), c.Created} }

// timesResponse has the lowest core.File.GetCreated and the highest core.File.GetLastWrite of a range.
type timesResponse struct {
	Created, LastWrite core.Timestamp
	ShardEnd           shard.Key
}

// Siblings are the directories and the files directly under Prefix. The marker of the directory Prefix is not one.
type Siblings struct {
	Prefix core.Path
	// Excluded has the sorted prefixes whose files are ignored.
	Excluded []core.Path
}

// FindDirectory returns the directory among s that holds path, if there is one.
func (s Siblings) FindDirectory(path core.Path) (core.Path, bool) { return findChild(s.Prefix, path) }

// IsMarker reports whether path is the marker of the directory s.Prefix.
func (s Siblings) IsMarker(path core.Path) bool {
	return path == s.Prefix && strings.HasSuffix(string(path), "/")
}

// listRanges returns the ranges of the paths under prefix that are under none of s.Excluded.
func (s Siblings) listRanges(prefix core.Path) (ranges []keyRange) {
	rest := makePrefixRange(prefix)
	if s.IsMarker(prefix) {
		rest.start += "\x01"
	}
	for _, excluded := range s.Excluded {
		if excluded.HasPrefix(prefix) && shard.Key(excluded) >= rest.start {
			gap := makePrefixRange(excluded)
			ranges = append(ranges, keyRange{rest.start, gap.start})
			rest.start = gap.end
		}
	}
	return append(ranges, rest)
}

// Cutoffs holds the results of core.Policy.ComputeCutoff for the two kinds of Siblings.
type Cutoffs struct{ Directories, Files core.Timestamp }

// FindCutoffs evaluates rule.KeepLastCount, which must be positive, for siblings at the time now.
func (c Client) FindCutoffs(
	ctx context.Context, siblings Siblings, rule *core.Policy, now core.Timestamp,
) (cutoffs Cutoffs, _ error) {
	request := creationRequest{Prefix: siblings.Prefix, MaxCreated: now.Add(core.MaxCreationSkew)}
	for request.Limit = rule.KeepLastCount + 1; ; request.Limit *= 4 {
		directories, files, err := c.queryCreations(ctx, request, siblings.listRanges(siblings.Prefix))
		if err != nil {
			return Cutoffs{}, err
		}
		measured, err := c.MeasureTimes(ctx, siblings, slices.Collect(maps.Keys(directories)))
		if err != nil {
			return Cutoffs{}, err
		}
		var creations []core.Timestamp
		for _, directory := range measured {
			creations = append(creations, directory.Created)
		}
		cutoffs.Directories = rule.ComputeCutoff(creations, now)
		cutoffs.Files = rule.ComputeCutoff(slices.Collect(maps.Values(files)), now)
		// No omitted directory has a link that was created after the lowest bound of the others.
		if len(directories) < request.Limit || cutoffs.Directories >= directories.findLowest() {
			return cutoffs, nil
		}
	}
}

// MeasureTimes returns the times of directories, which are distinct and among siblings. Those that have no file by now
// get the zero value. The result has no reads.
func (c Client) MeasureTimes(
	ctx context.Context, siblings Siblings, directories []core.Path,
) (map[core.Path]core.RetentionItem, error) {
	items := make(map[core.Path]core.RetentionItem, len(directories))
	for chunk := range slices.Chunk(slices.Sorted(slices.Values(directories)), core.MaxListLimit) {
		times, err := c.queryTimes(ctx, batching.Map(chunk, siblings.listRanges))
		if err != nil {
			return nil, err
		}
		// These are read after the links, so a concurrent delete shows in one of the two.
		histories, err := c.queryHistories(ctx, chunk)
		if err != nil {
			return nil, err
		}
		for index, remaining := range times {
			remaining.Created = histories[index].deleted.findCreation(remaining.Created)
			if remaining.LastWrite != 0 {
				items[chunk[index]] = remaining
			}
		}
	}
	return items, nil
}

// queryTimes takes the ranges of each directory. LastWrite is zero for one without files.
func (c Client) queryTimes(ctx context.Context, directories [][]keyRange) ([]core.RetentionItem, error) {
	var ranges []keyRange
	var owners []int
	times := make([]core.RetentionItem, len(directories))
	for owner, parts := range directories {
		times[owner].Created = math.MaxInt64
		for _, keys := range parts {
			ranges, owners = append(ranges, keys), append(owners, owner)
		}
	}
	responses, errs := rangeOperation[shard.Key, timesResponse]{
		callBatch:   timesQuery.CallBatch,
		newRequest:  func(end shard.Key) shard.Key { return end },
		getShardEnd: func(response timesResponse) shard.Key { return response.ShardEnd },
	}.callPaths(ctx, c, ranges)
	for index, owner := range owners {
		if errs[index] != nil {
			return nil, errs[index]
		}
		for _, response := range responses[index] {
			times[owner] = times[owner].Merge(core.RetentionItem{Created: response.Created, LastWrite: response.LastWrite})
		}
	}
	return times, nil
}

// queryCreations returns request.Limit each of the directories and the files with the last created links.
func (c Client) queryCreations(
	ctx context.Context, request creationRequest, ranges []keyRange,
) (directories, files creationSet, _ error) {
	responses, errs := rangeOperation[creationRequest, creationResponse]{
		callBatch: creationQuery.CallBatch,
		newRequest: func(end shard.Key) creationRequest {
			request.End, request.Prefix = end, core.Path(end).GetStripe()+request.Prefix.TrimStripe()
			return request
		},
		getShardEnd: func(response creationResponse) shard.Key { return response.ShardEnd },
	}.callPaths(ctx, c, ranges)
	directories, files = creationSet{}, creationSet{}
	for _, response := range slices.Concat(responses...) {
		directories.addCreations(batching.Map(response.Directories, creation.trimStripe)...)
		files.addCreations(batching.Map(response.Files, creation.trimStripe)...)
	}
	directories.keepLatest(request.Limit)
	files.keepLatest(request.Limit)
	return directories, files, cmp.Or(errs...)
}

// creationSet maps creation.Child to creation.Created.
type creationSet map[core.Path]core.Timestamp

func (s creationSet) addCreations(creations ...creation) {
	for _, added := range creations {
		s[added.Child] = max(s[added.Child], added.Created)
	}
}

// keepLatest removes all but the latest limit creations, and returns those.
func (s creationSet) keepLatest(limit int) []creation {
	creations := make([]creation, 0, len(s))
	for child, created := range s {
		creations = append(creations, creation{child, created})
	}
	slices.SortFunc(creations, func(a, b creation) int {
		return cmp.Or(cmp.Compare(b.Created, a.Created), cmp.Compare(b.Child, a.Child))
	})
	keptCount := min(limit, len(creations))
	for _, removed := range creations[keptCount:] {
		delete(s, removed.Child)
	}
	return creations[:keptCount]
}

// findLowest requires that s is not empty.
func (s creationSet) findLowest() core.Timestamp { return slices.Min(slices.Collect(maps.Values(s))) }

func (u *usageIndexes) serveCreations(
	_ context.Context, reader *fsm.Reader, start shard.Key, request *creationRequest,
) (creationResponse, error) {
	blocks := u.getBlocks(reader, keyRange{start, request.End})
	slices.SortFunc(blocks, func(a, b block) int { return cmp.Compare(b.maxCreated, a.maxCreated) })
	return creationResponse{
		Directories: selectLastCreated(reader, blocks, request, true),
		Files:       selectLastCreated(reader, blocks, request, false), ShardEnd: getShardEnd(reader),
	}, nil
}

// selectLastCreated returns directories, or else files. It scans blocks, which are sorted by descending maxCreated,
// until none can raise a time of the result.
func selectLastCreated(reader *fsm.Reader, blocks []block, request *creationRequest, selectsDirectories bool) []creation {
	prefix, mayHaveChildren := request.Prefix, (*summary).mayHaveFiles
	if selectsDirectories {
		mayHaveChildren = (*summary).mayHaveDirectories
	}
	var threshold core.Timestamp
	candidates := creationSet{}
	for _, next := range blocks {
		if next.maxCreated <= threshold {
			break
		}
		directory, isEnclosed := next.findEnclosingDirectory(prefix)
		if !mayHaveChildren(&next.summary, prefix) || isEnclosed && candidates[directory] >= next.maxCreated {
			continue
		}
		for file := range scanRange(reader, next.keyRange) {
			child, isDirectory := findChild(prefix, file.Path)
			created := file.GetCreated()
			if isDirectory == selectsDirectories && created > threshold && created <= request.MaxCreated {
				candidates.addCreations(creation{child, created})
			}
		}
		// A sort after each block would make a large limit quadratic. An outdated threshold only ends the scan later.
		if len(candidates) > request.Limit+request.Limit/4 {
			threshold = candidates.keepLatest(request.Limit)[request.Limit-1].Created
		}
	}
	return candidates.keepLatest(request.Limit)
}

// serveTimes returns a LastWrite of zero, and the highest possible Created, for a range without links.
func (u *usageIndexes) serveTimes(
	_ context.Context, reader *fsm.Reader, start shard.Key, end *shard.Key,
) (timesResponse, error) {
	blocks, item := u.getBlocks(reader, keyRange{start, *end}), core.RetentionItem{Created: math.MaxInt64}
	addBlock := func(next block) {
		for file := range scanRange(reader, next.keyRange) {
			item = item.Merge(file.GetRetentionItem())
		}
	}
	// The bounds of a block may be those of removed links.
	slices.SortFunc(blocks, func(a, b block) int { return cmp.Compare(a.minCreated, b.minCreated) })
	for index := 0; index < len(blocks) && blocks[index].minCreated < item.Created; index++ {
		addBlock(blocks[index])
	}
	slices.SortFunc(blocks, func(a, b block) int { return cmp.Compare(b.maxLastWrite, a.maxLastWrite) })
	for index := 0; index < len(blocks) && blocks[index].maxLastWrite > item.LastWrite; index++ {
		addBlock(blocks[index])
	}
	return timesResponse{Created: item.Created, LastWrite: item.LastWrite, ShardEnd: getShardEnd(reader)}, nil
}

// refuseRankQuery answers the queries by which the nodes of core.Version4 rank the children of a prefix. Their scan then
// deletes nothing, as that of this node does (core.Policy.CheckVersion).
func refuseRankQuery(context.Context, *fsm.Reader, shard.Key, *usageRequest) (usageResponse, error) {
	return usageResponse{}, core.Version4.Require(core.Version5, "--keep-last")
}
