package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func leadsFirstNamespaceShard(member *node.Node) bool {
	return slices.ContainsFunc(member.Shards.ListStatuses(), func(status multiraft.Status) bool {
		return status.Descriptor.Kind == shard.Namespace && status.Descriptor.Start == "" && status.Leader == member.ID()
	})
}

// The node that collected the watermark of the lost side comes to collect that of the survivors.
func TestWatermarkOfTheLostSideIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var nextLeader atomic.Pointer[node.Node]
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Maintenance.ReclaimDelay = time.Hour // so that routine work lags behind the lost side's watermark
			config.Shard.Tasks = []multiraft.Task{func(ctx context.Context, leader *multiraft.Leader) {
				for core.Sleep(ctx, time.Second) {
					if next := nextLeader.Load(); next != nil && leader.GetStatus().Descriptor.Kind == shard.Namespace {
						leader.TransferLeadership(next.ID())
					}
				}
			}}
		})
		for range 3 {
			cluster.AddDisk(vfs.NewCrashableMem())
		}
		partitionCluster(cluster, 1)
		require.NoError(t, errors.Join(cluster.StartNode(3), cluster.StartNode(4), cluster.StartNode(5)))
		time.Sleep(5 * time.Minute)
		for _, member := range cluster.Nodes[1:3] {
			require.NoError(t, member.DrainMember(t.Context(), member.ID()))
		}
		time.Sleep(2 * time.Minute)
		survivor, joined := cluster.Nodes[0], cluster.Nodes[3:]
		collector := joined[slices.IndexFunc(joined, leadsFirstNamespaceShard)]
		epoch := collector.Endpoint.Epochs().Now()
		require.NoError(t, collector.GetWatermarkTracker().WaitUntilAbove(t.Context(), epoch))

		_, err := survivor.ForceRecovery(t.Context(), stopNodes(cluster, 1, 2))
		require.NoError(t, err)
		cluster.Network.Heal()
		cluster.WaitUntilReady()
		require.NoError(t, survivor.DrainMember(t.Context(), survivor.ID()))
		nextLeader.Store(collector)
		cluster.WaitUntil(func() error {
			keys, _ := survivor.Router.Map().Lookup(shard.Namespace, "")
			if _, isReplica := keys.FindReplica(collector.ID()); !isReplica || !leadsFirstNamespaceShard(collector) {
				return fmt.Errorf("node %s does not lead %+v", collector.ID(), keys)
			}
			return nil
		})

		require.NoError(t, collector.GetWatermarkTracker().WaitUntilAbove(t.Context(), epoch))
		header := fsm.Header{Key: "a", ID: core.NewID[core.CommandID](), Epoch: epoch}
		file := core.File{Fingerprint: core.Fingerprint{1}, Size: 1, Ref: core.NewID[core.RefID]()}
		_, err = namespace.NewClient(collector.Router).Link(t.Context(), header, file, namespace.Evidence{}, core.Precondition{})
		require.ErrorIs(t, err, core.ErrFenced)
	})
}
