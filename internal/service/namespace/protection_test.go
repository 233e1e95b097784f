package namespace_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// No node's mirror has the protection, as if all were stale, so only the shards can keep it.
func TestProtectionSurvivesOlderVersionsSplitsAndMerges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRows = 16 })
		client := namespace.NewClient(cluster.Nodes[0].Router)
		installPolicies := func(sequence uint64, policies ...core.Policy) {
			source := func() (core.Policies, core.PolicyVersion) {
				return policies, core.PolicyVersion{Sequence: sequence}
			}
			require.NoError(t, client.InstallProtections(t.Context(), source, "z"))
		}
		waitForShardCount := func(expected int) {
			cluster.WaitUntil(func() error {
				if count := len(cluster.Nodes[0].Router.Map().List(shard.Namespace)); count != expected {
					return fmt.Errorf("the namespace has %d shards", count)
				}
				return nil
			})
		}
		deleteProtected := func() error { return client.UnlinkPaths(t.Context(), []core.Path{"z"}) }
		var fillers []core.File
		var fillerPaths []core.Path
		for index := range 20 {
			path := core.Path(fmt.Sprint("a", index))
			fillers, fillerPaths = append(fillers, core.File{Path: path}), append(fillerPaths, path)
		}

		require.NoError(t, client.LinkFiles(t.Context(), append(fillers, core.File{Path: "z"})))
		waitForShardCount(2)
		installPolicies(100, core.Policy{Prefix: "z", IsImmutable: true})
		installPolicies(99)
		require.ErrorIs(t, deleteProtected(), core.ErrImmutable)

		require.NoError(t, client.UnlinkPaths(t.Context(), fillerPaths))
		waitForShardCount(1)
		require.ErrorIs(t, deleteProtected(), core.ErrImmutable)

		require.NoError(t, client.LinkFiles(t.Context(), fillers))
		waitForShardCount(2)
		require.ErrorIs(t, deleteProtected(), core.ErrImmutable)

		installPolicies(101)
		require.NoError(t, deleteProtected())
	})
}
