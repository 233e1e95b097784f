package node_test

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/health"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

type delayedTransport struct {
	rpc.Transport
	delay func()
}

func (d delayedTransport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	d.delay()
	return d.Transport.Call(ctx, address, request)
}

// saveContinuously saves 20 new files per simulated second, through all nodes in turn.
func saveContinuously(t *testing.T, cluster *nodetest.Cluster, duration time.Duration) {
	for index, start := 0, time.Now(); time.Since(start) < duration; index++ {
		name := rand.Text()
		request := volume.PutRequest{
			Target: volume.Target{Path: core.Path(name)}, Body: strings.NewReader(name), Size: int64(len(name)),
		}
		_, err := cluster.Nodes[index%len(cluster.Nodes)].Volume.Put(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(50 * time.Millisecond)
	}
}

func TestSlowHostLosesItsWorkUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay, schedulingDelay atomic.Int64
		cluster := nodetest.Start(t, 4, func(config *node.Config) {
			if config.Address == nodetest.FormatAddress(0) {
				config.Transport = delayedTransport{
					config.Transport, func() { time.Sleep(time.Duration(delay.Load())) },
				}
				config.MeasureSchedulingDelay = func() time.Duration { return time.Duration(schedulingDelay.Load()) }
			}
		})
		slow := cluster.Nodes[0]
		requireSlow := func(isSlow bool) {
			t.Helper()
			recorded, _ := cluster.Nodes[1].Mirror.GetMember(slow.ID())
			require.Equal(t, isSlow, recorded.IsSlow)
			require.Equal(t, isSlow, slow.Health.IsSlow())
			isLeader := func(status multiraft.Status) bool { return status.IsLeader }
			require.Equal(t, !isSlow, slices.ContainsFunc(slow.Shards.ListStatuses(), isLeader))
			blobCount := slow.Blobs.GetUsage().BlobCount
			saveContinuously(t, cluster, time.Second)
			require.Equal(t, !isSlow, slow.Blobs.GetUsage().BlobCount > blobCount)
		}
		time.Sleep(30 * time.Second)
		requireSlow(false)
		delay.Store(int64(2 * time.Millisecond))
		// A saturated processor explains the same delay.
		schedulingDelay.Store(int64(500 * time.Microsecond))
		saveContinuously(t, cluster, 4*time.Second)
		requireSlow(false)
		schedulingDelay.Store(int64(20 * time.Microsecond))
		saveContinuously(t, cluster, 4*time.Second)
		requireSlow(true)
		delay.Store(0)
		time.Sleep(30 * time.Second)
		requireSlow(false)
	})
}

func TestStarvedHostLosesItsLeadersUnlessAllAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var firstLateness, otherLateness atomic.Int64
		cluster := nodetest.Start(t, 4, func(config *node.Config) {
			lateness := &otherLateness
			if config.Address == nodetest.FormatAddress(0) {
				lateness = &firstLateness
			}
			config.SampleProcessor = func(ctx context.Context, _ bool) health.ProcessorSample {
				core.Sleep(ctx, time.Second)
				return health.ProcessorSample{Lateness: time.Duration(lateness.Load()), Utilization: 0.2, ProbeDuration: time.Microsecond}
			}
		})
		isFirstLeading := func() bool {
			return slices.ContainsFunc(cluster.Nodes[0].Shards.ListStatuses(), func(status multiraft.Status) bool { return status.IsLeader })
		}
		firstLateness.Store(int64(50 * time.Millisecond))
		otherLateness.Store(int64(20 * time.Millisecond))
		time.Sleep(30 * time.Second)
		require.True(t, isFirstLeading())
		otherLateness.Store(int64(time.Millisecond))
		time.Sleep(5 * time.Second)
		require.False(t, isFirstLeading())
		firstLateness.Store(0)
		time.Sleep(30 * time.Second)
		require.True(t, isFirstLeading())
	})
}
