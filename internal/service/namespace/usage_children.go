package namespace

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// childSet joins the parts of each child that different blocks or shards hold.
type childSet map[core.Path]Child

func (s childSet) addParts(parts ...Child) {
	for _, part := range parts {
		part.Path = part.Path.TrimStripe()
		part.Usage.Add(s[part.Path].Usage)
		s[part.Path] = part
	}
}

// listFirst returns the first limit children in the order of their paths.
func (s childSet) listFirst(limit int) []Child {
	return slices.SortedFunc(maps.Values(s), comparePaths)[:min(limit, len(s))]
}

func comparePaths(a, b Child) int { return cmp.Compare(a.Path, b.Path) }

// MeasureDirectories returns a page of the directories directly under prefix that sort after after, with their
// usage. The repository NAME counts as the directory "NAME/". next is empty on the last page.
func (c Client) MeasureDirectories(
	ctx context.Context, prefix, after core.Path,
) (page []Child, next core.Path, err error) {
	// One directory beyond the page shows whether another page follows.
	const limit = core.MaxListLimit + 1
	directories, err := c.measureRepositories(ctx, prefix)
	if err != nil {
		return nil, "", err
	}
	if page, err = c.queryDirectories(ctx, prefix, after, limit); err != nil {
		return nil, "", err
	}
	directories.addParts(page...)
	maps.DeleteFunc(directories, func(path core.Path, _ Child) bool { return path <= after })
	if page = directories.listFirst(limit); len(page) < limit {
		return page, "", nil
	}
	return page[:limit-1], page[limit-2].Path, nil
}

// measureRepositories reads all pages, because the keys of repositories do not sort as their directories do.
func (c Client) measureRepositories(ctx context.Context, prefix core.Path) (childSet, error) {
	directories := childSet{}
	for after, hasMore := core.Path(""), mayCoverRepositories(prefix); hasMore; {
		page, err := c.queryDirectories(ctx, core.RegistryPrefix+prefix, after, core.MaxListLimit)
		if err != nil {
			return nil, err
		}
		for _, child := range page {
			after = child.Path
			name := after[len(core.RegistryPrefix) : len(after)-1]
			if child.Usage.LogicalBytes+child.Usage.TrashBytes > 0 {
				child.Usage.UploadBytes = 0 // lacks the chunks
				directories.addParts(Child{Path: name + "/", Usage: child.Usage})
			}
		}
		hasMore = len(page) == core.MaxListLimit
	}
	return directories, nil
}

// queryDirectories returns the first limit directories above after. It asks four times as many shards in each
// round, because the first may fill the page, or a few directories may span hundreds.
func (c Client) queryDirectories(ctx context.Context, prefix, after core.Path, limit int) ([]Child, error) {
	keys := makePrefixRange(prefix)
	keys.start = max(keys.start, shard.Key(after))
	if directory, isInDirectory := findChild(prefix, after); isInDirectory {
		keys.start = shard.Key(findPrefixEnd(directory))
	}
	directories, parts := childSet{}, keys.splitByShards(c.router.Map().List(shard.Namespace))
	// A directory is complete once a later one has appeared.
	for partCount := 1; len(parts) > 0 && len(directories) <= limit; partCount *= 4 {
		round := parts[:min(partCount, len(parts))]
		parts = parts[len(round):]
		responses, errs := c.queryUsage(ctx, childrenQuery, usageRequest{Prefix: prefix, Limit: limit + 1}, round...)
		if err := cmp.Or(errs...); err != nil {
			return nil, err
		}
		for _, response := range slices.Concat(responses...) {
			directories.addParts(response.Children...)
		}
	}
	return directories.listFirst(limit), nil
}

// serveChildren scans only the blocks in which a directory begins or ends.
func (u *usageIndexes) serveChildren(
	_ context.Context, reader *fsm.Reader, start shard.Key, request *usageRequest,
) (usageResponse, error) {
	directories, prefix := childSet{}, request.Prefix
	for _, next := range u.getBlocks(reader, keyRange{start, request.End}) {
		if len(directories) > request.Limit {
			break
		}
		if !next.mayHaveDirectories(prefix) {
			continue
		}
		if directory, isEnclosed := next.findEnclosingDirectory(prefix); isEnclosed {
			directories.addParts(Child{Path: directory, Usage: next.Usage})
			continue
		}
		for path, row := range scanSummaries(reader, next.keyRange) {
			if directory, isInDirectory := findChild(prefix, path); isInDirectory {
				directories.addParts(Child{Path: directory, Usage: row.Usage})
			}
		}
	}
	return usageResponse{
		Children: directories.listFirst(request.Limit), ShardEnd: getShardEnd(reader),
	}, nil
}

// findChild returns the directory directly under prefix that holds path, or else path. In the registry, the
// colon after a repository's name also ends a directory.
func findChild(prefix, path core.Path) (child core.Path, isDirectory bool) {
	delimiters := "/"
	if prefix.IsHidden() {
		delimiters = "/:"
	}
	rest, hasPrefix := strings.CutPrefix(string(path), string(prefix))
	if index := strings.IndexAny(rest, delimiters); hasPrefix && index >= 0 {
		return path[:len(prefix)+index+1], true
	}
	return path, false
}

// findEnclosingDirectory returns the directory directly under prefix that holds all of r, if there is one.
func (r keyRange) findEnclosingDirectory(prefix core.Path) (core.Path, bool) {
	directory, isDirectory := findChild(prefix, core.Path(r.start))
	return directory, isDirectory && core.Path(r.end) <= findPrefixEnd(directory)
}

func (s *summary) mayHaveDirectories(prefix core.Path) bool {
	return s.rowCount > 0 && (prefix.IsHidden() || s.maxDepth > countDepth(prefix))
}

func (s *summary) mayHaveFiles(prefix core.Path) bool {
	return s.rowCount > 0 && s.minDepth <= countDepth(prefix)
}
