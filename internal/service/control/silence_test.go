package control_test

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

func TestSilenceAccumulatesAcrossControlLeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5, func(config *node.Config) { config.DeadTimeout = 30 * time.Second })
		time.Sleep(30 * time.Second)
		descriptor, _ := cluster.Nodes[0].Router.Map().Lookup(shard.Control, "")
		stopped := slices.IndexFunc(cluster.Nodes, func(member *node.Node) bool {
			_, isVoter := descriptor.FindReplica(member.ID())
			return !isVoter
		})
		stoppedID := cluster.Nodes[stopped].ID()
		cluster.StopNode(stopped)
		for round := range 2 {
			leader := slices.IndexFunc(cluster.Nodes, func(member *node.Node) bool {
				return member != nil && member.Control.GetHeartbeatSurvey() != nil
			})
			cluster.Network.Pause(cluster.Addresses[leader])
			time.Sleep(7 * time.Second)
			cluster.Network.Resume(cluster.Addresses[leader])
			time.Sleep(17 * time.Second)
			require.Nil(t, cluster.Nodes[leader].Control.GetHeartbeatSurvey(), "the leader has changed")
			members, _ := cluster.Nodes[leader].Mirror.ListMembers()
			for _, member := range members {
				require.Equal(t, member.ID == stoppedID && round == 1, member.Liveness == core.Dead, "round %d", round)
			}
		}
	})
}
