package volume_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const leaderDelay = time.Second

// claimDelayer delays the lookups at leaders, as their queues do in an overload. The leaders keep their heartbeats.
type claimDelayer struct {
	rpc.Transport
	isSlow *atomic.Bool
}

func (d claimDelayer) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if d.isSlow.Load() && index.IsClaimRequest(request) && !core.Sleep(ctx, leaderDelay) {
		return nil, ctx.Err()
	}
	return d.Transport.Call(ctx, address, request)
}

// runWithLateLeader calls test with two nodes that neither lead the index shard of data nor have cached its entry.
func runWithLateLeader(t *testing.T, data []byte, version core.ClusterVersion, test func(c testCluster, coordinators []int)) {
	var isSlow atomic.Bool
	runCluster(t, func(c testCluster) {
		c.WaitForBalancedLeaders()
		leader := c.waitForIndexLeader(data, -1)
		c.putFile(leader, "old", data)
		time.Sleep(time.Minute)
		isSlow.Store(true)
		test(c, []int{leader + 1, leader + 2})
	}, nodetest.WithVersion(version), func(config *node.Config) {
		config.Transport = claimDelayer{config.Transport, &isSlow}
		config.Maintenance.ReclaimDelay = 2 * time.Minute
	})
}

func measureDuration(operation func()) time.Duration {
	start := time.Now()
	operation()
	return time.Since(start)
}

func TestFollowerAnswersForALateIndexLeader(t *testing.T) {
	data := generateData(1000)
	runWithLateLeader(t, data, core.Version5, func(c testCluster, coordinators []int) {
		require.Less(c, measureDuration(func() {
			require.True(c, c.putFile(coordinators[0], "new", data).Deduplicated)
			c.requireContent(coordinators[1], "old", data)
		}), leaderDelay/4)
	})
}

func TestMissWaitsForTheIndexLeader(t *testing.T) {
	data := generateData(1000)
	runWithLateLeader(t, data, core.Version5, func(c testCluster, _ []int) {
		absent := generateData(1001)
		coordinator := c.waitForIndexLeader(absent, -1) + 1
		require.GreaterOrEqual(c, measureDuration(func() { c.putFile(coordinator, "new", absent) }), leaderDelay)
	})
}

func TestLookupOfVersion4WaitsForTheIndexLeader(t *testing.T) {
	data := generateData(1000)
	runWithLateLeader(t, data, core.Version4, func(c testCluster, coordinators []int) {
		require.GreaterOrEqual(c, measureDuration(func() { c.putFile(coordinators[0], "new", data) }), leaderDelay)
	})
}
