package multiraft

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// maxTimeError covers clockTolerance and the delays of the simulated network.
const maxTimeError = 300 * time.Millisecond

func (c *testCluster) setClockOffsets(offsets map[core.NodeID]time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clockOffsets = offsets
}

func (c *testCluster) callTimeCommand(command fsm.Command[codec.Empty, core.Timestamp], key shard.Key) time.Time {
	c.Helper()
	actual, err := command.Call(c.Context(), c.router, fsm.Header{Key: key}, &codec.Empty{})
	require.NoError(c, err)
	return actual.Time()
}

func (c *testCluster) waitForRecoveredReplicas() {
	for _, store := range c.stores {
		c.waitUntil("the replicas have recovered", func() bool {
			statuses := store.ListStatuses()
			return len(statuses) == 2 && !statuses[0].IsRecovering && !statuses[1].IsRecovering
		})
	}
}

// waitUntilServed also wakes an idle shard whose leader has crashed, which control would do otherwise.
func (c *testCluster) waitUntilServed(key shard.Key) {
	c.waitUntil("the shard serves", func() bool {
		_, err := c.readCounter(key)
		return err == nil
	})
}

// applyRandomClockFault keeps a majority of the nodes running, and a majority of the clocks correct.
func (c *testCluster) applyRandomClockFault(random *rand.Rand, key shard.Key, lastTimes map[shard.Key]time.Time) {
	nodeCount, running := len(c.disks), slices.Sorted(maps.Keys(c.stores))
	switch node := core.NodeID(1 + random.IntN(nodeCount)); random.IntN(6) {
	case 0, 1:
		choices := []time.Duration{0, 5 * time.Second, 50 * time.Second, time.Hour, 10 * 365 * 24 * time.Hour}
		offsets := map[core.NodeID]time.Duration{}
		for _, index := range random.Perm(nodeCount)[:nodeCount/2] {
			offsets[core.NodeID(index+1)] = choices[random.IntN(len(choices))] * time.Duration(1-2*random.IntN(2))
		}
		c.setClockOffsets(nil)
		time.Sleep(maxFreshReportAge) // The wrong clocks of one such period must be a minority together.
		c.setClockOffsets(offsets)
		c.Log("clock offsets", offsets)
	case 2:
		if c.stores[node] == nil {
			c.startNode(node)
			c.waitForRecoveredReplicas()
		} else if len(running) > nodeCount/2+1 {
			c.crashNode(node)
		}
		c.Log("running nodes", slices.Sorted(maps.Keys(c.stores)))
	case 3: // The nodes forget all times that are not in a log, and one fails before the first command.
		for _, stopped := range running {
			c.crashNode(stopped)
		}
		for started := range core.NodeID(nodeCount) {
			c.startNode(started + 1)
		}
		c.waitForRecoveredReplicas()
		c.crashNode(node)
		c.Log("restarted all nodes but", node)
		// A shard keeps its own order at once, and that with the others once their followers have applied their logs.
		lastTimes[key] = c.checkTimes(random, key, lastTimes[key])
		c.waitUntilServed("a")
		c.waitUntilServed("z")
		time.Sleep(maxTimeError)
	case 4:
		c.waitUntilServed(key)
		c.moveLeader(key, running[random.IntN(len(running))])
	case 5:
		time.Sleep(time.Duration(random.IntN(70)) * time.Second)
	}
}

func TestWrongMinorityOfClocksChangesNoOrderAndShortensNoAge(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, nodeCount := rand.New(rand.NewPCG(seed, 0)), core.NodeID(3+seed%2*2)
			runCluster(t, nodeCount, nodeCount, func(c *testCluster) {
				require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
				c.waitForRecoveredReplicas()
				time.Sleep(5 * time.Second) // The router learns of both shards.
				lastTimes := map[shard.Key]time.Time{"a": {}, "z": {}}
				for range 40 {
					key := []shard.Key{"a", "z"}[random.IntN(2)]
					c.applyRandomClockFault(random, key, lastTimes)
					previous := slices.MaxFunc(slices.Collect(maps.Values(lastTimes)), time.Time.Compare)
					lastTimes[key] = c.checkTimes(random, key, previous)
					time.Sleep(maxTimeError)
				}
			})
		})
	}
}

// checkTimes reads each time of the shard of key, in random order. It returns the ordering time.
func (c *testCluster) checkTimes(random *rand.Rand, key shard.Key, previous time.Time) (orderingTime time.Time) {
	c.waitUntilServed(key)
	reads := []fsm.Call[codec.Empty, counter]{{Header: fsm.Header{Key: key}}}
	counterQuery.CallBatch(c.Context(), c.router, reads)
	require.NoError(c, reads[0].Err)
	require.Less(c, time.Since(reads[0].Clock.ReadLatest().Time()), maxTimeError, "a read would underestimate an age")
	checks := []func(){
		func() {
			orderingTime = c.callTimeCommand(timeCommand, key)
			require.Greater(c, orderingTime, previous, "the order of two commands is reversed")
			require.Less(c, time.Until(orderingTime), maxTimeError, "the ordering time is ahead")
		},
		func() {
			sentAt := time.Now()
			require.Less(c, sentAt.Sub(c.callTimeCommand(ageStartCommand, key)), maxTimeError, "an age starts early")
		},
		func() {
			now, _ := c.findLeader(key).ReadQuorumTime(c.Context()) // It is zero after a change of the leader.
			require.Less(c, time.Until(now.Time()), maxTimeError, "files expire early")
		},
	}
	for _, index := range random.Perm(len(checks)) {
		checks[index]()
	}
	return orderingTime
}

func TestFastLeaderStartsNoAgeLate(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("a", 1)
		time.Sleep(time.Minute)
		c.setClockOffsets(map[core.NodeID]time.Duration{1: time.Hour})
		require.Less(c, time.Until(c.callTimeCommand(ageStartCommand, "a")).Abs(), maxTimeError)
	})
}

func TestPastWrongMajorityDatesNoLaterCommand(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("a", 1)
		c.setClockOffsets(map[core.NodeID]time.Duration{1: 2 * time.Hour, 2: 2 * time.Hour, 3: 2 * time.Hour})
		time.Sleep(time.Minute)
		require.Greater(c, time.Until(c.callTimeCommand(timeCommand, "a")), time.Hour)
		c.setClockOffsets(map[core.NodeID]time.Duration{1: time.Hour})
		time.Sleep(time.Minute)
		require.Less(c, time.Until(c.callTimeCommand(timeCommand, "a")).Abs(), maxTimeError)
	})
}

func TestIdleFollowersReportTheirCorrectedClocks(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		for index := range maxIdlePeriod { // The leader of many shards sends fewer heartbeats for each.
			require.NoError(c, c.findLeader(formatKey(index)).Split(c.Context(), formatKey(index)))
			c.moveLeader(formatKey(index), 1)
		}
		c.moveLeader("a", 1)
		for range 2 { // A regular heartbeat can follow only one of the steps.
			c.setClockOffsets(map[core.NodeID]time.Duration{1: -time.Hour, 2: -time.Hour, 3: -time.Hour})
			time.Sleep(40 * time.Second)
			c.setClockOffsets(map[core.NodeID]time.Duration{1: -time.Hour})
			time.Sleep(4 * time.Second)
			require.Less(c, time.Until(c.callTimeCommand(ageStartCommand, "a")).Abs(), maxTimeError)
		}
	})
}

func TestLeaderWithoutReportsDoesNotTrustItsOwnClock(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		runCluster(t, 3, 3, func(c *testCluster) {
			c.moveLeader("a", 1)
			c.callTimeCommand(timeCommand, "a")
			r := c.findLeader("a").replica
			c.setClockOffsets(map[core.NodeID]time.Duration{1: offset})
			estimate, err := callReplica(c.Context(), r, func() timeEstimate {
				r.clock.mu.Lock()
				clear(r.clock.reports) // A long pause after refreshClockReports has this effect.
				r.clock.mu.Unlock()
				return r.advanceClock()
			})
			require.NoError(c, err)
			require.Less(c, time.Until(estimate.earliest.Time()), maxTimeError, "files expire early")
			require.Less(c, time.Since(estimate.latest.Time()), maxTimeError, "an age starts early")
			require.Less(c, time.Until(estimate.likely.Time()).Abs(), maxTimeError)
		})
	}
}

func TestCommandBetweenTwoReportsStartsNoAgeLate(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("a", 1)
		c.setClockOffsets(map[core.NodeID]time.Duration{2: time.Hour})
		c.callTimeCommand(timeCommand, "a")
		r := c.findLeader("a").replica
		synctest.Wait()
		delayed, _ := r.view.Load().state.Descriptor.FindReplica(3)
		r.clock.mu.Lock()
		delete(r.clock.reports, delayed.ID) // Only the wrong follower has answered so far.
		r.clock.mu.Unlock()
		time.AfterFunc(20*time.Millisecond, func() { r.runSubmission(c.Context(), &submission{}) })
		require.Less(c, time.Until(c.callTimeCommand(ageStartCommand, "a")).Abs(), maxTimeError)
	})
}

func TestEntryOfAnEarlierReleaseSetsNoOrderingTime(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("a", 1)
		c.callTimeCommand(timeCommand, "a")
		c.moveLeader("a", 2)
		r := c.findLeader("a").replica
		r.postFunction(func() { // Format 3 has the time of the leader's clock.
			fastTime := core.NewTimestamp(time.Now().Add(time.Hour))
			r.trackProposal(nil, r.raft.Propose(codec.Encode(&fsm.Proposal{Time: fastTime, IsSummed: true})) == nil)
		})
		c.crashNode(3)
		c.setClockOffsets(map[core.NodeID]time.Duration{1: time.Hour})
		time.Sleep(5 * time.Second)
		require.Less(c, time.Until(c.callTimeCommand(timeCommand, "a")).Abs(), maxTimeError)
	})
}
