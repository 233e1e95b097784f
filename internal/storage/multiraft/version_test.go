package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

var (
	versionCommand      = fsm.NewCommand[codec.Empty, core.ClusterVersion](shard.Namespace, 40)
	gatedVersionCommand = versionCommand.RequireVersion(core.Version5)
)

func applyVersion(tx *fsm.Transaction, _ shard.Key, _ *codec.Empty) (core.ClusterVersion, error) {
	return tx.Version(), nil
}

func TestCommandAppliesAtTheVersionOfItsLeader(t *testing.T) {
	runClusterAtVersion(t, core.Version4, 3, 3, func(c *testCluster) {
		version, err := versionCommand.Call(c.Context(), c.router, fsm.Header{Key: "a"}, &codec.Empty{})
		require.NoError(c, err)
		require.Equal(c, core.Version4, version)
		_, err = gatedVersionCommand.Call(c.Context(), c.router, fsm.Header{Key: "a"}, &codec.Empty{})
		require.ErrorContains(c, err, "dedupvol upgrade finalize")

		require.NoError(c, c.router.Endpoint().Versions().Raise(core.Version5))
		version, err = gatedVersionCommand.Call(c.Context(), c.router, fsm.Header{Key: "a"}, &codec.Empty{})
		require.NoError(c, err)
		require.Equal(c, core.Version5, version)
	})
}
