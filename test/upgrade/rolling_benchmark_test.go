package upgrade_test

// `make measure-upgrade` runs this benchmark.

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

var saveRate = flag.Int("save-rate", 200, "mean saves per second in BenchmarkRollingUpgrade")

// timedSave is an acknowledged save. Its latency counts from the time at which it was due.
type timedSave struct {
	path, contentSeed string
	due               time.Time
	latency           time.Duration
}

func (s *timedSave) generateContent() []byte {
	const minSize, sizeStepCount = 1 << 10, 7
	sizeStep := testcluster.HashContent([]byte(s.contentSeed))[0] % sizeStepCount
	return testcluster.GenerateContent(s.contentSeed, minSize<<sizeStep)
}

// openLoad saves files of 1 to 64 KiB at Poisson times, whatever the latency, and reads each back.
type openLoad struct {
	b      *testing.B
	client *client.Client
	stop   func()

	mu    sync.Mutex
	saves []timedSave
}

func startOpenLoad(b *testing.B, cluster *testcluster.Cluster) *openLoad {
	l := &openLoad{b: b, client: workload.NewClient(b, cluster.ListEndpoints())}
	ctx, cancel := context.WithCancel(b.Context())
	var requests sync.WaitGroup
	requests.Go(func() {
		projects := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.2, 1, 999)
		for index, due := 0, time.Now(); core.Sleep(ctx, time.Until(due)); index++ {
			save := timedSave{path: fmt.Sprintf("%03d/%d", projects.Uint64(), index), contentSeed: fmt.Sprint(index), due: due}
			if rand.IntN(10) < 3 {
				save.contentSeed = fmt.Sprint(rand.IntN(index + 1))
			}
			requests.Go(func() { l.runSave(save) })
			due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(*saveRate)))
		}
	})
	l.stop = func() {
		cancel()
		requests.Wait()
	}
	b.Cleanup(l.stop)
	return l
}

func (l *openLoad) runSave(save timedSave) {
	_, err := l.client.Put(context.Background(), save.path, bytes.NewReader(save.generateContent()), nil)
	if save.latency = time.Since(save.due); err == nil {
		err = l.verifyFile(&save)
	}
	if err != nil {
		l.b.Errorf("path %s at %s: %v", save.path, save.due.Format(time.StampMilli), err)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.saves = append(l.saves, save)
}

func (l *openLoad) verifyFile(save *timedSave) error {
	reader, err := l.client.Get(context.Background(), save.path, nil)
	if err != nil {
		return err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	return testcluster.Checkf(err == nil && bytes.Equal(content, save.generateContent()),
		"the read of %s returned %d other bytes (%v)", save.path, len(content), err)
}

// printLatencies describes the saves that were due from start up to end.
func (l *openLoad) printLatencies(phase string, start, end time.Time) {
	var latencies []float64
	for _, save := range l.saves {
		if !save.due.Before(start) && save.due.Before(end) {
			latencies = append(latencies, save.latency.Seconds()*1e3)
		}
	}
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Printf("%-15s %4.0f s %6d saves   p50 %5.1f   p99 %6.1f   max %7.1f ms\n",
		phase, end.Sub(start).Seconds(), count, latencies[count/2], latencies[count*99/100], latencies[count-1])
}

func restartGroup(cluster *testcluster.Cluster, nodes []*testcluster.Node, binary string) {
	command := []string{"node", "ok-to-stop"}
	for _, node := range nodes {
		command = append(command, node.Host)
	}
	cluster.RetryCommand(command...)
	cluster.StopTogether(nodes)
	for _, node := range nodes {
		node.Binary = binary
		node.Start()
	}
	for _, node := range nodes {
		node.WaitUntilReady()
	}
}

// BenchmarkRollingUpgrade takes 12 hosts forward, back, forward and through the finalization, with the documented
// procedure. It fails if a request does, or if a file is lost.
func BenchmarkRollingUpgrade(b *testing.B) {
	const steadyDuration = 12 * time.Second
	previous := requirePreviousBinary(b)
	cluster := testcluster.Start(b, testcluster.Config{
		NodeCount: 12, ZoneCount: 3, Binary: previous, HasDefaultIntervals: true, ServeFlags: []string{"--split-rows=2000"},
	})
	cluster.InstallCurrentBinary()
	// restartHosts stops together the hosts that have the same result of getGroup.
	restartHosts := func(binary string, getGroup func(*testcluster.Node) string) func() {
		groups := map[string][]*testcluster.Node{}
		for _, node := range cluster.Nodes {
			groups[getGroup(node)] = append(groups[getGroup(node)], node)
		}
		return func() {
			for _, nodes := range groups {
				restartGroup(cluster, nodes, binary)
			}
		}
	}
	getHost := func(node *testcluster.Node) string { return node.Host }
	getZone := func(node *testcluster.Node) string { return node.Zone }
	wait := func() { time.Sleep(steadyDuration) }
	phases := []struct {
		name string
		run  func()
	}{
		{"warm-up", wait},
		{"old", wait},
		{"old restarts", restartHosts(previous, getHost)},
		{"forward", restartHosts("", getHost)},
		{"back", restartHosts(previous, getHost)},
		{"forward again", restartHosts("", getHost)},
		{"back by zone", restartHosts(previous, getZone)},
		{"forward by zone", restartHosts("", getZone)},
		{"new", wait},
		{"finalization", func() {
			_, err := cluster.RunCommand("upgrade", "finalize")
			require.NoError(b, err)
			time.Sleep(steadyDuration / 4)
		}},
		{"finalized", wait},
	}
	load, times := startOpenLoad(b, cluster), []time.Time{time.Now()}
	for _, phase := range phases {
		phase.run()
		times = append(times, time.Now())
	}
	load.stop()
	cluster.WaitForConvergence()
	require.NoError(b, testcluster.RunParallel(len(load.saves), 32, func(index int) error {
		return load.verifyFile(&load.saves[index])
	}))
	for index, phase := range phases {
		load.printLatencies(phase.name, times[index], times[index+1])
	}
}
