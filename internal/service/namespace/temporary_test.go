package namespace_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// requireLogicalBytes checks the counters of each node of a cluster in which all nodes have all shards.
func requireLogicalBytes(t *testing.T, cluster *nodetest.Cluster, expected int64) {
	t.Helper()
	time.Sleep(5 * time.Second)
	for index, node := range cluster.Nodes {
		var total shard.Counters
		for _, status := range node.Shards.ListStatuses() {
			if status.Descriptor.Kind == shard.Namespace {
				total.Add(status.Counters)
			}
		}
		require.Equal(t, expected, total.Bytes, "node %d", index)
	}
}

func TestLogicalBytesExcludeTemporaryLinksOfBothFormats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		client := namespace.NewClient(cluster.Nodes[0].Router)
		expiring := core.Attributes{Expires: core.NewTimestamp(time.Now().Add(time.Hour))}
		linkFile := func(path core.Path, file core.File) {
			_, err := client.Link(t.Context(), fsm.Header{Key: shard.Key(path)}, file, namespace.Evidence{},
				core.Precondition{})
			require.NoError(t, err)
		}
		unlinkFile := func(path core.Path) {
			require.NoError(t, client.UnlinkAll(t.Context(), []namespace.UnlinkCall{
				{Header: fsm.Header{Key: shard.Key(path)}},
			})[0])
		}
		getOldPath := func(index int) core.Path { return core.HiddenPrefix + core.Path(fmt.Sprint("old/", index)) }

		linkFile("visible", core.File{Size: 1000, Attributes: expiring})
		linkFile(core.HiddenPrefix+"pin", core.File{Size: 2000})
		linkFile(core.HiddenPrefix+"part", core.File{Size: 4000, Attributes: expiring})
		requireLogicalBytes(t, cluster, 3000)

		for index := range 300 {
			file := core.File{Size: 1, Attributes: expiring}
			require.NoError(t, client.LinkAsFormat1(t.Context(), getOldPath(index), file))
		}
		unlinkFile(getOldPath(0))
		linkFile(getOldPath(1), core.File{Size: 1, Attributes: expiring})

		for index := range cluster.Nodes {
			cluster.StopNode(index)
		}
		for index := range cluster.Nodes {
			require.NoError(t, cluster.StartNode(index))
		}
		cluster.WaitUntilReady()
		requireLogicalBytes(t, cluster, 3000)

		client = namespace.NewClient(cluster.Nodes[0].Router)
		for _, path := range []core.Path{getOldPath(2), core.HiddenPrefix + "part", core.HiddenPrefix + "pin"} {
			unlinkFile(path)
		}
		requireLogicalBytes(t, cluster, 1000)
	})
}
