package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// waitForNamespaceVoters waits until the namespace shard has no other replicas than voters on the nodes of ids.
func waitForNamespaceVoters(cluster *nodetest.Cluster, ids ...core.NodeID) {
	cluster.WaitUntil(func() error {
		descriptor, _ := cluster.Nodes[0].Router.Map().Lookup(shard.Namespace, "")
		for _, id := range ids {
			if replica, exists := descriptor.FindReplica(id); !exists || replica.IsLearner || len(descriptor.Replicas) > len(ids) {
				return fmt.Errorf("the namespace shard has the replicas %v", descriptor.Replicas)
			}
		}
		return nil
	})
}

// After a reboot, nothing relates a new container to one that has not started, so both can become voters.
func TestRebootedContainerVotesBesideANewOneOnlyAfterItsRegistration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithContainers(t, 1)
		rebooted := stopNodes(cluster, 2)[0]
		cluster.AddNode(withBootID("second"))
		cluster.WaitUntilReady()
		other, added := cluster.Nodes[0], cluster.Nodes[3]
		require.NoError(t, other.DrainMember(t.Context(), cluster.Nodes[1].ID()))
		waitForNamespaceVoters(cluster, other.ID(), rebooted, added.ID())

		var isBlocked atomic.Bool
		isBlocked.Store(true)
		require.NoError(t, cluster.StartNode(2, withBootID("second"), func(config *node.Config) {
			config.Transport = syncBlocker{config.Transport, isBlocked.Load}
		}))
		time.Sleep(10 * time.Second)
		saveEmptyFile := func() error {
			_, err := added.Volume.Put(t.Context(), volume.PutRequest{Target: volume.Target{Path: "a"}, Body: strings.NewReader("")})
			return err
		}
		partitionCluster(cluster, 2)
		require.Error(t, saveEmptyFile(), "one machine has acknowledged a save")

		cluster.Network.Heal()
		isBlocked.Store(false)
		cluster.WaitUntilReady()
		cluster.WaitUntil(saveEmptyFile)
	})
}
