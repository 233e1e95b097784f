package node_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func withBootID(bootID string) nodetest.Option {
	return func(config *node.Config) { config.BootID, config.DefaultHost = bootID, config.Host }
}

// startWithContainers starts two hosts, and from index 2 on containerCount nodes on a third.
func startWithContainers(t *testing.T, containerCount int) *nodetest.Cluster {
	cluster := nodetest.Start(t, 2, func(config *node.Config) { withBootID(config.Host)(config) })
	for range containerCount {
		cluster.AddNode(withBootID("first"))
		cluster.WaitUntilReady()
		time.Sleep(10 * time.Second)
	}
	return cluster
}

func restartOnKernel(t *testing.T, cluster *nodetest.Cluster, index int, bootID string) {
	cluster.StopNode(index)
	require.NoError(t, cluster.StartNode(index, withBootID(bootID)))
	time.Sleep(10 * time.Second)
}

func TestRebootedMachineGetsNoSecondVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithContainers(t, 2)
		containers := stopNodes(cluster, 2, 3)
		restartOnKernel(t, cluster, 3, "second")
		require.NoError(t, cluster.Nodes[0].Control.SetRole(t.Context(), cluster.Nodes[1].ID(), core.Draining))
		time.Sleep(30 * time.Second)
		for _, kind := range []shard.Kind{shard.Control, shard.Namespace, shard.Index} {
			for _, descriptor := range cluster.Nodes[0].Router.Map().List(kind) {
				voters := slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(replica shard.Replica) bool {
					return replica.IsLearner || !slices.Contains(containers, replica.Node)
				})
				require.Len(t, voters, 1, "%s shard %s", kind, descriptor.ID)
			}
		}
	})
}

func TestMigratedContainerChangesOnlyItsOwnHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithContainers(t, 3)
		ids := []core.NodeID{cluster.Nodes[2].ID(), cluster.Nodes[3].ID(), cluster.Nodes[4].ID()}
		requireHosts := func(expected ...string) {
			t.Helper()
			_, changed := cluster.Nodes[0].Mirror.ListMembers()
			for index, id := range ids {
				member, _ := cluster.Nodes[0].Mirror.GetMember(id)
				require.Equal(t, expected[index], member.Host, "node %d", index+2)
			}
			time.Sleep(5 * time.Second)
			require.False(t, core.IsClosed(changed), "the registrations do not end")
		}
		cluster.StopNode(4)
		restartOnKernel(t, cluster, 2, "new machine")
		requireHosts("host-2", "host-3", "host-3")

		restartOnKernel(t, cluster, 3, "host-0")
		requireHosts("host-2", "host-0", "host-4")
	})
}
