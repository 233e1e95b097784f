package content

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestNodeOnAnotherHostThanRegisteredDoesNotCount(t *testing.T) {
	for movedIndex := range 2 { // the coordinator, then its preferred peer
		runWithEachSize(t, 4, func(t *testing.T, c *testCluster, data []byte) {
			c.preferSecondNode()
			earlier, moved := c.saveData(data), c.nodes[movedIndex]
			moved.Name = c.nodes[1-movedIndex].Name

			expected := []core.Presence{core.Present, core.Present}
			expected[movedIndex] = core.Unknown
			require.Equal(t, expected, c.nodes[0].Probe(t.Context(), earlier, 2))
			for _, replica := range c.saveData(data).Replicas {
				require.NotEqual(t, moved.Self, replica.Node)
			}
		})
	}
}

func TestSealFailsIfSelectedNodesTurnOutToShareAHost(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		upload := c.stageBody(bytes.NewReader(c.generateData(largeSize)), largeSize)
		defer upload.Close()
		c.UpdateMembers(func(_ int, member *core.Member) { member.DefaultHost, member.Host = member.Host, "merged" })
		_, _, err := upload.Seal(t.Context())
		require.ErrorIs(t, err, core.ErrUnavailable)
		require.ErrorContains(t, err, "share a host")
	})
}
