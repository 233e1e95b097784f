package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func findNodeIndex(cluster *nodetest.Cluster, id core.NodeID) int {
	return slices.IndexFunc(cluster.Nodes, func(n *node.Node) bool { return n != nil && n.ID() == id })
}

func findRunningNode(cluster *nodetest.Cluster) *node.Node {
	return cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(n *node.Node) bool { return n != nil })]
}

// listVoterIndexes describes the first shard of kind.
func listVoterIndexes(t *testing.T, cluster *nodetest.Cluster, kind shard.Kind) (indexes []int) {
	descriptor, err := fsm.Describe(t.Context(), findRunningNode(cluster).Router, kind, "")
	require.NoError(t, err)
	for _, replica := range descriptor.Replicas {
		indexes = append(indexes, findNodeIndex(cluster, replica.Node))
	}
	return indexes
}

func stopNodes(cluster *nodetest.Cluster, indexes ...int) (ids []core.NodeID) {
	for _, index := range indexes {
		ids = append(ids, cluster.Nodes[index].ID())
		cluster.StopNode(index)
	}
	return ids
}

// partitionCluster separates the first nodeCount nodes from the others.
func partitionCluster(cluster *nodetest.Cluster, nodeCount int) {
	for _, inside := range cluster.Addresses[:nodeCount] {
		for _, outside := range cluster.Addresses[nodeCount:] {
			cluster.Network.SetBlocked(inside, outside, true)
			cluster.Network.SetBlocked(outside, inside, true)
		}
	}
}

// The lost nodes keep the quorum of every shard, and so a control leader of their own.
func TestPartitionedMajorityExitsAfterItWasDeclaredLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5, func(config *node.Config) { config.Balance.LargeClusterHosts = 5 })
		time.Sleep(time.Minute)
		var lost []core.NodeID
		for index := 2; index < 5; index++ {
			lost = append(lost, cluster.Nodes[index].ID())
		}
		partitionCluster(cluster, 2)
		time.Sleep(5 * time.Minute)
		_, err := cluster.Nodes[0].ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		require.NoError(t, cluster.Nodes[0].ResumeReclamation(t.Context()))
		saveFiles(t, cluster.Nodes[0], "a")
		cluster.Network.Heal()

		_, err = cluster.Nodes[2].Control.Identify(t.Context(), cluster.Addresses[0])
		require.ErrorContains(t, err, "declared lost")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for index := 2; index < 5; index++ {
			require.ErrorContains(t, cluster.Nodes[index].WaitForEviction(ctx), "declared lost")
			cluster.StopNode(index)
			require.ErrorContains(t, cluster.StartNode(index), "declared lost")
		}
		requireFiles(t, cluster.Nodes[1], "a")
	})
}

func TestRefusedRecoveryDoesNotAffectALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		cluster.StopNode(1)
		time.Sleep(time.Minute)
		lost := stopNodes(cluster, 2)
		time.Sleep(time.Minute)
		_, err := cluster.Nodes[0].ForceRecovery(t.Context(), lost)
		require.Error(t, err)
		require.NoError(t, errors.Join(cluster.StartNode(1), cluster.StartNode(2)))
		cluster.WaitUntilReady()

		partitionCluster(cluster, 1)
		time.Sleep(time.Minute)
		saveFiles(t, cluster.Nodes[1], "a")
		lost = stopNodes(cluster, 1, 2)[:1]
		cluster.Network.Heal()
		require.NoError(t, cluster.StartNode(2))
		forcedCount, err := cluster.Nodes[0].ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		require.Zero(t, forcedCount)
		requireFiles(t, cluster.Nodes[0], "a")
	})
}

func TestVoterThatMissedTheRecoveryDoesNotWaitForTheLostNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		saveFiles(t, cluster.Nodes[0], "a")
		require.NoError(t, cluster.Nodes[0].Control.RecordLoss(t.Context(), stopNodes(cluster, 2)))
		cluster.StopNode(1)
		require.NoError(t, cluster.StartNode(1))
		requireFiles(t, cluster.Nodes[0], "a")
	})
}

func TestRecoveryRestoresControlFromAMirror(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 6)
		time.Sleep(5 * time.Minute)
		token := cluster.CreateToken(cluster.RootToken.Grants)
		time.Sleep(5 * time.Second)
		lost := stopNodes(cluster, listVoterIndexes(t, cluster, shard.Control)...)
		survivor := findRunningNode(cluster)
		_, _, err := survivor.AbandonLostRanges(t.Context(), lost) // Another shard may have the same voters.
		require.NoError(t, err)
		cluster.WaitUntilReady()
		require.NoError(t, survivor.Control.RevokeToken(t.Context(), token.ID))
		require.NoError(t, survivor.ResumeReclamation(t.Context()))
		saveFiles(t, survivor, "a")
	})
}

func TestRecoveryKeepsARevocationThatOnlyAMirrorHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5)
		time.Sleep(5 * time.Minute)
		token, voters := cluster.CreateToken(cluster.RootToken.Grants), listVoterIndexes(t, cluster, shard.Control)
		time.Sleep(5 * time.Second)
		cluster.StopNode(voters[0])
		require.ErrorContains(t, findRunningNode(cluster).Control.RevokeToken(t.Context(), token.ID), "is revoked")
		time.Sleep(10 * time.Second)
		lost := stopNodes(cluster, voters[1:]...)
		require.NoError(t, cluster.StartNode(voters[0]))
		time.Sleep(10 * time.Second)
		survivor := cluster.Nodes[voters[0]]
		_, err := survivor.ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		_, err = survivor.Mirror.LookupToken(t.Context(), token.ID)
		require.ErrorIs(t, err, core.ErrUnauthenticated)
	})
}

func TestWhollyLostShardIsAbandonedOnlyOnRequest(t *testing.T) {
	for kind, expectedRange := range map[shard.Kind]string{
		shard.Namespace: "the paths from the first to the last",
		shard.Index:     "the index entries of the hashes from the first",
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := nodetest.Start(t, 6)
			time.Sleep(5 * time.Minute)
			lost := stopNodes(cluster, listVoterIndexes(t, cluster, kind)...)
			survivor := findRunningNode(cluster)
			_, err := survivor.ForceRecovery(t.Context(), lost)
			require.ErrorIs(t, err, core.ErrPrecondition)
			require.ErrorContains(t, err, expectedRange)
			require.Empty(t, survivor.Endpoint.Losses().ListNodes(), "the nodes may still return")

			_, abandoned, err := survivor.AbandonLostRanges(t.Context(), lost)
			require.NoError(t, err)
			require.Contains(t, strings.Join(abandoned, ";"), expectedRange)
			cluster.WaitUntilReady()
			require.NoError(t, survivor.ResumeReclamation(t.Context()))
			saveFiles(t, survivor, "a")
			waitForConvergence(t, cluster, survivor)
		})
	}
}

func TestReadOfContentOnLostNodesFailsDefinitely(t *testing.T) {
	for nodeCount, isCoded := range map[int]bool{4: false, 8: true} {
		synctest.Test(t, func(t *testing.T) {
			cluster, data := nodetest.Start(t, nodeCount), make([]byte, 1200<<10)
			_, _ = rand.Read(data)
			_, err := cluster.Nodes[0].Volume.Put(t.Context(), volume.PutRequest{
				Target: volume.Target{Path: "a"}, Body: bytes.NewReader(data), Size: int64(len(data)),
			})
			require.NoError(t, err)
			time.Sleep(2 * time.Minute)
			stored, _, err := cluster.Nodes[0].LocateContent(t.Context(), sha256.Sum256(data))
			require.NoError(t, err)
			require.Equal(t, isCoded, stored.Encoding != nil)
			var lost []core.NodeID
			for _, location := range stored.ListLocations()[:nodeCount/2] {
				lost = append(lost, stopNodes(cluster, findNodeIndex(cluster, location.Node))...)
			}
			survivor := findRunningNode(cluster)
			_, err = survivor.ForceRecovery(t.Context(), lost)
			require.NoError(t, err)
			selectFirstByte := func(core.File) (volume.Range, error) { return volume.Range{Length: 1}, nil }
			for _, selected := range []volume.RangeSelector{nil, selectFirstByte} {
				_, _, err = survivor.Volume.Get(t.Context(), "a", selected)
				require.ErrorIs(t, err, core.ErrCorrupt)
			}
		})
	}
}

func TestLostNodeCannotEvictOthersThroughAMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5, func(config *node.Config) { config.Balance.LargeClusterHosts = 5 })
		time.Sleep(time.Minute)
		partitionCluster(cluster, 2)
		time.Sleep(time.Minute)
		majority := []core.NodeID{cluster.Nodes[2].ID(), cluster.Nodes[3].ID(), cluster.Nodes[4].ID()}
		_, err := cluster.Nodes[0].ForceRecovery(t.Context(), majority)
		require.NoError(t, err)
		_, err = cluster.Nodes[2].ForceRecovery(t.Context(), stopNodes(cluster, 0))
		require.NoError(t, err)
		cluster.Network.Heal()
		time.Sleep(time.Minute)
		for _, member := range cluster.Nodes[2:] {
			require.NoError(t, member.Control.CheckAdmission())
		}
		saveFiles(t, cluster.Nodes[2], "a")
	})
}

func TestNodesThatJoinedTheLostSideRejoinTheSurvivors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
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
		_, err := cluster.Nodes[0].ForceRecovery(t.Context(), stopNodes(cluster, 1, 2))
		require.NoError(t, err)
		cluster.Network.Heal()
		cluster.WaitUntilReady()
		saveFiles(t, cluster.Nodes[0], "a")
		requireFiles(t, cluster.Nodes[3], "a")
	})
}
