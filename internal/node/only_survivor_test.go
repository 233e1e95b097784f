package node_test

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestOnlySurvivorReadsAFileThatTheIndexLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const text = "content"
		cluster := nodetest.Start(t, 3)
		time.Sleep(time.Minute)
		_, err := cluster.NewCommitDroppingVolume().Put(t.Context(),
			volume.PutRequest{Target: volume.Target{Path: "a"}, Body: strings.NewReader(text)})
		require.ErrorIs(t, err, core.ErrOutcomeUnknown)
		time.Sleep(510 * time.Millisecond) // The link reaches all voters, while its acquisition waits at the index.
		for _, running := range cluster.Nodes {
			for _, status := range running.Shards.ListStatuses() {
				require.True(t, status.Descriptor.Kind != shard.Index || status.Counters.Rows == 0, "the index has the content")
			}
		}
		_, err = cluster.Nodes[0].ForceRecovery(t.Context(), stopNodes(cluster, 1, 2))
		require.NoError(t, err)

		_, body, err := cluster.Nodes[0].Volume.Get(t.Context(), "a", nil)
		require.NoError(t, err)
		data, err := io.ReadAll(body)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		require.Equal(t, text, string(data))
		require.Error(t, cluster.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "a"}))
	})
}
