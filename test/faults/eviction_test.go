package faults_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/internal/testsupport/reapitest"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

const (
	cachedFileSize = 100
	// cacheCapacity is about three times the files that the workers can save between two recorded reads of a busy one.
	cacheCapacity    = 600
	cacheWorkerCount = 4
	cacheSaveDelay   = 25 * time.Millisecond
	savesPerPass     = 10
)

// cacheLoad saves files with random names under cache/, and reads each of busyPaths after every savesPerPass of them.
type cacheLoad struct {
	endpoints []testcluster.Endpoint
	busyPaths []string
	saveCount atomic.Int64
	isStopped atomic.Bool
}

func generateCachedFile(path string) []byte { return testcluster.GenerateContent(path, cachedFileSize) }

// retryRequest repeats request on random nodes until it succeeds, or finds its path absent.
func (l *cacheLoad) retryRequest(ctx context.Context, request func(context.Context, testcluster.Endpoint) error) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, time.Second)
		err := request(attemptCtx, l.endpoints[rand.IntN(len(l.endpoints))])
		cancel()
		var refusal *testcluster.StatusError
		if err == nil || ctx.Err() != nil || errors.As(err, &refusal) && refusal.Status == http.StatusNotFound {
			return err
		}
		time.Sleep(cacheSaveDelay)
	}
}

func (l *cacheLoad) runWorker(ctx context.Context) error {
	for !l.isStopped.Load() {
		for range savesPerPass {
			path := fmt.Sprintf("cache/%016x", rand.Uint64())
			if err := l.retryRequest(ctx, func(ctx context.Context, endpoint testcluster.Endpoint) error {
				return endpoint.PutFile(ctx, path, generateCachedFile(path))
			}); err != nil {
				return err
			}
			l.saveCount.Add(1)
			time.Sleep(cacheSaveDelay)
		}
		for _, path := range l.busyPaths {
			if err := l.retryRequest(ctx, func(ctx context.Context, endpoint testcluster.Endpoint) error {
				_, err := endpoint.GetFile(ctx, path)
				return err
			}); err != nil {
				return fmt.Errorf("read the busy file %s: %w", path, err)
			}
		}
	}
	return nil
}

func TestEvictionUnderLoadAndFaultsTakesOnlyUnusedFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 4, Faults: &faultinject.Config{
		Balance: balance.Thresholds{SplitRows: 64, CheckInterval: 500 * time.Millisecond},
	}})
	load := &cacheLoad{endpoints: cluster.ListEndpoints(), busyPaths: []string{"cache/0", "cache/7", "cache/f"}}
	exemptPaths := []string{"cache", "cache/3-nested/file", "cache/9-immutable/file", "cache0"}
	// No request uses the reported blob again, so it stays beyond the size.
	blob := reapitest.ComputeDigest([]byte("reported"))
	require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), "cache/cas/"+blob.GetHash(), []byte("reported")))
	cache, err := reapitest.NewClient(cluster.Nodes[0].URL, cluster.Nodes[0].Token, "cache")
	require.NoError(t, err)
	defer cache.Close()
	request := &remote.FindMissingBlobsRequest{InstanceName: "cache", BlobDigests: []*remote.Digest{blob}}
	missing, err := cache.FindMissingBlobs(t.Context(), request)
	require.NoError(t, err)
	require.Empty(t, missing.GetMissingBlobDigests())
	survivors := slices.Concat(exemptPaths, load.busyPaths)
	for _, path := range survivors {
		require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), path, generateCachedFile(path)))
	}
	cluster.RetryCommand("retention", "set", "cache/3-nested/", "1d")
	cluster.RetryCommand("protect", "set", "cache/9-immutable/", "--immutable")
	cluster.RetryCommand("retention", "set", "cache/", "--max-size", fmt.Sprint(cacheCapacity*cachedFileSize))

	result := runInBackground(func() error {
		return testcluster.RunParallel(cacheWorkerCount, cacheWorkerCount, func(int) error { return load.runWorker(t.Context()) })
	})
	waitForSaves := func(count int64) {
		count += load.saveCount.Load()
		testcluster.WaitUntil(t, func() error {
			return testcluster.Checkf(len(result) > 0 || load.saveCount.Load() >= count, "fewer than %d saves", count)
		})
	}
	waitForSaves(cacheCapacity + 100)
	killed := findLeader(t, cluster, shard.Namespace, "cache/")
	killed.Kill()
	waitForSaves(200)
	killed.Start()
	cluster.WaitUntilHealthy()
	paused := findLeader(t, cluster, shard.Namespace, "cache/8")
	paused.Pause()
	waitForSaves(50)
	paused.Resume()
	waitForSaves(200)
	cluster.KillNodes()
	cluster.StartNodes()
	waitForSaves(200)
	load.isStopped.Store(true)
	require.NoError(t, <-result)

	var paths []string
	expectedCount := cacheCapacity + len(exemptPaths) + 1
	testcluster.WaitUntil(t, func() (err error) {
		paths, err = cluster.Nodes[0].ListPaths(t.Context(), "cache")
		return errors.Join(err, testcluster.Checkf(len(paths) <= expectedCount, "%d files remain", len(paths)))
	})
	require.Len(t, paths, expectedCount, "more files were evicted than the size requires")
	require.Subset(t, paths, survivors)
	for _, path := range paths {
		if !strings.HasPrefix(path, "cache/cas/") {
			require.NoError(t, cluster.Nodes[1].VerifyFile(t.Context(), path, generateCachedFile(path)))
		}
	}
	require.NoError(t, cluster.Nodes[1].VerifyFile(t.Context(), "cache/cas/"+blob.GetHash(), []byte("reported")))
	cluster.WaitForConvergence()
}
