package volume_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestRetriesWithTimeoutFinishAConcatenation(t *testing.T) {
	runCluster(t, func(c testCluster) {
		time.Sleep(time.Minute) // A claim is lost when its index leader changes, as it does in a new cluster.
		const timeout = 400 * time.Millisecond
		data := generateData(4 << 20)
		parts := []core.File{c.putFile(0, "1", data[:2<<20]).File, c.putFile(1, "2", data[2<<20:]).File}
		c.Network.SetFaults(rpctest.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
		var attempts sync.WaitGroup
		defer attempts.Wait()
		var isAcknowledged atomic.Bool
		var lateCount atomic.Int64
		for attempt := 0; !isAcknowledged.Load(); attempt++ {
			require.Less(t, attempt, 50)
			ctx, cancel := context.WithTimeout(c.Context(), timeout)
			attempts.Go(func() {
				defer cancel()
				_, err := c.getVolume(attempt).Concatenate(ctx, volume.Target{Path: "whole"}, parts)
				if err == nil && ctx.Err() == nil {
					isAcknowledged.Store(true)
				} else if err == nil {
					lateCount.Add(1)
				}
			})
			time.Sleep(timeout)
		}
		require.Positive(t, lateCount.Load(), "the first attempt must outlast its timeout")
		c.requireContent(0, "whole", data)
	}, useTinyBlocks)
}

func TestRetryOfAConcatenationHashesNothing(t *testing.T) {
	var isSlow atomic.Bool
	const readDelay = 5 * time.Second
	runCluster(t, func(c testCluster) {
		data := generateData(4 << 20)
		parts := []core.File{c.putFile(0, "1", data[:2<<20]).File, c.putFile(1, "2", data[2<<20:]).File}
		first, err := c.getVolume(0).Concatenate(c.Context(), volume.Target{Path: "whole"}, parts)
		require.NoError(t, err)
		isSlow.Store(true)
		defer isSlow.Store(false)
		start := time.Now()
		second, err := c.getVolume(1).Concatenate(c.Context(), volume.Target{Path: "whole"}, parts)
		require.NoError(t, err)
		require.Less(t, time.Since(start), readDelay)
		require.Equal(t, first.File.GetETag(), second.File.GetETag())
	}, func(config *node.Config) { delayBlobReads(config, readDelay, isSlow.Load) })
}
