package upgrade_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/upgrade"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func runAtVersion4(t *testing.T, nodeCount int, test func(*testing.T, *nodetest.Cluster), options ...nodetest.Option) {
	synctest.Test(t, func(t *testing.T) {
		test(t, nodetest.Start(t, nodeCount, append(options, nodetest.WithVersion(core.Version4))...))
	})
}

func newCoordinator(local *node.Node) upgrade.Coordinator {
	return upgrade.Coordinator{Control: local.Control, Mirror: local.Mirror, Router: local.Router}
}

func finalize(t *testing.T, local *node.Node) error {
	_, err := newCoordinator(local).Finalize(t.Context())
	return err
}

// restartNodes cuts the power of all nodes, and returns their active and prepared versions before they communicate.
func restartNodes(t *testing.T, cluster *nodetest.Cluster) (versions [][2]core.ClusterVersion) {
	for index := range cluster.Nodes {
		cluster.StopNode(index)
	}
	for index := range cluster.Nodes {
		require.NoError(t, cluster.StartNode(index))
		gate := cluster.Nodes[index].Endpoint.Versions()
		versions = append(versions, [2]core.ClusterVersion{gate.GetActive(), gate.GetPrepared()})
		cluster.StopNode(index)
	}
	for index := range cluster.Nodes {
		require.NoError(t, cluster.StartNode(index))
	}
	cluster.WaitUntilReady()
	return versions
}

func TestFinalizationWaitsForASilentNodeOnlyUntilItIsDead(t *testing.T) {
	runAtVersion4(t, 4, func(t *testing.T, cluster *nodetest.Cluster) {
		cluster.StopNode(3)
		err := finalize(t, cluster.Nodes[1])
		require.ErrorIs(t, err, core.ErrPrecondition)
		require.ErrorContains(t, err, "start or reconnect host host-3")
		require.True(t, newCoordinator(cluster.Nodes[0]).Inspect(t.Context()).CanRollBack())

		time.Sleep(control.DefaultDeadTimeout + time.Minute)
		require.NoError(t, finalize(t, cluster.Nodes[1]))
		require.Equal(t, [][2]core.ClusterVersion{{5, 5}, {5, 5}, {5, 5}, {4, 4}}, restartNodes(t, cluster))
		require.True(t, cluster.Nodes[3].Endpoint.Versions().IsActive(core.Version5))
		require.NoError(t, finalize(t, cluster.Nodes[3]))
	})
}

func TestFinalizationNeedsAQuorumOfEveryShard(t *testing.T) {
	runAtVersion4(t, 5, func(t *testing.T, cluster *nodetest.Cluster) {
		time.Sleep(time.Minute)
		survivor := stopQuorumOfOneShard(t, cluster)
		time.Sleep(control.DefaultDeadTimeout + time.Minute)
		require.ErrorContains(t, finalize(t, survivor), "no quorum remains in")
		require.Equal(t, core.Version4, survivor.Endpoint.Versions().GetPrepared())
	})
}

// stopQuorumOfOneShard stops two voters of a shard, such that the control shard keeps its quorum.
func stopQuorumOfOneShard(t *testing.T, cluster *nodetest.Cluster) (survivor *node.Node) {
	directory := cluster.Nodes[0].Mirror.ListDirectory()
	controlShard := cluster.Nodes[0].Mirror.GetDirectoryEntry(shard.Control, "").Descriptor
	for first := range cluster.Nodes {
		for second := range first {
			stopped := []core.NodeID{cluster.Nodes[first].ID(), cluster.Nodes[second].ID()}
			losesQuorum := func(entry control.DirectoryEntry) bool { return !entry.Descriptor.HasQuorumWithout(stopped) }
			if controlShard.HasQuorumWithout(stopped) && slices.ContainsFunc(directory, losesQuorum) {
				cluster.StopNode(first)
				cluster.StopNode(second)
				return cmp.Or(cluster.Nodes...)
			}
		}
	}
	require.FailNow(t, "all shards have the voters of the control shard")
	return nil
}

// prepareFilter loses the preparations that are sent to one address.
type prepareFilter struct {
	rpc.Transport
	blockedAddress string
}

func (f prepareFilter) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if address == f.blockedAddress && upgrade.IsPrepareRequest(request) {
		return nil, errors.New("connection reset")
	}
	return f.Transport.Call(ctx, address, request)
}

func TestNoNodeActivatesAVersionWhileALiveOneCanRollBack(t *testing.T) {
	runAtVersion4(t, 3, func(t *testing.T, cluster *nodetest.Cluster) {
		require.ErrorContains(t, finalize(t, cluster.Nodes[0]), "host-2 has not confirmed version 5")
		require.Equal(t, [][2]core.ClusterVersion{{4, 5}, {4, 5}, {4, 4}}, restartNodes(t, cluster))
		require.False(t, newCoordinator(cluster.Nodes[2]).Inspect(t.Context()).CanRollBack())

		require.NoError(t, finalize(t, cluster.Nodes[2]))
		require.Equal(t, [][2]core.ClusterVersion{{5, 5}, {5, 5}, {5, 5}}, restartNodes(t, cluster))
	}, func(config *node.Config) {
		config.Transport = prepareFilter{config.Transport, nodetest.FormatAddress(2)}
	})
}
