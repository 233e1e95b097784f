package volume_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// workRate is shard.Work for one file, over all nodes.
type workRate struct{ stateWrites, logWrites, pointReads, proposals float64 }

// measureWork returns the work that run causes for each of fileCount files, with the delivery of the outboxes.
func (c testCluster) measureWork(fileCount int, run func()) (rate workRate) {
	addCounts := func(weight float64) {
		for _, member := range c.Nodes {
			work := member.Shards.CountWork()
			rate.stateWrites += weight * float64(work.StateWrites)
			rate.logWrites += weight * float64(work.LogWrites)
			rate.pointReads += weight * float64(work.PointReads)
			rate.proposals += weight * float64(work.Proposals)
		}
	}
	addCounts(-1 / float64(fileCount))
	run()
	time.Sleep(35 * time.Second) // An idle follower may wait 30 s for its next tick.
	addCounts(1 / float64(fileCount))
	return rate
}

// requireWork also fails after a gain, so that expected stays current. The tolerance covers the background tasks,
// whose timing varies.
func (c testCluster) requireWork(name string, expected, actual workRate) {
	c.Logf("%s: %.2f", name, actual)
	compare := func(counter string, expected, actual float64) {
		assert.InDelta(c, expected, actual, 0.1+0.05*expected, "%s: %s", name, counter)
	}
	compare("state writes", expected.stateWrites, actual.stateWrites)
	compare("log writes", expected.logWrites, actual.logWrites)
	compare("point reads", expected.pointReads, actual.pointReads)
	compare("proposals", expected.proposals, actual.proposals)
}

// TestWorkForEachFile runs one client at 200 requests a second, on three voters.
func TestWorkForEachFile(t *testing.T) {
	const fileCount = 400
	formatPath := func(directory string, index int) core.Path {
		return core.Path(fmt.Sprintf("%s/%03d", directory, index))
	}
	formatContent := func(index int) []byte { return fmt.Appendf(nil, "content %d", index) }
	synctest.Test(t, func(t *testing.T) {
		c := testCluster{t, nodetest.Start(t, 4)}
		time.Sleep(2 * time.Minute) // The balancer adds the voters.
		measureRequests := func(send func(index int)) workRate {
			return c.measureWork(fileCount, func() {
				for index := range fileCount {
					send(index)
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		c.requireWork("new", workRate{27.1, 12.6, 9.1, 2.1}, measureRequests(func(index int) {
			c.putFile(index, formatPath("new", index), formatContent(index))
		}))
		c.requireWork("duplicate", workRate{15.1, 6.7, 7, 1.1}, measureRequests(func(index int) {
			c.putFile(index, formatPath("duplicate", index), formatContent(index))
		}))
		c.requireWork("duplicate of a popular file", workRate{12.3, 6.3, 3.1, 1}, measureRequests(func(index int) {
			c.putFile(index, formatPath("popular", index), formatContent(0))
		}))
		c.requireWork("read", workRate{0, 0, 2, 0}, measureRequests(func(index int) {
			c.requireContent(index, formatPath("duplicate", index), formatContent(index))
		}))
		c.requireWork("delete", workRate{12.6, 6.8, 13, 1.1}, measureRequests(func(index int) {
			c.deleteFile(formatPath("duplicate", index))
		}))
	})
}
