package content

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestEncodingAvoidsAHungLocalReplica(t *testing.T) {
	runWithCluster(t, 6, func(t *testing.T, c *testCluster) {
		const hangDuration = 5 * time.Minute
		c.preferSecondNode()
		content := c.saveData(c.generateData(2 * testBlockSize))
		c.readDelay.Store(int64(hangDuration))
		time.AfterFunc(time.Second, func() { c.readDelay.Store(0) })
		start := time.Now()
		scheme := core.Scheme{DataCount: 2, ParityCount: 2}
		_, _, err := c.nodes[5].Encode(t.Context(), content, scheme, []core.NodeID{3, 4, 5, 6})
		require.NoError(t, err)
		require.Less(t, time.Since(start), time.Minute)
	})
}
