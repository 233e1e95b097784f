package multiraft

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// assessRanges gives lost to all running nodes, and plans one round on the one with the lowest ID.
func (c *testCluster) assessRanges(lost []core.NodeID) *RangeAssessment {
	c.lostNodes = lost
	inventories := map[core.NodeID]Inventory{}
	for node, store := range c.stores {
		store.endpoint.Losses().AddNodes(lost)
		inventory, err := store.TakeInventory(c.Context())
		require.NoError(c, err)
		inventories[node] = inventory
	}
	coordinator := c.stores[slices.Min(slices.Collect(maps.Keys(c.stores)))]
	return new(coordinator.AssessRanges(inventories, slices.Collect(maps.Keys(c.disks)), lost))
}

// recoverRanges runs all rounds of a forced recovery, and returns the ranges that it abandoned.
func (c *testCluster) recoverRanges(lost ...core.NodeID) (abandoned []string) {
	c.Helper()
	previous := &RecoveryPlan{}
	c.waitUntil("the recovery is complete", func() bool {
		assessment := c.assessRanges(lost)
		require.Empty(c, assessment.RequiredNodes)
		if assessment.Plan.ConfirmCreations(previous); assessment.Plan.CreatesShards {
			abandoned = append(abandoned, assessment.LostRanges...)
		}
		previous = &assessment.Plan
		for _, node := range slices.Sorted(maps.Keys(c.stores)) {
			_, err := c.stores[node].ExecuteRecovery(c.Context(), &assessment.Plan)
			if err != nil {
				require.ErrorIs(c, err, core.ErrUnavailable)
			}
		}
		time.Sleep(time.Second)
		return assessment.IsComplete
	})
	return abandoned
}

// addMissingVoters gives the shard of key a voter on each running node.
func (c *testCluster) addMissingVoters(key shard.Key) {
	c.Helper()
	for _, node := range slices.Sorted(maps.Keys(c.stores)) {
		if _, isMember := new(c.findLeader(key).GetStatus().Descriptor).FindReplica(node); !isMember {
			c.addVoter(key, node)
		}
	}
}

func (c *testCluster) requireCounters(expected map[shard.Key]counter) {
	c.Helper()
	for key, value := range expected {
		c.requireCounter(key, value)
	}
}

// Node 3 learns of a merge and removes the right shard, but its left replica never receives the rows.
func TestRecoveryKeepsTheRowsOfALostMerge(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		for _, key := range []shard.Key{"a", "m", "z"} {
			c.incrementCounter(key, 2)
		}
		require.NoError(c, c.findLeader("").Split(c.Context(), "z"))
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		time.Sleep(time.Second)
		require.True(c, c.assessRanges(nil).IsComplete)
		c.isolateNode(3)
		require.NoError(c, c.findLeader("m").MergeLeft(c.Context()))
		c.waitUntil("node 3 has removed the right shard", func() bool { return len(c.stores[3].ListStatuses()) == 2 })
		require.True(c, c.assessRanges(nil).IsComplete)
		c.crashNode(1)
		c.crashNode(2)
		c.crashNode(3)
		c.startNode(3)
		c.network.Heal()

		require.Empty(c, c.recoverRanges(1, 2))
		for _, key := range []shard.Key{"", "m", "z"} {
			c.addMissingVoters(key)
		}
		c.incrementCounter("m", 1)
		require.NoError(c, c.findLeader("z").MergeLeft(c.Context()))
		c.waitForShardCount(2)
		require.NoError(c, c.findLeader("m").MergeLeft(c.Context()))
		c.waitForShardCount(1)
		c.requireCounters(map[shard.Key]counter{"a": 2, "m": 3, "z": 2})
		require.Equal(c, shard.Counters{Rows: 3}, c.findLeader("").GetStatus().Counters)
	})
}

func TestOnlySurvivorCompletesAMerge(t *testing.T) {
	runCluster(t, 3, 2, func(c *testCluster) {
		c.incrementCounter("z", 2)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.addVoter("m", 3)
		c.crashNode(2)
		time.Sleep(10 * time.Minute) // The left shard's leader steps down, so its log does not get the merge.
		freeze := &fsm.FreezeRequest{Shard: c.findLeader("m").replica.id, MaxIndex: math.MaxUint64}
		_, err := fsm.NewFreezeCommand(shard.Namespace).Call(c.Context(), c.router, fsm.Header{Key: "m"}, freeze)
		require.NoError(c, err)
		c.crashNode(3)
		require.Empty(c, c.recoverRanges(2, 3))
		c.requireCounter("z", 2)
	})
}

// Node 3 misses two splits. Node 4 then joins some of the three parts, and so has their newer rows.
func TestRecoveryTakesEachRangeFromItsNewestCopy(t *testing.T) {
	keys := []shard.Key{"a", "m", "t"}
	for joinedMask := range 1 << len(keys) {
		runCluster(t, 4, 3, func(c *testCluster) {
			for _, key := range keys {
				c.incrementCounter(key, 1)
			}
			time.Sleep(10 * time.Millisecond) // Node 3 has stored the last entry, but not its commit.
			c.crashNode(3)
			require.NoError(c, c.findLeader("").Split(c.Context(), "t"))
			require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
			expected := map[shard.Key]counter{}
			for index, key := range keys {
				c.incrementCounter(key, 1)
				if expected[key] = 1; joinedMask>>index&1 != 0 {
					c.addVoter(key, 4)
					expected[key] = 2
				}
			}
			c.crashNode(1)
			c.crashNode(2)
			c.startNode(3)
			require.Empty(c, c.recoverRanges(1, 2))
			c.requireCounters(expected)
		})
	}
}

// Node 3 misses a split. Node 4 has the only current replica of the right half, and is down.
func TestRecoveryRequiresASilentNodeWithPartOfTheRange(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		c.isolateNode(3)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.addVoter("m", 4)
		time.Sleep(5 * time.Second) // Node 3 gets the published descriptors.
		for _, node := range []core.NodeID{1, 2, 4} {
			c.crashNode(node)
		}
		require.Equal(c, []core.NodeID{4}, c.assessRanges([]core.NodeID{1, 2}).RequiredNodes)
	})
}

func TestRecoveryNamesARangeWithoutACopy(t *testing.T) {
	for lostKey, expectedRange := range map[shard.Key]string{
		"a": `the paths from the first to before "m"`, "z": `the paths from "m" to the last`,
	} {
		runCluster(t, 4, 2, func(c *testCluster) {
			expected := map[shard.Key]counter{"a": 2, "z": 2}
			for key := range expected {
				c.incrementCounter(key, 2)
			}
			require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
			c.addMissingVoters(lostKey)
			c.moveLeader(lostKey, 3)
			c.removeVoter(lostKey, 1)
			c.removeVoter(lostKey, 2)
			time.Sleep(2 * time.Minute)
			c.crashNode(3)
			c.crashNode(4)
			require.Equal(c, []string{expectedRange}, c.recoverRanges(3, 4))
			c.addMissingVoters(lostKey)
			c.incrementCounter(lostKey, 1)
			expected[lostKey] = 1
			c.requireCounters(expected)
		})
	}
}

// Node 4 keeps a remnant while node 3 is down. A snapshot or a merge must not revive the rows that were deleted since.
func TestRemnantRowsDoNotReappear(t *testing.T) {
	for name, returnKeys := range map[string]func(*testCluster){
		"snapshot": func(c *testCluster) { c.addVoter("z", 4) },
		"merge":    func(c *testCluster) { require.NoError(c, c.findLeader("z").MergeLeft(c.Context())) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, 4, func(c *testCluster) {
				c.incrementCounter("z", 1)
				require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
				c.moveLeader("z", 1)
				c.crashNode(3)
				c.removeVoter("z", 4)
				time.Sleep(2 * time.Minute)
				remnants, err := c.stores[4].loadRemnants()
				require.NoError(c, err)
				require.Len(c, remnants, 1)
				_, err = deleteCommand.Call(c.Context(), c.router, c.newHeader("z"), &codec.Empty{})
				require.NoError(c, err)
				returnKeys(c)
				c.moveLeader("z", 4)
				c.requireCounter("z", 0)
			})
		})
	}
}

// readLocalCounter returns the value that the replicas on node have applied.
func (c *testCluster) readLocalCounter(node core.NodeID, key shard.Key) (value counter) {
	_ = c.stores[node].ReadLocal(shard.Namespace, func(reader *fsm.Reader) { // A replica that is being replaced is skipped.
		if reader.Descriptor().Contains(key) {
			reader.Get(fsm.Row{Table: counterTable, Key: key}, &value)
		}
	})
	return value
}

// The two survivors of five voters miss different parts of a random history of splits and merges.
func TestRecoveryKeepsEveryRowOfASurvivor(t *testing.T) {
	const keyCount = 6
	for seed := range uint64(12) {
		runCluster(t, 5, 5, func(c *testCluster) {
			random, survivors := rand.New(rand.NewPCG(seed, 0)), []core.NodeID{4, 5}
			var minimums [keyCount]counter
			const stepCount = 8
			for range stepCount {
				c.network.Heal()
				for _, node := range survivors {
					if random.IntN(4) != 0 {
						c.isolateNode(node)
					}
				}
				if key := formatKey(random.IntN(keyCount)); random.IntN(3) != 0 {
					_ = c.findLeader(key).Split(c.Context(), key)
				} else {
					_ = c.findLeader(key).MergeLeft(c.Context())
				}
				for index := range keyCount {
					c.incrementCounter(formatKey(index), 1)
				}
				time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
				for index := range keyCount {
					for _, node := range survivors {
						minimums[index] = max(minimums[index], c.readLocalCounter(node, formatKey(index)))
					}
				}
			}
			for node := range core.NodeID(3) {
				c.crashNode(node + 1)
			}
			c.network.Heal()
			require.Empty(c, c.recoverRanges(1, 2, 3), "seed %d", seed)
			for index, minimum := range minimums {
				c.addMissingVoters(formatKey(index))
				actual, err := c.readCounter(formatKey(index))
				require.NoError(c, err, "seed %d", seed)
				require.GreaterOrEqual(c, actual, minimum, "seed %d, key %d", seed, index)
				require.LessOrEqual(c, actual, counter(stepCount), "seed %d, key %d", seed, index)
			}
		})
	}
}
