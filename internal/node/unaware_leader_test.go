package node_test

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// Only the holder that is to give up its replica knows that the other holder was declared lost.
func TestRepairCountsNoCopyThatAHolderKnowsToBeLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const text = "text"
		cluster, fingerprint := nodetest.Start(t, 3), core.Fingerprint(sha256.Sum256([]byte(text)))
		_, err := cluster.Nodes[0].Volume.Put(t.Context(), volume.PutRequest{
			Target: volume.Target{Path: "a"}, Body: strings.NewReader(text), Size: int64(len(text)),
		})
		require.NoError(t, err)
		time.Sleep(time.Minute + 333*time.Millisecond) // ends between two heartbeats
		stored, _, err := cluster.Nodes[0].LocateContent(t.Context(), fingerprint)
		require.NoError(t, err)
		informed, lost := cluster.Nodes[findNodeIndex(cluster, stored.Replicas[0].Node)], stored.Replicas[1].Node
		unaware := cluster.Nodes[3-findNodeIndex(cluster, informed.ID())-findNodeIndex(cluster, lost)]
		informed.Endpoint.Losses().DeclareNodes([]core.NodeID{lost}, informed.ID())
		require.False(t, unaware.Endpoint.Losses().Contains(lost))

		unaware.Repairer.RepairAll(t.Context(), []core.Fingerprint{fingerprint}, informed.ID())
		stored, _, err = informed.LocateContent(t.Context(), fingerprint)
		require.NoError(t, err)
		surviving := slices.DeleteFunc(stored.Replicas, func(replica core.Location) bool { return replica.Node == lost })
		require.Len(t, surviving, 2)
	})
}
