package namespace_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestShardWithALargeTrashSplits(t *testing.T) {
	const splitRows, trashedCount = 16, 64
	var violation error
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRows = splitRows })
		client := namespace.NewClient(cluster.Nodes[0].Router)
		trash := func() (core.Policies, core.PolicyVersion) {
			return core.Policies{{Prefix: "a", TrashAge: time.Hour}}, core.PolicyVersion{Sequence: 100}
		}
		require.NoError(t, client.InstallProtections(t.Context(), trash, "a"))
		for index := range trashedCount {
			path := core.Path(fmt.Sprint("a", index))
			require.NoError(t, client.LinkFiles(t.Context(), []core.File{{Path: path}}))
			require.NoError(t, client.UnlinkPaths(t.Context(), []core.Path{path}))
		}
		time.Sleep(2 * time.Minute)
		trashed, _, err := client.ListTrash(t.Context(), "a", namespace.TrashCursor{})
		require.NoError(t, err)
		require.NotEmpty(t, trashed)
		if len(cluster.Nodes[0].Router.Map().List(shard.Namespace)) == 1 {
			violation = fmt.Errorf("one shard has %d trashed links, and the limit is %d rows", len(trashed), splitRows)
		}
	})
	knownbug.Expect(t, violation)
}
