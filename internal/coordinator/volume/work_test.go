//go:build !race

package volume_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// The counters of workCounts.
const (
	stateWrites = iota
	logWrites
	pointReads
	proposals
	peerFrames
	// The remaining counters cover the whole process, with the network and the disks in memory.
	goroutines
	allocations
	counterCount
)

var counterNames = [counterCount]string{
	"state writes", "log writes", "point reads", "proposals", "peer frames", "goroutines", "allocations",
}

// workCounts are sums over all nodes.
type workCounts [counterCount]float64

// frameCounter counts messages, requests and responses.
type frameCounter struct {
	rpc.Transport
	count *atomic.Int64
}

func (c frameCounter) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	c.count.Add(2)
	return c.Transport.Call(ctx, address, request)
}

func (c frameCounter) Send(address string, message []byte) {
	c.count.Add(1)
	c.Transport.Send(address, message)
}

// workMeter is a cluster of four nodes, each a voter of every shard.
type workMeter struct {
	testCluster
	frameCount *atomic.Int64
	// idleWork is the work of one measurement without requests.
	idleWork workCounts
}

func startWorkMeter(t *testing.T) *workMeter {
	m := &workMeter{frameCount: new(atomic.Int64)}
	m.testCluster = testCluster{t, nodetest.Start(t, 4, func(config *node.Config) {
		config.Transport = frameCounter{config.Transport, m.frameCount}
		// Each pruning causes a checkpoint, which would write the outbox rows of whichever requests precede it.
		config.Shard.ResultRetention = 4 * time.Hour
		config.EpochInterval = 30 * time.Second // Pending blobs are then always looked up after the checkpoint.
	})}
	time.Sleep(2 * time.Minute) // The balancer adds the voters.
	m.idleWork = m.measureWork(func() {})
	return m
}

func (m *workMeter) readCounts() (counts workCounts) {
	for _, member := range m.Nodes {
		work := member.Shards.CountWork()
		counts[stateWrites] += float64(work.StateWrites)
		counts[logWrites] += float64(work.LogWrites)
		counts[pointReads] += float64(work.PointReads)
		counts[proposals] += float64(work.Proposals)
	}
	counts[peerFrames] = float64(m.frameCount.Load())
	samples := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}, {Name: "/gc/heap/allocs:objects"}}
	runtime.ReadMemStats(new(runtime.MemStats)) // flushes the allocations that each processor's cache has yet to report
	metrics.Read(samples)
	counts[goroutines], counts[allocations] = float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64())
	return counts
}

// measureWork includes the delivery of the outboxes, and the last checkpoints.
func (m *workMeter) measureWork(run func()) workCounts {
	// An idle follower may learn a commit after 30 s, and wait as long for the tick that follows the checkpoint's age.
	end, before := time.After(90*time.Second), m.readCounts()
	run()
	<-end
	counts := m.readCounts()
	for counter := range counts {
		counts[counter] -= before[counter] + m.idleWork[counter]
	}
	return counts
}

// requireWork compares the work that run causes for each of fileCount files. The shards' counts must also not fall
// below expected, so that it stays current. The tolerances cover the background tasks, whose timing varies.
func (m *workMeter) requireWork(name string, expected workCounts, fileCount int, run func()) {
	actual := m.measureWork(run)
	for counter, counterName := range counterNames {
		actual[counter] /= float64(fileCount)
		if counter < peerFrames {
			assert.InDelta(m, expected[counter], actual[counter], 0.1+0.05*expected[counter], "%s: %s",
				name, counterName)
		} else {
			assert.LessOrEqual(m, actual[counter], 0.5+1.25*expected[counter], "%s: %s", name, counterName)
		}
	}
	m.Logf("%s: %.2f", name, actual)
}

func formatWorkPath(directory string, index int) core.Path {
	return core.Path(fmt.Sprintf("%s/%04d", directory, index))
}

func formatWorkContent(index int) []byte { return fmt.Appendf(nil, "content %d", index) }

// TestWorkOfSingleRequests runs one client at 200 requests a second.
func TestWorkOfSingleRequests(t *testing.T) {
	const fileCount = 400
	synctest.Test(t, func(t *testing.T) {
		m := startWorkMeter(t)
		requireWork := func(name string, expected workCounts, send func(index int)) {
			m.requireWork(name, expected, fileCount, func() {
				for index := range fileCount {
					send(index)
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		requireWork("new", workCounts{28, 14.4, 11, 2, 15.6, 24, 1120}, func(index int) {
			m.putFile(index, formatWorkPath("new", index), formatWorkContent(index))
		})
		requireWork("duplicate", workCounts{16, 7.35, 9, 1, 9.5, 19, 680}, func(index int) {
			m.putFile(index, formatWorkPath("duplicate", index), formatWorkContent(index))
		})
		// The duplicates have the popularity of the workload small-duplicate.
		popularity := rand.NewZipf(rand.New(rand.NewPCG(1, 0)), 1.1, 1, fileCount/20)
		requireWork("70% duplicates", workCounts{17.2, 9.5, 6.4, 1.3, 11.2, 20, 850}, func(index int) {
			contentIndex := fileCount + index
			if index%10 < 7 {
				contentIndex = int(popularity.Uint64())
			}
			m.putFile(index, formatWorkPath("mixed", index), formatWorkContent(contentIndex))
		})
		requireWork("read", workCounts{0, 0.05, 2, 0, 4.7, 9, 260}, func(index int) {
			m.requireContent(index, formatWorkPath("duplicate", index), formatWorkContent(index))
		})
		requireWork("delete", workCounts{16, 7.3, 13, 1, 6.3, 12, 490}, func(index int) {
			m.deleteFile(formatWorkPath("duplicate", index))
		})
	})
}

// TestWorkOfBatches sends batches of 128 files, five a second.
func TestWorkOfBatches(t *testing.T) {
	const fileCount, batchLength = 2048, 128
	synctest.Test(t, func(t *testing.T) {
		m := startWorkMeter(t)
		coordinator := m.getVolume(3)
		requireWork := func(name, directory string, expected workCounts, send func([]volume.BufferedPut)) {
			puts := make([]volume.BufferedPut, fileCount)
			for index := range puts {
				puts[index].Path, puts[index].Data = formatWorkPath(directory, index), formatWorkContent(index)
			}
			m.requireWork(name, expected, fileCount, func() {
				for batch := range slices.Chunk(puts, batchLength) {
					send(batch)
					time.Sleep(200 * time.Millisecond)
				}
			})
		}
		expected := workCounts{28, 0.48, 11, 0.07, 0.64, 0.9, 380}
		requireWork("new", "new", expected, func(batch []volume.BufferedPut) {
			m.requireSaved(coordinator.PutAll(t.Context(), batch))
		})
		expected = workCounts{16, 0.26, 9.2, 0.04, 0.36, 0.6, 220}
		requireWork("duplicate", "duplicate", expected, func(batch []volume.BufferedPut) {
			m.requireSaved(coordinator.LinkAll(t.Context(), listLinks(batch)))
		})
		expected = workCounts{0, 0, 2, 0, 0.01, 0.03, 70}
		requireWork("read", "duplicate", expected, func(batch []volume.BufferedPut) {
			m.requireTree(3, batch, false)
		})
		expected = workCounts{20, 0.17, 13, 0.02, 0.2, 0.3, 170}
		requireWork("delete", "duplicate", expected, func(batch []volume.BufferedPut) {
			requests := make([]volume.DeleteRequest, len(batch))
			for index := range batch {
				requests[index].Path = batch[index].Path
			}
			require.NoError(t, errors.Join(coordinator.DeleteAll(t.Context(), requests)...))
		})
	})
}
