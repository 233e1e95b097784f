package content

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEncodePacerAddsBoundedDelayOnlyDuringSaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockSize = 1e6
		pacer := newEncodePacer(blockSize)
		measureSeconds := func(blockCount int, hasSaves bool) float64 {
			start := time.Now()
			for range blockCount {
				if hasSaves {
					pacer.recordSave()
				}
				require.NoError(t, pacer.waitForBytes(t.Context(), blockSize))
			}
			return time.Since(start).Seconds()
		}
		require.Zero(t, measureSeconds(100, false))
		require.InDelta(t, 180, measureSeconds(100_000, true), 1)
		time.Sleep(time.Minute)
		require.InDelta(t, 10, measureSeconds(160, true), 0.1)
		require.InDelta(t, pacingWindow.Seconds(), measureSeconds(100, false), 0.1)
	})
}
