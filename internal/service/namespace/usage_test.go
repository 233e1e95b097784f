package namespace_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// usageModel holds the links of the namespace.
type usageModel map[core.Path]core.File

// deletedLink is a link that the model had until a time.
type deletedLink struct {
	core.File
	deletedAt core.Timestamp
}

// measurePrefix returns the total, and the directories directly under prefix, in order.
func (m usageModel) measurePrefix(prefix core.Path) (total namespace.Usage, directories []namespace.Child) {
	byPath := map[core.Path]namespace.Child{}
	for _, file := range m {
		path, _ := file.Path.GetPolicyPath()
		if !path.HasPrefix(prefix) {
			continue
		}
		childPath := prefix + core.Path(strings.SplitAfterN(string(path[len(prefix):]), "/", 2)[0])
		child, usage := byPath[childPath], namespace.Usage{LogicalBytes: file.Size}
		if !file.Path.IsHidden() {
			usage.FileCount = 1
		}
		total.Add(usage)
		child.Usage.Add(usage)
		child.Path = childPath
		byPath[childPath] = child
	}
	delete(byPath, prefix) // the repository of that name
	for _, path := range slices.Sorted(maps.Keys(byPath)) {
		if strings.HasSuffix(string(path), "/") {
			directories = append(directories, byPath[path])
		}
	}
	return total, directories
}

func (m usageModel) requireUsage(t *testing.T, client namespace.Client, prefix core.Path) {
	expectedTotal, expected := m.measurePrefix(prefix)
	total, err := client.MeasureUsage(t.Context(), prefix)
	require.NoError(t, err)
	require.Equal(t, expectedTotal, total, "prefix %q", prefix)
	var directories, page []namespace.Child
	for after, hasMore := core.Path(""), true; hasMore; hasMore = after != "" {
		page, after, err = client.MeasureDirectories(t.Context(), prefix, after)
		require.NoError(t, err)
		directories = append(directories, page...)
	}
	require.Equal(t, expected, directories, "prefix %q", prefix)
}

// readTimes replaces the visible links with the stored ones, whose times the shards have chosen.
func (m usageModel) readTimes(t *testing.T, client namespace.Client) {
	for request, hasNext := (core.ListRequest{}), true; hasNext; hasNext = request.After != "" {
		page, err := client.List(t.Context(), request)
		require.NoError(t, err)
		for _, file := range page.Files {
			require.Equal(t, m[file.Path].Size, file.Size, file.Path)
			m[file.Path] = file
		}
		request.After = page.Next
	}
}

func (m usageModel) requireCutoffs(
	t *testing.T, client namespace.Client, siblings namespace.Siblings, count int, now core.Timestamp,
	deleted []deletedLink,
) {
	prefix := siblings.Prefix
	directories, files := map[core.Path]core.RetentionItem{}, map[core.Path]core.RetentionItem{}
	for path, file := range m {
		if path.IsHidden() || !path.HasPrefix(prefix) || slices.ContainsFunc(siblings.Excluded, path.HasPrefix) {
			continue
		}
		name, _, isNested := strings.Cut(string(path[len(prefix):]), "/")
		item, child := file.GetRetentionItem(), prefix+core.Path(name)+"/"
		if known, isKnown := directories[child]; !isNested {
			files[path] = item
		} else if isKnown {
			directories[child] = item.Merge(known)
		} else {
			directories[child] = item
		}
	}
	remaining := maps.Clone(directories)
	for _, link := range slices.Backward(deleted) {
		if !link.Path.HasPrefix(prefix) {
			continue
		}
		child, _ := siblings.FindDirectory(link.Path)
		if item, exists := directories[child]; exists && link.deletedAt >= item.Created {
			item.Created = min(item.Created, link.GetCreated())
			directories[child] = item
		}
	}
	rule := core.Policy{KeepLastCount: count}
	computeCutoff := func(items map[core.Path]core.RetentionItem) core.Timestamp {
		var creations []core.Timestamp
		for child, item := range items {
			if remaining[child].Created <= now.Add(core.MaxCreationSkew) { // Otherwise all its files are dated into the future.
				creations = append(creations, item.Created)
			}
		}
		return rule.ComputeCutoff(creations, now)
	}
	cutoffs, err := client.FindCutoffs(t.Context(), siblings, &rule, now)
	require.NoError(t, err)
	expected := namespace.Cutoffs{Directories: computeCutoff(directories), Files: computeCutoff(files)}
	require.Equal(t, expected, cutoffs, "%d of %+v", count, siblings)
	measured, err := client.MeasureTimes(t.Context(), siblings, slices.Collect(maps.Keys(directories)))
	require.NoError(t, err)
	require.Equal(t, directories, measured, siblings)
}

func (m usageModel) requireAged(t *testing.T, client namespace.Client, prefix core.Path, now core.Timestamp) {
	rule := core.Policy{Prefix: prefix, MaxAge: time.Millisecond}
	var expected, actual []core.Path
	expectedExpiry, nextExpiry := core.Timestamp(math.MaxInt64), core.Timestamp(math.MaxInt64)
	for path, file := range m {
		switch expiry := rule.ComputeExpiry(file.GetRetentionItem()); {
		case path.IsHidden() || !path.HasPrefix(prefix):
		case expiry <= now:
			expected = append(expected, path)
		default:
			expectedExpiry = min(expectedExpiry, expiry)
		}
	}
	for next, hasNext := core.Path(""), true; hasNext; hasNext = next != "" {
		page, err := client.ListAged(t.Context(), rule, now, next, "")
		require.NoError(t, err)
		for _, file := range page.Files {
			actual = append(actual, file.Path)
		}
		next, nextExpiry = page.Next, min(nextExpiry, page.NextExpiry)
	}
	slices.Sort(expected)
	require.Equal(t, expected, actual, "prefix %q, time %d", prefix, now)
	require.LessOrEqual(t, nextExpiry, expectedExpiry)
	require.Greater(t, nextExpiry, now)
}

// generateLinks draws from a flat directory, a few large ones, over a page of small ones, and repositories whose
// keys do not sort as their names do.
func generateLinks(random *rand.Rand, count int) (links []core.File) {
	for range count {
		repository := []string{"a", "a/b", "a0", "a-b", "c/7"}[random.IntN(5)]
		path := []string{
			fmt.Sprintf("a/%d", random.IntN(2000)),
			fmt.Sprintf("b/%d/x/%d", random.IntN(2), random.IntN(1000)),
			fmt.Sprintf("c/%d/%d", random.IntN(4000), random.IntN(2)),
			fmt.Sprintf("%s%s:blobs/%d/pin", core.RegistryPrefix, repository, random.IntN(200)),
		}[random.IntN(4)]
		file := core.File{Path: core.Path(path), Size: 1 + random.Int64N(1000)}
		if random.IntN(50) == 0 && path[0] != 'b' {
			file.Modified, file.Created = core.Timestamp(1+random.IntN(5000)), core.NeverCreated
		}
		links = append(links, file)
	}
	return links
}

func TestUsageMatchesModelThroughSplitsRestartsAndMerges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRows = 2500 })
		client, model, random := namespace.NewClient(cluster.Nodes[0].Router), usageModel{}, rand.New(rand.NewPCG(1, 0))
		countShards := func() int { return len(cluster.Nodes[0].Router.Map().List(shard.Namespace)) }
		var times []core.Timestamp
		var deleted []deletedLink
		chooseTime := func() core.Timestamp { return times[random.IntN(len(times))] }
		changeLinks := func(addedCount int, removedFraction float64) {
			added := generateLinks(random, addedCount)
			for batch := range slices.Chunk(added, 20) {
				require.NoError(t, client.LinkFiles(t.Context(), batch))
				times = append(times, core.NewTimestamp(time.Now()))
				time.Sleep(time.Millisecond)
			}
			for _, file := range added {
				model[file.Path] = file
			}
			model.readTimes(t, client)
			var removed []core.Path
			for _, path := range slices.Sorted(maps.Keys(model)) {
				if random.Float64() < removedFraction {
					removed = append(removed, path)
					deleted = append(deleted, deletedLink{model[path], core.NewTimestamp(time.Now())})
					delete(model, path)
				}
			}
			require.NoError(t, client.UnlinkPaths(t.Context(), removed))
			time.Sleep(time.Millisecond)
			for _, prefix := range []core.Path{"", "a", "a/", "a/1", "b/", "b/1/", "c/", "c/7", "c/7/", "d"} {
				model.requireUsage(t, client, prefix)
				siblings := namespace.Siblings{Prefix: prefix, Excluded: []core.Path{prefix + "1", prefix + "2/x/5"}[:random.IntN(3)]}
				model.requireCutoffs(t, client, siblings, 1+random.IntN(40), chooseTime().Add(-core.MaxCreationSkew), deleted)
				model.requireAged(t, client, prefix, chooseTime())
			}
		}
		for range 8 {
			changeLinks(900, 0.05)
			time.Sleep(time.Duration(random.IntN(6000)) * time.Millisecond)
		}
		_, directories := model.measurePrefix("c/")
		require.Greater(t, len(directories), core.MaxListLimit)
		require.Greater(t, countShards(), 1)
		for index := 1; index < 3; index++ {
			cluster.StopNode(index)
			changeLinks(100, 0.3)
			require.NoError(t, cluster.StartNode(index))
			time.Sleep(5 * time.Second)
		}
		changeLinks(0, 0.95)
		for start := time.Now(); countShards() > 1; time.Sleep(10 * time.Second) {
			require.Less(t, time.Since(start), 10*time.Minute)
			changeLinks(2, 0.01)
		}
		changeLinks(300, 0.1)
	})
}
