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
)

// lookupStaggerer delays each lookup by stagger more than the last, and counts the probes.
type lookupStaggerer struct {
	rpc.Transport
	stagger                 time.Duration
	lookupCount, probeCount atomic.Int64
}

func (s *lookupStaggerer) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if index.IsClaimRequest(request) {
		core.Sleep(ctx, time.Duration(s.lookupCount.Add(1))*s.stagger)
	} else if probe.IsProbeRequest(request) {
		s.probeCount.Add(1)
	}
	return s.Transport.Call(ctx, address, request)
}

// runStaggeredBatch has node 3 link a batch of duplicates, and calls test while that runs.
func runStaggeredBatch(t *testing.T, stagger time.Duration, test func(c testCluster, s *lookupStaggerer)) {
	staggerer := &lookupStaggerer{stagger: stagger}
	runCluster(t, func(c testCluster) {
		c.WaitForBalancedLeaders()
		puts, _ := generateTree("a", 100)
		duplicates, _ := generateTree("b", 100)
		c.requireSaved(c.getVolume(0).PutAll(c.Context(), puts))
		time.Sleep(2 * time.Second)
		staggerer.lookupCount.Store(0)
		staggerer.probeCount.Store(0)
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
	runStaggeredBatch(t, time.Millisecond, func(c testCluster, s *lookupStaggerer) {
		time.Sleep(10 * time.Millisecond)
		require.Greater(c, s.lookupCount.Load(), int64(1))
		require.LessOrEqual(c, s.probeCount.Load(), int64(len(c.Nodes)-1))
	})
}

func TestLateLookupDelaysItsBatchBySuspicionDelay(t *testing.T) {
	runStaggeredBatch(t, time.Second, func(c testCluster, _ *lookupStaggerer) {
		time.Sleep(rpc.SuspicionDelay + time.Millisecond)
		listing, err := c.getVolume(0).List(c.Context(), core.ListRequest{Prefix: "b/"})
		require.NoError(c, err)
		require.NotEmpty(c, listing.Files)
	})
}
