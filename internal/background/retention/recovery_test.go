package retention_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestNothingExpiresBetweenAForcedRecoveryAndItsResume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const age = 2 * time.Minute
		cluster := nodetest.Start(t, 4)
		time.Sleep(time.Minute)
		controlShard, _ := cluster.Nodes[0].Router.Map().Lookup(shard.Control, "")
		lost := []core.NodeID{controlShard.Replicas[0].Node, controlShard.Replicas[1].Node}
		isLost := func(member *node.Node) bool { return member != nil && slices.Contains(lost, member.ID()) }
		survivor := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(member *node.Node) bool { return !isLost(member) })]
		setRule(t, survivor, core.Policy{Prefix: "aged", MaxAge: age})
		trashPolicy := core.Policy{Prefix: "trashed", TrashAge: age}
		require.NoError(t, survivor.Control.UpdatePolicy(t.Context(), control.TrashPart, trashPolicy))
		time.Sleep(15 * time.Second) // The namespace adopts the trash.
		saveInOrder(t, survivor, "aged", "trashed", "sized/old")
		setRule(t, survivor, core.Policy{Prefix: "sized/", MaxBytes: 1})
		require.NoError(t, survivor.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "trashed"}))
		time.Sleep(time.Second)

		for range lost {
			cluster.StopNode(slices.IndexFunc(cluster.Nodes, isLost))
		}
		_, err := survivor.ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		time.Sleep(age)
		saveInOrder(t, survivor, "sized/new")
		time.Sleep(age)
		require.Equal(t, 2, countPaths(t, survivor, "sized/"))
		require.Equal(t, 1, countPaths(t, survivor, "aged"))
		_, err = survivor.Volume.StatTrashed(t.Context(), "trashed", core.RefID{})
		require.NoError(t, err)

		require.NoError(t, survivor.ResumeReclamation(t.Context()))
		time.Sleep(30 * time.Second)
		require.Zero(t, countPaths(t, survivor, "aged"))
		require.Equal(t, []core.Path{"sized/new"}, listPaths(t, survivor, "sized/"))
		_, err = survivor.Volume.StatTrashed(t.Context(), "trashed", core.RefID{})
		require.ErrorIs(t, err, core.ErrNotFound)
	})
}
