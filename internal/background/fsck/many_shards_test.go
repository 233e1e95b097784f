package fsck_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestFsckTakesFewerRoundTripsThanThereAreShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, roundTripTime = 150, 20 * time.Millisecond
		c := nodetest.Start(t, 3, func(config *node.Config) {
			config.Balance.SplitRows, config.Balance.CheckInterval = 4, 500*time.Millisecond
		})
		for number := range fileCount {
			body := fmt.Sprintf("%03d", number)
			_, err := c.Nodes[0].Volume.Put(t.Context(), volume.PutRequest{
				Target: volume.Target{Path: core.Path(body)}, Body: strings.NewReader(body), Size: 3,
			})
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		shardCount := len(c.Nodes[0].Mirror.ListDirectory())
		require.Greater(t, shardCount, 100)

		c.Network.SetFaults(rpctest.Faults{MinDelay: roundTripTime / 2, MaxDelay: roundTripTime / 2})
		start := time.Now()
		report, err := c.Nodes[0].Fsck.Run(t.Context(), false)
		require.NoError(t, err)
		t.Logf("%d shards took %s", shardCount, time.Since(start))
		require.Less(t, time.Since(start), time.Duration(shardCount)*roundTripTime)
		require.Empty(t, report.Problems)
		require.Equal(t, []int64{fileCount, fileCount, fileCount}, []int64{report.LinkCount, report.RefCount, report.EntryCount})
	})
}

// The leaders change every second, and an audit is due after at least ten.
func TestScrubsEndDespiteFrequentElections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isElecting atomic.Bool
		transferLeaderships := func(ctx context.Context, leader *multiraft.Leader) {
			for core.Sleep(ctx, time.Second) {
				if descriptor := leader.GetStatus().Descriptor; isElecting.Load() && descriptor.Kind != shard.Control {
					leader.TransferLeadership(descriptor.Replicas[rand.N(len(descriptor.Replicas))].Node)
				}
			}
		}
		f := newFixture(t, func(config *node.Config) {
			config.Maintenance.AuditInterval, config.Maintenance.AuditsPerScrub = auditInterval, 1
			config.NewFrontEndTask = func(*node.Node) multiraft.Task { return transferLeaderships }
		})
		isElecting.Store(true)
		require.NoError(t, f.raiseRefCount())
		orphan := f.ref
		orphan.ID[0]++
		f.index = index.NewClient(f.Nodes[0].Router)
		require.NoError(t, f.index.RestoreRefs(t.Context(), []index.Ref{orphan}, nil))
		time.Sleep(12 * auditInterval)

		require.Len(t, f.Nodes[0].Mirror.ListDamage(shard.Index), 1)
		missing, err := f.index.FindMissingRefs(t.Context(), []index.Ref{f.ref, orphan})
		require.NoError(t, err)
		require.Equal(t, []index.Ref{orphan}, missing)
	})
}
