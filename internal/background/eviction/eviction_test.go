package eviction_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/treetest"
)

// settleTime covers a change of the policies, and the rounds that follow it.
const settleTime = 20 * time.Second

type fixture struct {
	testing.TB
	*node.Node
	cluster *nodetest.Cluster
}

func runWithCluster(t *testing.T, splitRows int64, test func(f fixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRows = splitRows })
		test(fixture{t, cluster.Nodes[1], cluster})
	})
}

func (f fixture) setPolicy(parts control.PolicyParts, policy core.Policy) {
	require.NoError(f, f.Control.UpdatePolicy(f.Context(), parts, policy))
	require.NoError(f, f.Mirror.Refresh(f.Context()))
}

func (f fixture) saveFile(target volume.Target, size int) error {
	body := strings.NewReader(strings.Repeat("x", size))
	_, err := f.Volume.Put(f.Context(), volume.PutRequest{Target: target, Body: body, Size: int64(size)})
	time.Sleep(2 * time.Millisecond)
	return err
}

// saveInOrder saves files of 10 bytes.
func (f fixture) saveInOrder(paths ...core.Path) {
	for _, path := range paths {
		require.NoError(f, f.saveFile(volume.Target{Path: path}, 10))
	}
}

// saveBatch saves files of one byte with one command for each shard.
func (f fixture) saveBatch(paths []core.Path) {
	for _, outcome := range f.Volume.PutAll(f.Context(), batching.Map(paths, func(path core.Path) volume.BufferedPut {
		return volume.BufferedPut{Target: volume.Target{Path: path}, Data: []byte("x")}
	})) {
		require.NoError(f, outcome.Err)
	}
	time.Sleep(2 * time.Millisecond)
}

func (f fixture) readFile(path core.Path) core.File {
	file, err := f.Volume.Stat(f.Context(), path)
	require.NoError(f, err)
	time.Sleep(2 * time.Millisecond)
	return file
}

func (f fixture) listPaths(prefix core.Path) []core.Path {
	listing, err := access.ListAll(f.Context(), f.Volume, core.ListRequest{Prefix: prefix})
	require.NoError(f, err)
	return batching.Map(listing.Files, func(file core.File) core.Path { return file.Path })
}

// applyRule requires that rule deletes what its preview names, and returns the remaining paths.
func (f fixture) applyRule(rule core.Policy) []core.Path {
	expected := f.listPaths("")
	err := f.Evictor.PreviewRule(f.Context(), f.Mirror.ListPolicies(), &rule, core.NewTimestamp(time.Now()), func(file *core.File) {
		index := slices.Index(expected, file.Path)
		expected = slices.Delete(expected, index, index+1)
	})
	require.NoError(f, err)
	f.setPolicy(control.RetentionPart, rule)
	time.Sleep(settleTime)
	require.Equal(f, expected, f.listPaths(""), "the preview differs")
	return expected
}

// generatePaths returns distinct paths whose order differs from that of their keys.
func generatePaths(prefix string, count int) []core.Path {
	return batching.Map(rand.New(rand.NewPCG(1, 2)).Perm(count), func(number int) core.Path {
		return core.Path(fmt.Sprintf("%s%06d", prefix, number))
	})
}

func readCounter(t testing.TB, counter prometheus.Counter) int {
	var metric dto.Metric
	require.NoError(t, counter.Write(&metric))
	return int(metric.GetCounter().GetValue())
}

func TestLeastRecentlyUsedFilesAreEvictedAcrossShardsAndStripes(t *testing.T) {
	runWithCluster(t, 8, func(f fixture) {
		_, err := namespace.NewClient(f.Router).StripeRange(f.Context(), shard.KeyRange{Start: "cache/000080", End: "cache/1"})
		require.NoError(f, err)
		f.setPolicy(control.RetentionPart, core.Policy{Prefix: "cache/", MaxBytes: 1 << 20})
		paths := generatePaths("cache/", 120)
		f.saveInOrder("cache", "cache0")
		f.saveInOrder(paths...)
		time.Sleep(time.Minute)
		require.Greater(f, len(f.Router.Map().List(shard.Namespace)), 10)
		for _, path := range paths[:10] {
			f.readFile(path)
		}
		f.saveInOrder(paths[10:15]...)
		relayCount := readCounter(f, counters.PeerRequests.WithLabelValues("retention.evict"))
		remaining := f.applyRule(core.Policy{Prefix: "cache/", MaxBytes: 409})
		require.ElementsMatch(f, slices.Concat([]core.Path{"cache", "cache0"}, paths[:15], paths[95:]), remaining)
		require.Greater(f, readCounter(f, counters.PeerRequests.WithLabelValues("retention.evict")), relayCount)
	})
}

func TestFileThatIsUsedWhileItIsQueuedStays(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.saveInOrder("a", "b", "c", "d", "e")
		f.applyRule(core.Policy{MaxBytes: 40})
		f.readFile("b")
		f.saveInOrder("c", "f", "g")
		time.Sleep(settleTime)
		require.Equal(f, []core.Path{"b", "c", "f", "g"}, f.listPaths(""))
	})
}

func TestFilesOfOneCommandAreEvictedOnlyAsNeeded(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.saveBatch(generatePaths("", 100))
		require.Len(f, f.applyRule(core.Policy{MaxBytes: 60}), 60)
	})
}

func TestNestedRulesImmutableFilesAndMarkersNeitherCountNorGo(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		require.NoError(f, f.saveFile(volume.Target{Path: "c/"}, 0))
		f.saveInOrder("c/nested/1", "c/paused/1", "c/release/1", "c/a", "c/quota/1", "c/z", "c/nested/2", "c/release/2")
		f.setPolicy(control.RetentionPart, core.Policy{Prefix: "c/nested/", MaxAge: time.Hour})
		f.setPolicy(control.RetentionPart, core.Policy{Prefix: "c/paused/", MaxBytes: 1, IsPaused: true})
		f.setPolicy(control.ImmutabilityPart, core.Policy{Prefix: "c/release/", IsImmutable: true})
		f.setPolicy(control.QuotaPart, core.Policy{Prefix: "c/quota/", QuotaBytes: 1000})
		require.Equal(f, []core.Path{"c/", "c/nested/1", "c/nested/2", "c/paused/1", "c/release/1", "c/release/2", "c/z"},
			f.applyRule(core.Policy{Prefix: "c/", MaxBytes: 10}))

		require.NoError(f, f.Control.SetRulePause(f.Context(), "c/paused/", false))
		time.Sleep(settleTime)
		require.Empty(f, f.listPaths("c/paused/"))
	})
}

func TestEvictedFilesGoToTheTrashAndStopCounting(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.setPolicy(control.TrashPart, core.Policy{TrashAge: time.Hour})
		time.Sleep(settleTime)
		f.saveInOrder("a", "b", "c")
		require.Equal(f, []core.Path{"b", "c"}, f.applyRule(core.Policy{MaxBytes: 20}))
		_, err := f.Volume.StatTrashed(f.Context(), "a", core.RefID{})
		require.NoError(f, err)
	})
}

func TestKeptFileOutlivesTheSizeAndDisplacesNoLaterFile(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.setPolicy(control.RetentionPart, core.Policy{MaxBytes: 1000, KeepReportedAge: time.Minute})
		require.NoError(f, f.saveFile(volume.Target{Path: "a", IsKept: true}, 10))
		f.saveInOrder("b", "c", "d")
		require.Equal(f, []core.Path{"a", "c", "d"}, f.applyRule(core.Policy{MaxBytes: 20, KeepReportedAge: time.Second}))
		time.Sleep(time.Minute - settleTime)
		require.Equal(f, []core.Path{"a", "c", "d"}, f.listPaths(""))
		time.Sleep(20*time.Second + settleTime)
		require.Equal(f, []core.Path{"c", "d"}, f.listPaths(""))
	})
}

func TestTreeCountsWithItsFilesAndGoesWhole(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.setPolicy(control.RetentionPart, core.Policy{MaxBytes: 1 << 20})
		for _, path := range []core.Path{"read", "unread"} {
			_, err := treetest.SaveFiles(f.Context(), f.Trees, path, map[string]string{"a": strings.Repeat("x", 1000), "c": "y"})
			require.NoError(f, err)
			time.Sleep(time.Second)
		}
		f.saveInOrder("file")
		version, err := f.Trees.OpenTree(f.Context(), treetest.Owner, "read")
		require.NoError(f, err)
		require.NoError(f, version.Close(f.Context()))
		require.Equal(f, []core.Path{"file", "read"}, f.applyRule(core.Policy{MaxBytes: 2000}))
	})
}

func TestAgeAndSizeApplyTogether(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.saveInOrder("a", "b", "c")
		require.Equal(f, []core.Path{"b", "c"}, f.applyRule(core.Policy{MaxBytes: 20, MaxAge: time.Minute}))
		time.Sleep(time.Minute)
		require.Empty(f, f.listPaths(""))
	})
}

func TestCacheMakesRoomUnderEachQuota(t *testing.T) {
	for quotaPrefix, expectedCount := range map[core.Path]int{"t/": 8, "t/cache/": 9, "t/cache/0": 9} {
		runWithCluster(t, 0, func(f fixture) {
			f.setPolicy(control.QuotaPart, core.Policy{Prefix: quotaPrefix, QuotaBytes: 100})
			f.saveInOrder("t/release")
			var saved []core.Path
			for _, path := range generatePaths("t/cache/", 11) {
				if err := f.saveFile(volume.Target{Path: path}, 10); err == nil {
					saved = append(saved, path)
				} else {
					require.ErrorIs(f, err, core.ErrQuotaExceeded)
				}
			}
			require.Len(f, saved, expectedCount+1)
			remaining := f.applyRule(core.Policy{Prefix: "t/cache/", MaxBytes: 1000})
			require.ElementsMatch(f, slices.Concat(saved[1:], []core.Path{"t/release"}), remaining)
			f.saveInOrder("t/cache/0new")
		})
	}
}

func TestCacheStaysIfOtherFilesFillTheQuota(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.saveInOrder("t/cache/a", "t/release")
		f.setPolicy(control.QuotaPart, core.Policy{Prefix: "t/", QuotaBytes: 10})
		require.Len(f, f.applyRule(core.Policy{Prefix: "t/cache/", MaxBytes: 1000}), 2)
	})
}

func TestEvictionContinuesWhileANodeIsCutOff(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.saveInOrder("a", "b")
		f.applyRule(core.Policy{MaxBytes: 20})
		for _, index := range []int{0, 2} {
			for _, isBlocked := range []bool{true, false} {
				for _, address := range f.cluster.Addresses {
					f.cluster.Network.SetBlocked(f.cluster.Addresses[index], address, isBlocked)
					f.cluster.Network.SetBlocked(address, f.cluster.Addresses[index], isBlocked)
				}
				time.Sleep(settleTime)
				expected := []core.Path{f.listPaths("")[1], core.Path(fmt.Sprint("c", index, !isBlocked))}
				f.saveInOrder(expected[1])
				time.Sleep(settleTime)
				require.Equal(f, expected, f.listPaths(""))
			}
		}
	})
}

func TestReadsOfABusyFileAreRecordedAtMostOnceASecond(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.setPolicy(control.RetentionPart, core.Policy{MaxBytes: 1000})
		f.saveInOrder("file")
		time.Sleep(time.Minute)
		f.readFile("file")
		recorded := f.readFile("file").LastRead
		require.WithinDuration(f, time.Now(), recorded.Time(), time.Second)
		time.Sleep(900 * time.Millisecond)
		f.readFile("file")
		require.Equal(f, recorded, f.readFile("file").LastRead)
		time.Sleep(100 * time.Millisecond)
		f.readFile("file")
		require.Greater(f, f.readFile("file").LastRead, recorded)
	})
}

// The names are in random order, so each block of the usage sums has one of the oldest files.
func TestWorkOfAnEvictionFollowsTheEvictedFiles(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		const fileCount, batchLength, batchCount = 20_000, 500, 20
		paths := generatePaths("", fileCount+batchLength*batchCount)
		f.setPolicy(control.RetentionPart, core.Policy{MaxBytes: fileCount})
		initialCount := readCounter(f, counters.EvictionRows)
		for batch := range slices.Chunk(paths[:fileCount], batchLength) {
			f.saveBatch(batch)
		}
		time.Sleep(settleTime)
		require.Equal(f, initialCount, readCounter(f, counters.EvictionRows), "a prefix within its size was read")
		for batch := range slices.Chunk(paths[fileCount:], batchLength) {
			f.saveBatch(batch)
			time.Sleep(6 * time.Second)
		}
		time.Sleep(settleTime)
		require.Equal(f, slices.Sorted(slices.Values(paths[batchLength*batchCount:])), f.listPaths(""))
		// A scan in each round would read 400,000.
		require.Less(f, readCounter(f, counters.EvictionRows)-initialCount, 9*batchLength*batchCount)
	})
}
