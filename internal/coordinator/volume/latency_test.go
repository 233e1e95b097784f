package volume_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

var latencySaveCount = flag.Int("latency-saves", 0, "the number of new files of TestMeasureLatency, which is skipped without it")

// The delays approximate a round trip and an fsync on the shared VMs of journal/full-size.md.
const (
	latencyNodeCount = 40
	syncDuration     = 2 * time.Millisecond
	meanPauseGap     = 500 * time.Millisecond
	medianPause      = 15 * time.Millisecond
)

var echoMethod = rpc.NewMethod[codec.Empty, codec.Empty]("test.echo")

// latencyLog holds the durations of each kind of request.
type latencyLog struct {
	mu        sync.Mutex
	durations map[string][]time.Duration
}

func (l *latencyLog) measureRequest(t *testing.T, kind string, send func() error) {
	duration := measureDuration(func() { assert.NoError(t, send(), kind) })
	l.mu.Lock()
	defer l.mu.Unlock()
	l.durations[kind] = append(l.durations[kind], duration)
}

func (l *latencyLog) formatPercentiles(kind string) string {
	sorted := slices.Sorted(slices.Values(l.durations[kind]))
	getPercentile := func(percent int) float64 { return sorted[len(sorted)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("%s: p50 %.1f ms, p90 %.1f, p99 %.1f", kind, getPercentile(50), getPercentile(90), getPercentile(99))
}

// pauseRandomly holds the traffic of address for log-normal times, until ctx ends.
func pauseRandomly(ctx context.Context, network *rpctest.Network, address string) {
	for core.Sleep(ctx, time.Duration(rand.ExpFloat64()*float64(meanPauseGap))) {
		network.Pause(address)
		time.Sleep(time.Duration(math.Exp(rand.NormFloat64()) * float64(medianPause)))
		network.Resume(address)
	}
}

// TestMeasureLatency prints the latencies of single requests in simulated time, in which only the network, the fsyncs of
// blobs and the pauses of hosts take any. It shows the effect of serial steps, which a cluster on loopback hides. Pebble can
// hold a mutex during an fsync, so a delay there would stop that time.
func TestMeasureLatency(t *testing.T) {
	if *latencySaveCount == 0 {
		t.Skip("needs -latency-saves")
	}
	synctest.Test(t, func(t *testing.T) {
		var isMeasuring atomic.Bool
		getSyncDelay := func(*node.Config) time.Duration {
			if isMeasuring.Load() {
				return syncDuration
			}
			return 0
		}
		c := testCluster{t, nodetest.Start(t, latencyNodeCount, delayBlobSyncs(getSyncDelay), func(config *node.Config) {
			config.Balance.SplitRows, config.Maintenance.ReclaimDelay = 600, 2*time.Minute
		})}
		formatPath := func(name string) core.Path { return core.Path(fmt.Sprintf("%04d/%s", rand.IntN(10000), name)) }
		for batch := range 16 {
			puts := make([]volume.BufferedPut, 500)
			for index := range puts {
				name := fmt.Sprint("fill-", batch, "-", index)
				puts[index].Path, puts[index].Data = formatPath(name), []byte(name)
			}
			c.requireSaved(c.getVolume(batch).PutAll(t.Context(), puts))
		}
		time.Sleep(3 * time.Minute) // The shards split and spread.

		ctx, cancel := context.WithCancel(t.Context())
		var pauses, files sync.WaitGroup
		for index, member := range c.Nodes {
			echoMethod.Handle(member.Endpoint, func(context.Context, *codec.Empty) (*codec.Empty, error) { return &codec.Empty{}, nil })
			pauses.Go(func() { pauseRandomly(ctx, c.Network, c.Addresses[index]) })
		}
		c.Network.SetFaults(rpctest.Faults{MinDelay: 500 * time.Microsecond, MaxDelay: 3 * time.Millisecond})
		isMeasuring.Store(true)
		log := &latencyLog{durations: map[string][]time.Duration{}}
		for index := range *latencySaveCount {
			time.Sleep(time.Duration(rand.ExpFloat64() * float64(5*time.Millisecond)))
			files.Go(func() {
				name, order := fmt.Sprint("file-", index), rand.Perm(len(c.Nodes))
				path := formatPath(name)
				saveThrough := func(coordinator int) func() error {
					return func() error {
						_, err := c.getVolume(coordinator).Put(ctx, newPut(path, []byte(name)))
						return err
					}
				}
				log.measureRequest(t, "round trip", func() error {
					_, err := echoMethod.Call(ctx, c.Nodes[order[0]].Endpoint, c.Nodes[order[1]].ID(), &codec.Empty{})
					return err
				})
				log.measureRequest(t, "new", saveThrough(order[2]))
				time.Sleep(rand.N(5 * time.Second))
				log.measureRequest(t, "read", func() error {
					_, body, err := c.getVolume(order[3]).Get(ctx, path, nil)
					if err != nil {
						return err
					}
					return body.Close()
				})
				time.Sleep(5 * time.Second)
				path = formatPath(name + "-duplicate")
				log.measureRequest(t, "duplicate", saveThrough(order[4]))
			})
		}
		files.Wait()
		isMeasuring.Store(false)
		cancel()
		pauses.Wait()
		shards := c.Nodes[0].Router.Map()
		t.Logf("%d namespace and %d index shards", len(shards.List(shard.Namespace)), len(shards.List(shard.Index)))
		for _, kind := range []string{"round trip", "new", "duplicate", "read"} {
			t.Log(log.formatPercentiles(kind))
		}
	})
}
