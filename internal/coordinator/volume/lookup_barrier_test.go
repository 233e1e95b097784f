package volume_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// lookupStaggerer delays each lookup but the first by stagger more than the last, and counts the probes.
type lookupStaggerer struct {
	rpc.Transport
	stagger                 time.Duration
	lookupCount, probeCount atomic.Int64
}

func (s *lookupStaggerer) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if index.IsClaimRequest(request) {
		core.Sleep(ctx, time.Duration(s.lookupCount.Add(1)-1)*s.stagger)
	} else if probe.IsProbeRequest(request) {
		s.probeCount.Add(1)
	}
	return s.Transport.Call(ctx, address, request)
}

// simulateSlowCalls delays all frames, and gives the node at index the suspicion delay of a saturated cluster.
func (c testCluster) simulateSlowCalls(index int, frameDelay time.Duration) {
	c.Network.SetFaults(rpctest.Faults{MinDelay: frameDelay})
	for range 1000 {
		c.Nodes[index].Endpoint.Silence().RecordCallLatency(time.Second)
	}
}

// runStaggeredBatch has node 3 link a batch of duplicates, and calls test while that runs.
func runStaggeredBatch(t *testing.T, stagger time.Duration, hasSlowCalls bool, test func(c testCluster, s *lookupStaggerer)) {
	staggerer := &lookupStaggerer{stagger: stagger}
	runCluster(t, func(c testCluster) {
		c.WaitForBalancedLeaders()
		puts, _ := generateTree("a", 100)
		duplicates, _ := generateTree("b", 100)
		c.requireSaved(c.getVolume(0).PutAll(c.Context(), puts))
		time.Sleep(2 * time.Second)
		staggerer.lookupCount.Store(0)
		staggerer.probeCount.Store(0)
		if hasSlowCalls {
			c.simulateSlowCalls(3, 5*time.Millisecond)
		}
		outcomes := make(chan []volume.SaveOutcome, 1)
		go func() { outcomes <- c.getVolume(3).LinkAll(c.Context(), listLinks(duplicates)) }()
		test(c, staggerer)
		c.requireSaved(<-outcomes)
	}, func(config *node.Config) {
		config.Maintenance.ReclaimDelay = 2 * time.Minute
		if config.Host == "host-3" {
			staggerer.Transport, config.Transport = config.Transport, staggerer
		}
	})
}

func TestBatchProbesEachHostOnceAfterAllItsLookups(t *testing.T) {
	for stagger, hasSlowCalls := range map[time.Duration]bool{time.Millisecond: false, 80 * time.Millisecond: true} {
		runStaggeredBatch(t, stagger, hasSlowCalls, func(c testCluster, s *lookupStaggerer) {
			time.Sleep(10 * stagger)
			require.Greater(c, s.lookupCount.Load(), int64(1))
			require.LessOrEqual(c, s.probeCount.Load(), int64(len(c.Nodes)-1))
		})
	}
}

func TestLateLookupDelaysItsBatchBySuspicionDelay(t *testing.T) {
	runStaggeredBatch(t, time.Second, false, func(c testCluster, _ *lookupStaggerer) {
		time.Sleep(rpc.SuspicionDelay + time.Millisecond)
		listing, err := c.getVolume(0).List(c.Context(), core.ListRequest{Prefix: "b/"})
		require.NoError(c, err)
		require.NotEmpty(c, listing.Files)
	})
}
