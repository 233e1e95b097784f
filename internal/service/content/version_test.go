package content

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

func (c *testCluster) setVersion(version core.ClusterVersion) {
	synctest.Wait()
	for _, node := range c.nodes {
		node.Endpoint.SetVersions(core.NewVersionGate(version, nil))
	}
}

// getDigest returns the digest against which a fragment of content verifies.
func (c *testCluster) getDigest(content core.Content, location core.Location) core.Fingerprint {
	reader, err := c.nodes[location.Node-1].Store.OpenReader(blob.Key{Fingerprint: content.Fingerprint, ID: location.Blob})
	require.NoError(c.t, err)
	defer reader.Close()
	layout, err := reader.LoadLayout()
	require.NoError(c.t, err)
	return layout.Fingerprint
}

func TestEncodingOfVersion4IsReadAndRepairedAtVersion5(t *testing.T) {
	runWithEachSize(t, 10, func(t *testing.T, c *testCluster, data []byte) {
		c.setVersion(core.Version4)
		content := c.encodeContent(c.saveData(data), testScheme)
		require.Equal(t, core.StreamFormat1, content.Encoding.Format)
		oldDigest := c.getDigest(content, content.Encoding.Fragments[1])
		require.NotContains(t, string(oldDigest[:]), "XXH3")

		c.setVersion(core.Version5)
		c.deleteFragment(content, 1)
		rebuilt, _, err := c.nodes[0].Rebuild(t.Context(), content, map[int]core.NodeID{1: 9}, 0)
		require.NoError(t, err)
		content.Encoding.Fragments[1] = rebuilt[1]
		newDigest := c.getDigest(content, rebuilt[1])
		require.Contains(t, string(newDigest[:]), "XXH3")
		for _, fragment := range []int{0, 2, 3} {
			c.deleteFragment(content, fragment)
		}
		c.verifyRanges(content, data)

		content = c.encodeContent(content, testScheme)
		require.Equal(t, core.StreamFormat2, content.Encoding.Format)
		c.verifyRanges(content, data)
	})
}
