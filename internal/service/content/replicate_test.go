package content

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

func TestReplicateAvoidsFaultyTarget(t *testing.T) {
	for name, injectFault := range hostFaults {
		t.Run(name, func(t *testing.T) {
			runWithEachSize(t, 4, func(t *testing.T, c *testCluster, data []byte) {
				c.preferSecondNode()
				content := c.saveData(data)
				c.UpdateMembers(func(index int, member *core.Member) {
					member.Zone = []string{"a", "a", "b", "a"}[index]
				})
				injectFault(c, c.nodes[2])
				location, _, err := c.nodes[1].Replicate(t.Context(), content, content.Replicas)
				require.NoError(t, err)
				require.Equal(t, c.nodes[3].Self, location.Node)
				c.requireReplica(location, data)
			})
		})
	}
}

func TestReplicasDamagedInDifferentBlocks(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.preferSecondNode()
		data := c.generateData(largeSize)
		content := c.saveData(data)
		c.nodes[0].corruptFiles(t, 3*testBlockSize)
		c.nodes[1].corruptFiles(t, 9*testBlockSize)
		location, _, err := c.nodes[0].Replicate(t.Context(), content, content.Replicas)
		require.NoError(t, err)
		c.requireReplica(location, data)
		require.Equal(t, []core.Presence{core.Missing, core.Present}, c.nodes[2].Probe(t.Context(), content, 2),
			"a remote reader reports corruption")
		require.NoError(t, c.nodes[1].verifyRead(content))
		require.EqualValues(t, 2, c.sumUsage().CorruptCount)
	})
}

func TestLostContentIsDistinctFromUnreachableContent(t *testing.T) {
	runWithEachSize(t, 4, func(t *testing.T, c *testCluster, data []byte) {
		c.preferSecondNode()
		content := c.saveData(data)
		c.nodes[0].corruptFiles(t, 100)
		c.nodes[1].corruptFiles(t, 100)
		for _, expected := range []error{core.ErrContentMissing, core.ErrUnavailable} {
			start := time.Now()
			_, _, err := c.nodes[2].Replicate(t.Context(), content, content.Replicas)
			require.ErrorIs(t, core.NewFailure(err).Err(), expected)
			require.Less(t, time.Since(start), blobrpc.ProgressTimeout+time.Second)
			require.ErrorIs(t, core.NewFailure(c.nodes[2].verifyRead(content)).Err(), expected)
			c.network.Pause(c.nodes[1].address)
		}
		require.Equal(t, 2*content.Size, c.sumUsage().ContentBytes)
	})
}

func TestBackgroundReplicationIsPaced(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		content := c.saveData(c.generateData(10 * largeSize))
		start := time.Now()
		_, _, err := c.nodes[0].ReplicateInBackground(t.Context(), content, content.Replicas)
		require.NoError(t, err)
		require.InEpsilon(t, pacing.RepairPolicy.FullRate, float64(content.Size)/time.Since(start).Seconds(), 0.05)
	})
}
