package node_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// blockRoutes separates the node at index from each of others.
func blockRoutes(cluster *nodetest.Cluster, index int, others ...int) {
	for _, other := range others {
		cluster.Network.SetBlocked(cluster.Addresses[index], cluster.Addresses[other], true)
		cluster.Network.SetBlocked(cluster.Addresses[other], cluster.Addresses[index], true)
	}
}

// Only the witness hears of the twin. It then moves, so the original never calls it and is never refused.
func TestSupersededProcessLearnsOfItsTwinFromACaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const original, other, witness = 0, 1, 2
		cluster := nodetest.Start(t, 3)
		time.Sleep(time.Second)
		twin := cluster.AddDisk(cluster.CopyDisk(original))
		blockRoutes(cluster, twin, original, other)
		blockRoutes(cluster, witness, original, other)
		require.NoError(t, cluster.StartNode(twin))
		time.Sleep(10 * time.Second)
		cluster.StopNode(twin)
		cluster.StopNode(witness)
		cluster.Network.Heal()
		// The witness loses its replicas, whose crash vectors would name the twin.
		cluster.Addresses[witness] = "moved:1"
		replacement := cluster.AddDisk(vfs.NewCrashableMem())
		cluster.Addresses[replacement] = nodetest.FormatAddress(witness)
		require.NoError(t, cluster.StartNode(replacement))
		time.Sleep(20 * time.Second)

		require.NoError(t, cluster.StartNode(witness))
		require.ErrorIs(t, waitForEviction(t, cluster.Nodes[original]), node.ErrSuperseded)
		cluster.StopNode(original)
		require.NoError(t, cluster.StartNode(original))
		cluster.WaitUntilReady()
	})
}

// The disk dates from before the second node joined, so it names one voter for every shard.
func TestOldDiskOfTheFirstNodeElectsNoSecondLeader(t *testing.T) {
	for name, isIsolated := range map[string]bool{"connected": false, "isolated": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := nodetest.StartEmpty(t, 1)
				require.NoError(t, cluster.Nodes[0].Init(t.Context(), cluster.RootToken))
				oldDisk := cluster.CopyDisk(0)
				cluster.AddNode()
				cluster.AddNode()
				cluster.WaitUntilReady()
				saveFiles(t, cluster.Nodes[1], "a")
				cluster.StopNode(0)
				time.Sleep(20 * time.Second)
				// Restarted replicas report, but have no leader that would reach the first node at once.
				cluster.StopNode(1)
				cluster.StopNode(2)
				require.NoError(t, errors.Join(cluster.StartNode(1), cluster.StartNode(2)))

				cluster.Disks[0] = oldDisk
				if isIsolated {
					blockRoutes(cluster, 0, 1, 2)
				}
				require.NoError(t, cluster.StartNode(0))
				for range 300 {
					time.Sleep(10 * time.Millisecond)
					for _, status := range cluster.Nodes[0].Shards.ListStatuses() {
						require.False(t, status.IsLeader && status.Descriptor.CountVoters() == 1)
					}
				}
				cluster.Network.Heal()
				cluster.WaitUntilReady()
				requireFiles(t, cluster.Nodes[0], "a")
				waitForConvergence(t, cluster, cluster.Nodes[0])
			})
		})
	}
}

func clearJoinAddresses(config *node.Config) { config.JoinAddresses = nil }

// The image knows of no peer, and only empty nodes reach it.
func TestOldDiskOfTheFirstNodeFormsNoSecondCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.StartEmpty(t, 1)
		require.NoError(t, cluster.Nodes[0].Init(t.Context(), cluster.RootToken))
		oldDisk := cluster.CopyDisk(0)
		cluster.AddNode()
		cluster.AddNode()
		cluster.WaitUntilReady()
		saveFiles(t, cluster.Nodes[1], "a")

		cluster.StopNode(0)
		cluster.Disks[0] = oldDisk
		blockRoutes(cluster, 0, 1, 2)
		require.NoError(t, cluster.StartNode(0, clearJoinAddresses))
		for range 2 {
			empty := cluster.AddDisk(vfs.NewCrashableMem())
			blockRoutes(cluster, empty, 1, 2)
			require.NoError(t, cluster.StartNode(empty))
		}
		time.Sleep(20 * time.Second)
		require.ErrorContains(t, cluster.Nodes[0].CheckReady(t.Context()), "recover confirm-only-voter")
		requireUnavailable(t, cluster.Nodes[3], "absent")

		cluster.Network.Heal()
		cluster.WaitUntilReady()
		requireFiles(t, cluster.Nodes[0], "a")
		requireFiles(t, cluster.Nodes[3], "a")
	})
}

func TestRestartedFirstNodeContinuesAfterConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.StartEmpty(t, 1)
		operator := cluster.Network.NewTransport("operator:1")
		require.NoError(t, cluster.Nodes[0].Init(t.Context(), cluster.RootToken))
		require.ErrorIs(t, node.CallConfirmOnlyVoter(t.Context(), operator, cluster.Addresses[0]), core.ErrPrecondition)

		cluster.StopNode(0)
		require.NoError(t, cluster.StartNode(0, clearJoinAddresses))
		require.ErrorContains(t, cluster.Nodes[0].Init(t.Context(), cluster.RootToken), "recover confirm-only-voter")
		require.NoError(t, node.CallConfirmOnlyVoter(t.Context(), operator, cluster.Addresses[0]))
		require.NoError(t, cluster.Nodes[0].Init(t.Context(), cluster.RootToken))
		cluster.AddNode()
		cluster.AddNode()
		cluster.WaitUntilReady()
		saveFiles(t, cluster.Nodes[0], "a")
	})
}
