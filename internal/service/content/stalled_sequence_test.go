package content

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestSmallBlobsBehindAStalledOneAreVerified(t *testing.T) {
	const hangDuration = 5 * time.Minute
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		contents := make([]core.Content, 32) // as many as one goroutine reads
		for index := range contents {
			contents[index] = c.saveData(c.generateData(smallSize))
		}
		c.readDelay.Store(int64(hangDuration))
		defer time.Sleep(hangDuration)
		time.AfterFunc(time.Second, func() { c.readDelay.Store(0) })
		for _, results := range c.nodes[0].VerifyAll(t.Context(), contents, 2, hashWithin(20*time.Second)) {
			require.NotEmpty(t, results)
		}
		time.Sleep(time.Second)
		verifiedCount := 0
		for _, results := range c.nodes[0].VerifyAll(t.Context(), contents, 2, hashWithin(5*time.Second)) {
			for _, result := range results {
				verifiedCount += len(result.SelectLocations(core.Present))
			}
		}
		require.Equal(t, 2*len(contents)-2, verifiedCount, "one read hangs on each host")
	})
}
