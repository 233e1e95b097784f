package retention_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// The reader's estimate is behind by the age of the file, as after the answer of any shard with slow clocks.
func TestReadIsRecordedAlthoughTheEstimateLagsByTheAgeOfTheFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lag atomic.Int64
		nodeCount := 0
		reader := nodetest.Start(t, 3, func(config *node.Config) {
			if nodeCount++; nodeCount < 3 {
				config.Clock = func() time.Time { return time.Now().Add(-time.Duration(lag.Load())) }
			}
		}).Nodes[2]
		setRule(t, reader, core.Policy{MaxAge: 20 * time.Minute, IsSinceRead: true})
		saveInOrder(t, reader, "file")
		time.Sleep(4 * time.Minute)
		lag.Store(int64(5 * time.Minute))
		time.Sleep(time.Minute)
		file := readPath(t, reader, "file")
		require.Less(t, reader.Volume.EstimateMaxAge(file.Modified), time.Minute)
		require.NotZero(t, readPath(t, reader, "file").LastRead)
	})
}
