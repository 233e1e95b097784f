// Package acceptance_test runs the main job on processes of the production binary.
package acceptance_test

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

var isFullSize = flag.Bool("full", false, "use the full sizes instead of the scaled-down ones")

func selectSize(scaledDown, full int) int {
	if *isFullSize {
		return full
	}
	return scaledDown
}

func TestConcurrentSavesStoreOneEntry(t *testing.T) {
	t.Parallel()
	const clientCount = 64
	cluster := testcluster.Start(t, testcluster.Config{})
	var contents [][]byte
	for _, size := range []int{64 << 10, selectSize(1<<20+1, 32<<20)} {
		for _, declaresHash := range []bool{false, true} {
			name := fmt.Sprintf("%d-%t", size, declaresHash)
			content := testcluster.GenerateContent(name, size)
			contents = append(contents, content)
			var headers []string
			if declaresHash {
				headers = []string{
					testcluster.ChecksumHeader, testcluster.HashContent(content).String(), "Expect", "100-continue",
				}
			}
			require.NoError(t, testcluster.RunParallel(clientCount, clientCount, func(index int) error {
				return cluster.GetNode(index).PutFile(t.Context(), fmt.Sprint(name, "/", index), content, headers...)
			}))
			require.NoError(t, testcluster.RunParallel(clientCount, 4, func(index int) error {
				return cluster.GetNode(index+1).VerifyFile(t.Context(), fmt.Sprint(name, "/", index), content)
			}))
		}
	}
	report := cluster.RequireContents(contents...)
	require.EqualValues(t, clientCount*len(contents), report.LinkCount)
	cluster.WaitForBlobBytes(report.PhysicalBytes + 32<<10)
	require.GreaterOrEqual(t, cluster.MeasureBlobBytes(), report.PhysicalBytes)
	t.Logf("logical %d, physical %d, on disk %d bytes",
		report.LogicalBytes, report.PhysicalBytes, cluster.MeasureBlobBytes())
}

// This test is not parallel, because a claim holder that gets no CPU time is rightly replaced.
func TestDigestFirstStormUploadsAtMostTwice(t *testing.T) {
	cluster, clientCount := testcluster.Start(t, testcluster.Config{}), 1000
	content := testcluster.GenerateContent("layer", 8<<20)
	fingerprint, start := testcluster.HashContent(content), time.Now()
	var uploadCount atomic.Int64
	require.NoError(t, testcluster.RunParallel(clientCount, clientCount, func(index int) error {
		isUploaded, err := cluster.GetNode(index).PutDigestFirst(t.Context(), fmt.Sprint("storm/", index),
			fingerprint, content)
		if isUploaded {
			uploadCount.Add(1)
		}
		return err
	}))
	t.Logf("%d clients, %d uploads, %s", clientCount, uploadCount.Load(), time.Since(start))
	require.Contains(t, []int64{1, 2}, uploadCount.Load())
	for index, node := range cluster.Nodes {
		require.NoError(t, node.VerifyFile(t.Context(), fmt.Sprint("storm/", index+1), content))
	}
	report := cluster.WaitForConvergence()
	require.EqualValues(t, clientCount, report.RefCount)
	require.EqualValues(t, 1, report.EntryCount)
}

// The link starts at a varying offset from the delete, so that it lands on both sides of Reclaim.
func TestLastDeleteRacesNewLink(t *testing.T) {
	t.Parallel()
	cluster, ctx, raceCount := testcluster.Start(t, testcluster.Config{}), t.Context(), selectSize(600, 10_000)
	generateContent := func(index int) []byte { return testcluster.GenerateContent(fmt.Sprint(index), 1000) }
	const delayStep = int64(4 * time.Millisecond)
	var linkFirstCount, reclaimFirstCount, linkDelay atomic.Int64
	runRace := func(index int) error {
		content, oldPath := generateContent(index), fmt.Sprint("old/", index)
		if err := cluster.GetNode(index).PutFile(ctx, oldPath, content); err != nil {
			return err
		}
		var race errgroup.Group
		race.Go(func() error { return cluster.GetNode(index/4).DeleteFile(ctx, oldPath) })
		race.Go(func() error {
			time.Sleep(time.Duration(linkDelay.Load()))
			isUploaded, err := cluster.GetNode(index/16).PutDigestFirst(ctx, fmt.Sprint("new/", index),
				testcluster.HashContent(content), content)
			// The delay converges on the point at which both orders are equally likely.
			if isUploaded {
				reclaimFirstCount.Add(1)
				linkDelay.Add(-delayStep)
			} else {
				linkFirstCount.Add(1)
				linkDelay.Add(delayStep)
			}
			return err
		})
		return race.Wait()
	}
	require.NoError(t, testcluster.RunParallel(raceCount, 64, runRace))
	// On a busy machine, the delay needs more races to reach the latency of a reclaim.
	for reclaimFirstCount.Load() == 0 && time.Duration(linkDelay.Load()) < 15*time.Second {
		const batchSize = 128
		runNextRace := func(index int) error { return runRace(raceCount + index) }
		require.NoError(t, testcluster.RunParallel(batchSize, batchSize, runNextRace))
		raceCount += batchSize
	}
	t.Logf("the link came first %d times and the reclaim %d times; final delay %s",
		linkFirstCount.Load(), reclaimFirstCount.Load(), time.Duration(linkDelay.Load()))
	require.Positive(t, linkFirstCount.Load())
	require.Positive(t, reclaimFirstCount.Load())
	require.EqualValues(t, raceCount, cluster.WaitForConvergence().EntryCount)
	require.NoError(t, testcluster.RunParallel(raceCount, 16, func(index int) error {
		return cluster.GetNode(index+1).VerifyFile(ctx, fmt.Sprint("new/", index), generateContent(index))
	}))
}
