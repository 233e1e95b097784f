package multiraft

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestOverlappingRequestsForScatteredKeysShareEntries(t *testing.T) {
	for name, test := range map[string]struct {
		hasScatteredKeys    bool
		requestCount        int
		roundTrip           time.Duration
		expectedEntryCount  uint64
		expectedLongestWait time.Duration
	}{
		"ordered keys":   {false, 8, 10 * time.Millisecond, 8, 0},
		"two requests":   {true, 2, 10 * time.Millisecond, 2, 0},
		"many requests":  {true, 8, 10 * time.Millisecond, 3, 8 * time.Millisecond},
		"distant voters": {true, 8, 60 * time.Millisecond, 3, maxGroupingDelay},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				c.hasScatteredKeys = test.hasScatteredKeys
				c.restartNodes()
				c.incrementCounter("a", 1)
				c.waitUntilIdle()
				c.network.SetFaults(rpctest.Faults{MinDelay: test.roundTrip / 2})
				firstIndex, waits := c.getLastIndex(1), make([]time.Duration, test.requestCount)
				var requests sync.WaitGroup
				for index := range waits {
					time.Sleep(time.Millisecond)
					requests.Go(func() {
						start := time.Now()
						c.incrementCounter(shard.Key(fmt.Sprint("key", index)), 1)
						waits[index] = time.Since(start) - 2*test.roundTrip
					})
				}
				requests.Wait()
				require.Equal(c, test.expectedEntryCount, c.getLastIndex(1)-firstIndex)
				require.Equal(c, test.expectedLongestWait, slices.Max(waits))
			})
		})
	}
}

func TestScatteredKeysOfOneRequestCountAsLessLoad(t *testing.T) {
	for _, test := range []struct {
		hasScatteredKeys        bool
		keyCount, expectedCount int
	}{{false, 9, 9}, {true, 1, 1}, {true, 4, 1}, {true, 9, 3}} {
		r := &replica{machine: newCounterMachine(nil)}
		r.machine.HasScatteredKeys = test.hasScatteredKeys
		r.recordLoad(make([]routing.Operation, test.keyCount))
		require.EqualValues(t, test.expectedCount, (&Leader{replica: r}).TakeLoadSample().OperationCount, test)
	}
}
