package node_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// syncBlocker keeps a node from learning of changes to the members.
type syncBlocker struct {
	rpc.Transport
	isBlocked func() bool
}

func (b syncBlocker) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if b.isBlocked() && bytes.Contains(request, []byte("control.sync")) {
		return nil, core.ErrUnavailable
	}
	return b.Transport.Call(ctx, address, request)
}

func TestStaleCoordinatorDoesNotCountOnALostNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var staleAddress atomic.Value
		cluster := nodetest.Start(t, 6, func(config *node.Config) {
			config.Transport = syncBlocker{
				config.Transport, func() bool { return staleAddress.Load() == config.Address },
			}
		})
		time.Sleep(time.Minute)
		controlShard, _ := cluster.Nodes[0].Router.Map().Lookup(shard.Control, "")
		hasControlReplica := func(member *node.Node) bool {
			_, ok := controlShard.FindReplica(member.ID())
			return ok
		}
		survivor := cluster.Nodes[slices.IndexFunc(cluster.Nodes, hasControlReplica)]
		others := slices.DeleteFunc(slices.Clone(cluster.Nodes), hasControlReplica)
		coordinator, lost := others[0], others[1]
		saveFiles(t, lost, "a")
		for _, follower := range others {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			follower.Drain(ctx)
			require.NoError(t, ctx.Err(), "the handover chose a node that is draining too")
			cancel()
		}
		staleAddress.Store(cluster.Addresses[slices.Index(cluster.Nodes, coordinator)])
		time.Sleep(3 * time.Second)
		link := volume.LinkRequest{Target: volume.Target{Path: "b"}, Fingerprint: sha256.Sum256([]byte("a/0")), Size: 3}
		_, err := coordinator.Volume.Link(t.Context(), link) // caches the entry
		require.NoError(t, err)

		// A node that is declared lost would refuse the probe. This one answers, as if it had done so just before.
		require.NoError(t, survivor.Control.SetRole(t.Context(), lost.ID(), core.Removed))
		time.Sleep(100 * time.Millisecond)
		_, err = coordinator.Volume.Link(t.Context(), link)
		require.ErrorIs(t, err, core.ErrOutcomeUnknown)
		require.ErrorContains(t, err, lost.ID().String())

		require.NoError(t, coordinator.Mirror.Refresh(t.Context()))
		_, err = coordinator.Volume.Link(t.Context(), link)
		require.NoError(t, err)
	})
}
