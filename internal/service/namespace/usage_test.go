package namespace_test

import (
	"cmp"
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

// measurePrefix returns the total, and the directories and the files directly under prefix, in order.
func (m usageModel) measurePrefix(prefix core.Path) (total namespace.Usage, directories, files []namespace.Child) {
	byPath := map[core.Path]namespace.Child{}
	for _, file := range m {
		path, _ := file.Path.GetPolicyPath()
		if !path.HasPrefix(prefix) {
			continue
		}
		childPath := prefix + core.Path(strings.SplitAfterN(string(path[len(prefix):]), "/", 2)[0])
		child, usage := byPath[childPath], namespace.Usage{LogicalBytes: file.Size}
		if !file.Path.IsHidden() {
			usage.FileCount, child.Modified = 1, max(child.Modified, file.Modified)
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
		} else {
			files = append(files, byPath[path])
		}
	}
	return total, directories, files
}

func (m usageModel) requireUsage(t *testing.T, client namespace.Client, prefix core.Path) {
	expectedTotal, expected, _ := m.measurePrefix(prefix)
	for index := range expected {
		expected[index].Modified = 0
	}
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

func (m usageModel) requireNewest(t *testing.T, client namespace.Client, prefix core.Path, count int) {
	newest, err := client.FindNewest(t.Context(), prefix, count, nil, core.NewTimestamp(time.Now()))
	require.NoError(t, err)
	_, directories, files := m.measurePrefix(prefix)
	getChildPath := func(path core.Path) core.Path {
		return prefix + core.Path(strings.SplitAfterN(string(path[len(prefix):]), "/", 2)[0])
	}
	var covered []core.File
	firstWrites := map[core.Path]core.Timestamp{}
	for _, file := range m {
		if !file.Path.IsHidden() && file.Path.HasPrefix(prefix) {
			covered = append(covered, file)
			child := getChildPath(file.Path)
			firstWrites[child] = min(cmp.Or(firstWrites[child], file.Modified), file.Modified)
		}
	}
	directories = slices.DeleteFunc(directories, func(child namespace.Child) bool { return child.Modified == 0 })
	byFirstWrite := slices.Clone(directories)
	for index := range byFirstWrite {
		byFirstWrite[index].Modified = firstWrites[byFirstWrite[index].Path]
	}
	compareRanks := func(a, b namespace.Child) int {
		return cmp.Or(cmp.Compare(b.Modified, a.Modified), cmp.Compare(b.Path, a.Path))
	}
	isKept, keepsFirstWrite := map[core.Path]bool{}, map[core.Path]bool{}
	for _, children := range [][]namespace.Child{directories, files, byFirstWrite} {
		slices.SortFunc(children, compareRanks)
		for _, child := range children[:min(count, len(children))] {
			isKept[child.Path] = true
		}
	}
	for _, directory := range directories {
		keepsFirstWrite[directory.Path] = compareRanks(directory, byFirstWrite[min(count, len(directories))-1]) < 0
	}
	for _, file := range covered {
		child := getChildPath(file.Path)
		expected := isKept[child] || keepsFirstWrite[child] && file.Modified == firstWrites[child]
		if newest.Contains(&file) != expected {
			t.Fatalf("the newest %d under %q: expected %t for %q", count, prefix, expected, file.Path)
		}
	}
}

func (m usageModel) requireAged(t *testing.T, client namespace.Client, prefix core.Path, now core.Timestamp) {
	rule := core.Policy{Prefix: prefix, MaxAge: time.Millisecond}
	var expected, actual []core.Path
	expectedExpiry, nextExpiry := core.Timestamp(math.MaxInt64), core.Timestamp(math.MaxInt64)
	for path, file := range m {
		switch expiry := rule.ComputeExpiry(&file); {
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
		links = append(links, core.File{
			Path: core.Path(path), Size: 1 + random.Int64N(1000), Modified: core.Timestamp(1 + random.IntN(5000)),
		})
	}
	return links
}

func TestUsageMatchesModelThroughSplitsRestartsAndMerges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRows = 2500 })
		client, model, random := namespace.NewClient(cluster.Nodes[0].Router), usageModel{}, rand.New(rand.NewPCG(1, 0))
		countShards := func() int { return len(cluster.Nodes[0].Router.Map().List(shard.Namespace)) }
		changeLinks := func(addedCount int, removedFraction float64) {
			added := generateLinks(random, addedCount)
			require.NoError(t, client.LinkFiles(t.Context(), added))
			for _, file := range added {
				model[file.Path] = file
			}
			var removed []core.Path
			for _, path := range slices.Sorted(maps.Keys(model)) {
				if random.Float64() < removedFraction {
					removed = append(removed, path)
					delete(model, path)
				}
			}
			require.NoError(t, client.UnlinkPaths(t.Context(), removed))
			for _, prefix := range []core.Path{"", "a", "a/", "a/1", "b/", "b/1/", "c/", "c/7", "c/7/", "d"} {
				model.requireUsage(t, client, prefix)
				model.requireNewest(t, client, prefix, 1+random.IntN(4))
				model.requireAged(t, client, prefix, []core.Timestamp{5, 30, 5000}[random.IntN(3)])
			}
		}
		for range 8 {
			changeLinks(900, 0.05)
			time.Sleep(time.Duration(random.IntN(6000)) * time.Millisecond)
		}
		_, directories, _ := model.measurePrefix("c/")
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
