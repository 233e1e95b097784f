package multiraft

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

func (c *testCluster) measureLikelyTimeError() time.Duration {
	likely := c.router.EstimateTime()
	return time.Until(likely.Time()).Abs()
}

// A pause of either process delays an answer after the leader has read its clock.
func TestDelayedAnswerDoesNotSetTheRouterBack(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilServed("a")
		sentAt, now := time.Now(), core.NewTimestamp(time.Now())
		time.Sleep(3 * time.Second)
		c.router.RecordEstimate(&routing.Response{LikelyTime: now, LatestTime: now}, sentAt)
		require.Less(c, c.measureLikelyTimeError(), maxTimeError)
	})
}

func TestTwoWrongClocksOfFiveChangeNoLikelyTime(t *testing.T) {
	offsetChoices := []time.Duration{5 * time.Second, 10 * time.Minute, 30 * time.Hour, 10 * 365 * 24 * time.Hour}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			runCluster(t, 5, 5, func(c *testCluster) {
				c.moveLeader("a", 2) // The router learns of all voters from the redirect.
				c.callTimeCommand(timeCommand, "a")
				for range 10 {
					offsets := map[core.NodeID]time.Duration{}
					for _, index := range random.Perm(5)[:2] {
						sign := 1 - 2*random.IntN(2)
						offsets[core.NodeID(index+1)] = time.Duration(sign) * offsetChoices[random.IntN(len(offsetChoices))]
					}
					c.setClockOffsets(offsets)
					c.Log("clock offsets", offsets)
					for range 5 {
						time.Sleep(time.Duration(random.IntN(1<<random.IntN(16))) * time.Millisecond)
						c.checkLikelyTimeAfterRandomEvent(random)
					}
					c.setClockOffsets(nil)
					time.Sleep(4 * time.Second) // Idle followers report their corrected clocks.
				}
			})
		})
	}
}

func (c *testCluster) checkLikelyTimeAfterRandomEvent(random *rand.Rand) {
	node := core.NodeID(1 + random.IntN(len(c.disks)))
	switch random.IntN(5) {
	case 0:
		c.moveLeader("a", node)
	case 1:
		c.callTimeCommand(timeCommand, "a")
	case 2:
		c.crashNode(node)
		c.waitUntilServed("a")
		require.Less(c, c.measureLikelyTimeError(), maxTimeError)
		c.startNode(node)
		c.waitUntil("the replica has recovered", func() bool {
			statuses := c.stores[node].ListStatuses()
			return len(statuses) == 1 && !statuses[0].IsRecovering
		})
	}
	c.waitUntilServed("a")
	require.Less(c, c.measureLikelyTimeError(), maxTimeError)
}
