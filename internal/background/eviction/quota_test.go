package eviction_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

// blockingFileCount exceeds the files at the head of a queue that one query checks.
const blockingFileCount = 4200

// saveKeptBatch saves files of one byte, as the gRPC cache does.
func (f fixture) saveKeptBatch(paths []core.Path) {
	for _, outcome := range f.Volume.PutAll(f.Context(), batching.Map(paths, func(path core.Path) volume.BufferedPut {
		return volume.BufferedPut{Target: volume.Target{Path: path, IsKept: true}, Data: []byte("x")}
	})) {
		require.NoError(f, outcome.Err)
	}
	time.Sleep(2 * time.Millisecond)
}

func (f fixture) setSizeRules(maxBytes int64, prefixes ...core.Path) {
	for _, prefix := range prefixes {
		f.setPolicy(control.RetentionPart, core.Policy{Prefix: prefix, MaxBytes: maxBytes})
	}
}

func TestCachesUnderOneQuotaLoseTheirOldestFilesTogether(t *testing.T) {
	// Under the smallest quota, any two of the caches leave no room for the third.
	for quotaBytes, expectedCount := range map[int64]int{150: 13, 120: 10, 100: 9} {
		runWithCluster(t, 0, func(f fixture) {
			f.setSizeRules(1000, "t/a/", "t/b/", "t/c/")
			var paths []core.Path
			for index := range 15 {
				paths = append(paths, core.Path(fmt.Sprintf("t/%c/%d", "bcbabcbcbacacaa"[index], index)))
			}
			f.saveInOrder(paths...)
			f.setPolicy(control.QuotaPart, core.Policy{Prefix: "t/", QuotaBytes: quotaBytes})
			time.Sleep(settleTime)
			require.ElementsMatch(f, paths[len(paths)-expectedCount:], f.listPaths(""))
			f.saveInOrder("t/b/new")
		})
	}
}

func TestPausedCacheTakesRoomFromTheOthersUnderItsQuota(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.setPolicy(control.RetentionPart, core.Policy{Prefix: "t/a/", MaxBytes: 1000, IsPaused: true})
		f.saveInOrder("t/a/1", "t/b/1", "t/b/2")
		f.setPolicy(control.QuotaPart, core.Policy{Prefix: "t/", QuotaBytes: 30})
		require.Equal(f, []core.Path{"t/a/1", "t/b/2"}, f.applyRule(core.Policy{Prefix: "t/b/", MaxBytes: 1000}))
	})
}

func TestPreviewRanksTheFilesOfOtherCachesUnderItsQuota(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.setSizeRules(1000, "t/", "t/a/")
		f.setPolicy(control.RetentionPart, core.Policy{Prefix: "t/b/", MaxAge: time.Hour})
		f.saveInOrder("t/b/1", "t/a/1", "t/b/2", "t/1", "t/a/2")
		policies := slices.Clone(f.Mirror.ListPolicies())
		policies[0].QuotaBytes = 34 // A stored quota would evict the other caches before the preview.
		var previewed []core.Path
		require.NoError(f, f.Evictor.PreviewRule(f.Context(), policies, &core.Policy{Prefix: "t/b/", MaxBytes: 1000},
			core.NewTimestamp(time.Now()), func(file *core.File) { previewed = append(previewed, file.Path) }))
		require.Equal(f, []core.Path{"t/b/1"}, previewed)
	})
}

func TestLaterFilesMakeRoomUnderAQuotaInPlaceOfKeptOnes(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		kept, later := generatePaths("t/kept/", 20), generatePaths("t/later/", 8)
		f.saveKeptBatch(kept)
		f.saveInOrder(later...)
		f.setPolicy(control.QuotaPart, core.Policy{Prefix: "t/", QuotaBytes: 100})
		require.ElementsMatch(f, slices.Concat(kept, later[1:]), f.applyRule(core.Policy{Prefix: "t/", MaxBytes: 1000}))
		f.saveInOrder("t/new")
	})
}

func TestCacheWhoseOldestFilesAreKeptDelaysNoOtherUnderItsQuota(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.setSizeRules(1<<20, "t/kept/", "t/later/")
		f.saveKeptBatch(generatePaths("t/kept/", blockingFileCount))
		later := generatePaths("t/later/", 32)
		f.saveInOrder(later...)
		f.setPolicy(control.QuotaPart, core.Policy{Prefix: "t/", QuotaBytes: 5000})
		time.Sleep(settleTime)
		require.ElementsMatch(f, later[2:], f.listPaths("t/later/"))
	})
}

func TestFilesBehindManyKeptOnesAreEvicted(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.saveKeptBatch(generatePaths("t/kept/", blockingFileCount))
		f.saveInOrder("t/later/1", "t/later/2")
		require.Len(f, f.applyRule(core.Policy{Prefix: "t/", MaxBytes: 10}), blockingFileCount+1)
		require.Equal(f, []core.Path{"t/later/2"}, f.listPaths("t/later/"))

		f.saveInOrder("t/later/3")
		time.Sleep(settleTime)
		require.Equal(f, []core.Path{"t/later/3"}, f.listPaths("t/later/"))
	})
}

func TestFilesBehindManyKeptOnesMakeRoomUnderAQuota(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		f.saveKeptBatch(generatePaths("t/kept/", blockingFileCount))
		later := generatePaths("t/later/", 32)
		f.saveInOrder(later...)
		f.setPolicy(control.QuotaPart, core.Policy{Prefix: "t/", QuotaBytes: 5000})
		f.applyRule(core.Policy{Prefix: "t/", MaxBytes: 1 << 20})
		require.ElementsMatch(f, later[2:], f.listPaths("t/later/"))
	})
}

// With this many links, the kept files of a queue stay fresh for longer than the interval of the rounds.
func TestKeptFilesAreNotReadInEachRoundAndCountNoMoreOnceDeleted(t *testing.T) {
	runWithCluster(t, 0, func(f fixture) {
		const keptCount, roundCount = 24_000, 12
		kept := generatePaths("kept/", keptCount)
		for batch := range slices.Chunk(kept, 1000) {
			f.saveKeptBatch(batch)
		}
		f.saveInOrder("later/1", "later/2", "later/3")
		f.setSizeRules(20, "")
		time.Sleep(settleTime)
		initialCount := readCounter(f, counters.EvictionRows)
		time.Sleep(roundCount * 5 * time.Second)
		require.Less(f, readCounter(f, counters.EvictionRows)-initialCount, roundCount*keptCount*2/3)

		for _, err := range f.Volume.DeleteAll(f.Context(), batching.Map(kept[:1000], func(path core.Path) volume.DeleteRequest {
			return volume.DeleteRequest{Path: path}
		})) {
			require.NoError(f, err)
		}
		time.Sleep(settleTime)
		require.Equal(f, []core.Path{"later/2", "later/3"}, f.listPaths("later/"))
	})
}
