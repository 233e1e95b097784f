package pacing

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBulkGatePacesBlocksOnlyDuringBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := BulkGate{permit: make(chan struct{}, 1)}
		timeBlocks := func(blockCount int) time.Duration {
			start := time.Now()
			var transfers sync.WaitGroup
			for range blockCount {
				transfers.Go(func() { gate.WaitForPermit(t.Context()) })
			}
			transfers.Wait()
			return time.Since(start)
		}
		gate.AddSaves(backlogSaveCount - 1)
		require.Zero(t, timeBlocks(10))
		gate.AddSaves(1)
		require.Equal(t, 10*bulkInterval, timeBlocks(10))
		gate.AddSaves(1 - backlogSaveCount)
		require.InDelta(t, maxBulkDelay, timeBlocks(1000), float64(bulkInterval))
		time.AfterFunc(5*bulkInterval/2, func() { gate.AddSaves(-1) })
		require.Equal(t, 3*bulkInterval, timeBlocks(1000))
		require.Zero(t, timeBlocks(10))
	})
}
