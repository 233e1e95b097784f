package content

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBulkGatePacesBlocksOnlyDuringBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := bulkGate{permit: make(chan struct{}, 1)}
		timeBlocks := func(blockCount int) time.Duration {
			start := time.Now()
			var transfers sync.WaitGroup
			for range blockCount {
				transfers.Go(func() { gate.waitForPermit(t.Context()) })
			}
			transfers.Wait()
			return time.Since(start)
		}
		gate.addSaves(backlogSaveCount - 1)
		require.Zero(t, timeBlocks(10))
		gate.addSaves(1)
		require.Equal(t, 10*bulkInterval, timeBlocks(10))
		gate.addSaves(1 - backlogSaveCount)
		require.InDelta(t, maxBulkDelay, timeBlocks(1000), float64(bulkInterval))
		time.AfterFunc(5*bulkInterval/2, func() { gate.addSaves(-1) })
		require.Equal(t, 3*bulkInterval, timeBlocks(1000))
		require.Zero(t, timeBlocks(10))
	})
}
