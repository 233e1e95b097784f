package volume_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireUnlistedContent requires that the first node reports a content with two replicas, until its Commit has ended.
func (c testCluster) requireUnlistedContent() {
	health := c.Nodes[0].MeasureContentHealth()
	require.Equal(c, 1, health.Tolerance)
	require.EqualValues(c, 1, health.QueuedCount)
	require.Greater(c, health.ConvergedTolerance, 1)
	time.Sleep(time.Minute)
	health = c.Nodes[0].MeasureContentHealth()
	require.Greater(c, health.Tolerance, 1)
	require.Zero(c, health.QueuedCount)
}

func TestToleranceIncludesContentWithALateCommit(t *testing.T) {
	runWithLateCommits(t, func(c lateCommitCluster) {
		c.putFile(0, "new", c.createContent())
		c.requireUnlistedContent()
	})
}

// A Commit in another site than that of the link outlasts its save.
func TestToleranceIncludesContentWithADetachedCommit(t *testing.T) {
	runInSites(t, func(c testCluster, _ *siteTraffic) {
		for number := 0; ; number++ {
			require.Less(c, number, 50, "each Commit has ended before its save")
			c.putFile(0, "a/new", generateNamedData(fmt.Sprint(number), 100))
			if c.getVolume(0).CountUnlistedContents() > 0 {
				break
			}
			time.Sleep(10 * time.Second)
		}
		c.requireUnlistedContent()
	})
}
