package node_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// All writers save the same new content in each round, so the handovers also discard claims.
func TestHandoversFailNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, handoverInterval = 40, 30 * time.Millisecond
		var isEnabled, isFinished atomic.Bool
		var handoverCount atomic.Int64
		handOver := func(ctx context.Context, leader *multiraft.Leader) {
			for core.Sleep(ctx, handoverInterval) && !isFinished.Load() {
				if replicas := leader.GetStatus().Descriptor.Replicas; isEnabled.Load() {
					leader.TransferLeadership(replicas[rand.IntN(len(replicas))].Node)
				}
			}
			handoverCount.Add(1)
		}
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Shard.Tasks = []multiraft.Task{handOver} })
		cluster.Network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: 3 * time.Millisecond})
		handoverCount.Store(0)
		isEnabled.Store(true)

		var writers sync.WaitGroup
		for position, coordinator := range cluster.Nodes {
			writers.Go(func() {
				path, reader := core.Path(fmt.Sprint(position)), cluster.Nodes[(position+1)%len(cluster.Nodes)]
				for round := range roundCount {
					text := fmt.Sprint("content ", round)
					_, err := coordinator.Volume.Put(t.Context(), volume.PutRequest{
						Target: volume.Target{Path: path}, Body: strings.NewReader(text), Size: int64(len(text)),
					})
					assert.NoError(t, err)
					if _, body, err := reader.Volume.Get(t.Context(), path, nil); assert.NoError(t, err) {
						data, _ := io.ReadAll(body)
						assert.NoError(t, body.Close())
						assert.Equal(t, text, string(data))
					}
				}
				assert.NoError(t, coordinator.Volume.Delete(t.Context(), volume.DeleteRequest{Path: path}))
			})
		}
		writers.Wait()
		isFinished.Store(true)
		require.Greater(t, handoverCount.Load(), int64(roundCount))
		waitForConvergence(t, cluster, cluster.Nodes[0])
	})
}
