package node_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestDrainAndRemoveMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		leaving, staying := cluster.Nodes[0], cluster.Nodes[1]
		saveFiles(t, leaving, "a")
		require.ErrorContains(t, staying.RemoveMember(t.Context(), leaving.ID()), "is active")
		require.ErrorIs(t, staying.RemoveMember(t.Context(), 7), core.ErrNotFound)
		require.NoError(t, staying.DrainMember(t.Context(), leaving.ID()))
		require.ErrorContains(t, staying.DrainMember(t.Context(), staying.ID()), "add a host first")

		cluster.WaitUntil(func() error { return staying.RemoveMember(t.Context(), leaving.ID()) })
		require.ErrorContains(t, leaving.WaitForEviction(t.Context()), "was removed")
		cluster.StopNode(0)
		require.ErrorContains(t, cluster.StartNode(0), "was removed")
		requireFiles(t, staying, "a")
		waitForConvergence(t, cluster, staying)
	})
}

// heartbeatDelayer makes the mirror of every node but the control leader lag.
type heartbeatDelayer struct{ rpc.Transport }

func (d heartbeatDelayer) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if bytes.Contains(request, []byte("control.sync")) {
		defer core.Sleep(ctx, 200*time.Millisecond)
	}
	return d.Transport.Call(ctx, address, request)
}

func isControlLeader(member *node.Node) bool {
	return slices.ContainsFunc(member.Shards.ListStatuses(), func(status multiraft.Status) bool {
		return status.IsLeader && status.Descriptor.Kind == shard.Control
	})
}

func TestOnlyOneOfTwoDrainsIsAccepted(t *testing.T) {
	for name, concurrency := range map[string]int{"consecutive": 1, "simultaneous": 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := nodetest.Start(t, 3, func(config *node.Config) {
					config.Transport = heartbeatDelayer{config.Transport}
				})
				time.Sleep(time.Minute)
				cluster.Network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond})
				var drains errgroup.Group
				drains.SetLimit(concurrency)
				// Each node drains itself, so the mirror of the second lacks the first drain.
				for _, member := range slices.DeleteFunc(slices.Clone(cluster.Nodes), isControlLeader) {
					drains.Go(func() error { return member.DrainMember(t.Context(), member.ID()) })
				}
				require.ErrorContains(t, drains.Wait(), "add a host first")
				require.NoError(t, cluster.Nodes[0].Mirror.Refresh(t.Context()))
				members, _ := cluster.Nodes[0].Mirror.ListMembers()
				require.Len(t, slices.DeleteFunc(slices.Clone(members), func(member core.Member) bool {
					return member.Role == core.Active
				}), 1)
			})
		})
	}
}

func TestRemoveIsRefusedForTheOnlyCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 2, func(config *node.Config) { config.Balance.LargeClusterHosts = 5 })
		saveFiles(t, cluster.Nodes[0], "a")
		for range 3 {
			cluster.AddNode()
		}
		time.Sleep(20 * time.Second)
		holder := cluster.Nodes[0].ID()
		cluster.StopNode(0)
		cluster.StopNode(1)
		time.Sleep(5 * time.Minute)
		require.ErrorContains(t, cluster.Nodes[2].RemoveMember(t.Context(), holder), "needed copy")
	})
}

func TestRestartedNodeServesWithoutControlQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var blockedShard atomic.Uint64
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Transport = shardBlocker{config.Transport, &blockedShard}
		})
		saveFiles(t, cluster.Nodes[0], "a")
		time.Sleep(10 * time.Second)
		cluster.Nodes[2].Drain(t.Context())
		cluster.StopNode(2)
		controlShard, _ := cluster.Nodes[0].Router.Map().Lookup(shard.Control, "")
		blockedShard.Store(uint64(controlShard.ID))
		time.Sleep(time.Minute)

		require.NoError(t, cluster.StartNode(2))
		cluster.WaitUntilReady()
		requireFiles(t, cluster.Nodes[2], "a")
		saveFiles(t, cluster.Nodes[2], "b")
		require.ErrorIs(t, cluster.Nodes[2].Mirror.Refresh(t.Context()), core.ErrUnavailable)
	})
}

// shardBlocker drops the Raft messages of one shard, which it recognizes by the shard's ID.
type shardBlocker struct {
	rpc.Transport
	shard *atomic.Uint64
}

func (b shardBlocker) Send(address string, message []byte) {
	if id := shard.ID(b.shard.Load()); id == 0 || !bytes.Contains(message, codec.Encode(&id)) {
		b.Transport.Send(address, message)
	}
}

func TestForcedRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 4)
		time.Sleep(time.Minute)
		controlShard, _ := cluster.Nodes[0].Router.Map().Lookup(shard.Control, "")
		lost := []core.NodeID{controlShard.Replicas[0].Node, controlShard.Replicas[1].Node}
		isLost := func(member *node.Node) bool { return member != nil && slices.Contains(lost, member.ID()) }
		lostIndex := slices.IndexFunc(cluster.Nodes, isLost)
		survivorIndex := slices.IndexFunc(cluster.Nodes, func(member *node.Node) bool { return !isLost(member) })
		saveFiles(t, cluster.Nodes[survivorIndex], "a")
		_, err := cluster.Nodes[survivorIndex].ForceRecovery(t.Context(), lost)
		require.ErrorContains(t, err, "is running")
		require.False(t, cluster.Nodes[survivorIndex].Control.IsReclaimSuspended())

		time.Sleep(time.Second)
		for range lost {
			cluster.StopNode(slices.IndexFunc(cluster.Nodes, isLost))
		}
		_, err = cluster.Nodes[survivorIndex].ForceRecovery(t.Context(), lost[:1])
		require.ErrorContains(t, err, "declare it lost too")
		forcedCount, err := cluster.Nodes[survivorIndex].ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		require.Positive(t, forcedCount)
		time.Sleep(time.Minute)

		cluster.StopNode(survivorIndex)
		require.NoError(t, cluster.StartNode(survivorIndex))
		cluster.WaitUntilReady()
		survivor := cluster.Nodes[survivorIndex]
		require.True(t, survivor.Control.IsReclaimSuspended())
		requireFiles(t, survivor, "a")
		saveFiles(t, survivor, "b")

		require.NoError(t, cluster.StartNode(lostIndex))
		require.ErrorContains(t, cluster.Nodes[lostIndex].WaitForEviction(t.Context()), "declared lost")
		cluster.StopNode(lostIndex)

		require.NoError(t, survivor.ResumeReclamation(t.Context()))
		require.False(t, survivor.Control.IsReclaimSuspended())
		waitForConvergence(t, cluster, survivor)
	})
}
