package faults_test

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http/httptrace"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

// disturbance makes healthy hosts late until ctx ends.
type disturbance func(ctx context.Context, cluster *testcluster.Cluster)

// exhaustProcessors runs four busy processes for each core.
func exhaustProcessors(ctx context.Context, _ *testcluster.Cluster) {
	var processes sync.WaitGroup
	for range 4 * runtime.NumCPU() {
		processes.Go(func() { _ = exec.CommandContext(ctx, "sha256sum", "/dev/zero").Run() }) // ends only by the signal
	}
	processes.Wait()
}

// newJitter returns a disturbance that calls stallNode every 500 ms, with a random node and a random duration.
func newJitter(
	maxDuration time.Duration, stallNode func(*testcluster.Cluster, *testcluster.Node, time.Duration),
) disturbance {
	return func(ctx context.Context, cluster *testcluster.Cluster) {
		for core.Sleep(ctx, 500*time.Millisecond) {
			stallNode(cluster, cluster.GetNode(rand.Int()), rand.N(maxDuration))
		}
	}
}

func pauseNode(_ *testcluster.Cluster, node *testcluster.Node, duration time.Duration) {
	node.Pause()
	time.Sleep(duration)
	node.Resume()
}

// duplicateCounts describes the saves of saveDuplicates.
type duplicateCounts struct{ saves, attempts, storedAgain atomic.Int64 }

// saveDuplicates saves random contents at new paths from agentCount clients, until running ends.
func saveDuplicates(
	running context.Context, b *testing.B, cluster *testcluster.Cluster, contents [][]byte, agentCount int,
) (wait func() *duplicateCounts) {
	var counts duplicateCounts
	traced := httptrace.WithClientTrace(b.Context(),
		&httptrace.ClientTrace{WroteHeaderField: func(name string, _ []string) {
			if strings.EqualFold(name, wire.KeyHeader) {
				counts.attempts.Add(1)
			}
		}})
	var agents sync.WaitGroup
	for range agentCount {
		agent := workload.NewClient(b, cluster.ListEndpoints())
		agents.Go(func() {
			for core.Sleep(running, rand.N(100*time.Millisecond)) {
				result, err := agent.Put(traced, cryptorand.Text(),
					bytes.NewReader(contents[rand.IntN(len(contents))]), nil)
				counts.saves.Add(1)
				if assert.NoError(b, err) && !result.Deduplicated {
					counts.storedAgain.Add(1)
				}
			}
		})
	}
	return func() *duplicateCounts {
		agents.Wait()
		return &counts
	}
}

func countLogMatches(cluster *testcluster.Cluster, text string) (count float64) {
	for _, node := range cluster.Nodes {
		count += float64(node.CountLogMatches(text))
	}
	return count
}

// BenchmarkFalseSuspicion counts the reactions to failures in 30 s in which no host fails.
func BenchmarkFalseSuspicion(b *testing.B) {
	// A client sends the smaller size with its bytes, and the larger one by hash.
	const smallSize, linkedSize, contentCount = 16 << 10, 160 << 10, 1000
	for _, scenario := range []struct {
		name       string
		agentCount int
		disturb    disturbance
	}{
		{"overload", 3000, exhaustProcessors},
		{"delays-100ms", 32, newJitter(100*time.Millisecond, delayPeerTraffic)},
		{"pauses-200ms", 32, newJitter(200*time.Millisecond, pauseNode)},
		{"pauses-700ms", 32, newJitter(700*time.Millisecond, pauseNode)},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			cluster, contents := startBalancedCluster(b, &faultinject.Config{}), make([][]byte, contentCount)
			require.NoError(b, testcluster.RunParallel(contentCount, 8, func(index int) error {
				contents[index] = testcluster.GenerateContent(fmt.Sprint(index),
					[]int{smallSize, linkedSize}[2*index/contentCount])
				return cluster.GetNode(index).PutFile(b.Context(), fmt.Sprint(index), contents[index])
			}))
			earlierElectionCount := countLogMatches(cluster, "elected leader")
			running, cancel := context.WithTimeout(b.Context(), 30*time.Second)
			defer cancel()
			wait := saveDuplicates(running, b, cluster, contents, scenario.agentCount)
			scenario.disturb(running, cluster)
			counts := wait()
			b.ReportMetric(float64(counts.saves.Load()), "saves")
			b.ReportMetric(float64(counts.attempts.Load()-counts.saves.Load()), "extra-attempts")
			b.ReportMetric(float64(counts.storedAgain.Load()+fetchStatus(cluster).RepairCopiedBytes/linkedSize),
				"repairs")
			b.ReportMetric(countLogMatches(cluster, "elected leader")-earlierElectionCount, "elections")
			b.ReportMetric(countLogMatches(cluster, "much slower than its peers"), "slow-verdicts")
		})
	}
}
