package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapTargetFollowsCachesAndLoad(t *testing.T) {
	const mib = 1 << 20
	for name, test := range map[string]struct {
		sample      heapSample
		expectedMiB float64
	}{
		"idle":             {heapSample{10 * mib, 5 * mib, mib / 20}, 13},
		"empty caches":     {heapSample{10 * mib, 5 * mib, 100 * mib}, 84},
		"half-full caches": {heapSample{300 * mib, 20 * mib, 100 * mib}, 664},
		"full caches":      {heapSample{560 * mib, 20 * mib, 100 * mib}, 768},
		"many requests":    {heapSample{1500 * mib, 900 * mib, 100 * mib}, 2464},
	} {
		target := test.sample.liveBytes * (1 + float64(test.sample.computeGCPercent(512*mib))/100)
		require.InEpsilon(t, test.expectedMiB, target/mib, 0.02, name)
	}
}
