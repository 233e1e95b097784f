package multiraft

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func (c *testCluster) waitForShardCount(expected int) {
	c.Helper()
	for _, store := range c.stores {
		c.waitUntil("every node has the expected shards", func() bool { return len(store.ListStatuses()) == expected })
	}
}

func TestRowsAndResultsFollowSplitAndMerge(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		calls := make([]fsm.Call[codec.Empty, counter], 10)
		for index := range calls {
			calls[index].Header = c.newHeader(formatKey(index))
		}
		repeatCalls := func() {
			incrementCommand.CallBatch(c.Context(), c.router, calls)
			var records []fsm.Record[counter]
			for page, err := range fsm.ScanTable[counter](c.Context(), c.router, shard.Namespace, counterTable) {
				require.NoError(c, err)
				records = append(records, page...)
			}
			require.Len(c, records, len(calls))
			for index, call := range calls {
				require.NoError(c, call.Err)
				expected := fsm.Record[counter]{Row: fsm.Row{Table: counterTable, Key: call.Key}, Value: 1}
				require.Equal(c, expected, records[index])
			}
		}
		repeatCalls()
		median, err := c.findLeader("").FindMedianKey(0)
		require.NoError(c, err)
		require.Equal(c, formatKey(5), median)
		require.NoError(c, c.findLeader("").Split(c.Context(), median))
		c.waitForShardCount(2)
		require.Equal(c, shard.Counters{Rows: 5}, c.findLeader(median).GetStatus().Counters)
		repeatCalls()

		require.ErrorIs(c, c.findLeader("").MergeLeft(c.Context()), core.ErrPrecondition)
		require.NoError(c, c.findLeader(median).MergeLeft(c.Context()))
		repeatCalls()
		c.waitForShardCount(1)
		require.Equal(c, shard.Counters{Rows: 10}, c.findLeader(median).GetStatus().Counters)
	})
}

func TestFencesFollowSplitAndMerge(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		fenceCommand := func(epoch core.Epoch) fsm.Header {
			delayed := c.newHeader("z")
			delayed.Epoch = epoch
			_, err := enqueueCommand.Call(c.Context(), c.router, fsm.Header{Key: "z", Epoch: epoch},
				new(core.NewID[core.RefID]()))
			require.NoError(c, err)
			return delayed
		}
		delayed := fenceCommand(c.newHeader("z").Epoch)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.waitForShardCount(2)
		c.requireIncrement(delayed, 0, core.ErrFenced)

		delayed = fenceCommand(delayed.Epoch + 1)
		require.NoError(c, c.findLeader("z").MergeLeft(c.Context()))
		c.waitForShardCount(1)
		c.requireIncrement(delayed, 0, core.ErrFenced)
	})
}

func TestShardsOnDifferentNodesMerge(t *testing.T) {
	runCluster(t, 4, 2, func(c *testCluster) {
		c.incrementCounter("z", 3)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.addVoter("m", 3)
		c.addVoter("m", 4)
		c.moveLeader("m", 3)
		c.removeVoter("m", 1)
		c.removeVoter("m", 2)
		require.NoError(c, c.findLeader("m").MergeLeft(c.Context()))
		c.requireCounter("z", 3)
		c.waitUntil("the right shard is gone", func() bool {
			return len(c.stores[3].ListStatuses())+len(c.stores[4].ListStatuses()) == 0
		})
	})
}

// A follower misses random splits and merges, on a network that loses and repeats messages.
func TestCountersStayExactAcrossRandomRangeChanges(t *testing.T) {
	const keyCount, incrementCount = 8, 60
	for seed := range uint64(10) {
		runCluster(t, 3, 3, func(c *testCluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			c.network.SetFaults(rpctest.Faults{LossRate: 0.005, DuplicationRate: 0.05, MaxDelay: 20 * time.Millisecond})
			var writers errgroup.Group
			for index := range keyCount {
				writers.Go(func() error {
					for range incrementCount {
						header := c.newHeader(formatKey(index))
						for _, err := c.sendIncrement(header); err != nil; _, err = c.sendIncrement(header) {
							if time.Now().UTC().Hour() > 0 { // the simulated clock starts at midnight
								return err
							}
						}
						time.Sleep(300 * time.Millisecond)
					}
					return nil
				})
			}
			for range 20 {
				c.network.Heal()
				if random.IntN(2) == 0 {
					c.isolateNode(3)
				}
				// A refused change is as good a test as an applied one.
				if key := formatKey(random.IntN(keyCount)); random.IntN(2) == 0 {
					_ = c.findLeader(key).Split(c.Context(), key)
				} else {
					_ = c.findLeader(key).MergeLeft(c.Context())
				}
				time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
			}
			c.network.Heal()
			require.NoError(c, writers.Wait(), "seed %d", seed)
			c.network.SetFaults(rpctest.Faults{})
			for index := range keyCount {
				c.moveLeader(formatKey(index), 3)
				c.requireCounter(formatKey(index), incrementCount)
			}
		})
	}
}

func TestMapKeepsNewestDescriptorForEachKey(t *testing.T) {
	var shards routing.Map
	updateMap := func(id shard.ID, start, end shard.Key, generation uint64) {
		shards.Update(shard.Descriptor{
			ID: id, Kind: shard.Index, Start: start, End: end, Generation: generation, Replicas: []shard.Replica{{}},
		})
	}
	requireOwners := func(expected ...shard.ID) {
		t.Helper()
		for index, key := range []shard.Key{"a", "m", "z"} {
			owner, _ := shards.Lookup(shard.Index, key)
			require.Equal(t, expected[index], owner.ID, "key %q", key)
		}
	}
	updateMap(2, "m", "t", 3)
	requireOwners(0, 2, 0)
	updateMap(1, "", "", 1)
	requireOwners(1, 2, 1)
	updateMap(3, "t", "", 3)
	requireOwners(1, 2, 3)
	updateMap(1, "", "t", 4)
	requireOwners(1, 1, 3)
	require.Len(t, shards.List(shard.Index), 2)
}

// Node 3 replays a merge after it has received a shard that was split off the merged range.
func TestLateMergeKeepsRowsOfNewerShard(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.incrementCounter("z", 1)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.waitForShardCount(2)
		lagging, resume := c.stores[3].findReplica(c.findLeader("").replica.id), make(chan struct{})
		lagging.postFunction(func() { <-resume })

		require.NoError(c, c.findLeader("m").MergeLeft(c.Context()))
		c.incrementCounter("z", 1)
		c.waitForShardCount(1)
		require.NoError(c, c.findLeader("").Split(c.Context(), "t"))
		c.waitForShardCount(2)
		close(resume)
		c.waitUntil("a snapshot replaces the lagging replica", func() bool {
			return c.stores[3].findReplica(lagging.id) != lagging
		})
		require.True(c, lagging.needsSnapshot)
		c.moveLeader("z", 3)
		c.requireCounter("z", 2)
	})
}

func TestHasMoreRowsCountsOnlyOwnRange(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		for _, key := range []shard.Key{"a", "b", "c"} {
			_, err := incrementCommand.Call(c.Context(), c.router, fsm.Header{Key: key}, &codec.Empty{})
			require.NoError(c, err)
		}
		require.NoError(c, c.findLeader("a").Split(c.Context(), "b"))
		require.True(c, c.findLeader("b").HasMoreRows(1))
		require.False(c, c.findLeader("b").HasMoreRows(2))
	})
}

func TestRightHalfElectsAsSoonAsAQuorumHasIt(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 750 * time.Millisecond} {
		runCluster(t, 3, 3, func(c *testCluster) {
			c.waitUntilIdle()
			for _, follower := range []core.NodeID{2, 3} {
				store := c.stores[follower]
				require.NoError(c, store.lockRanges(c.Context())) // This holds up the application of the split.
				time.AfterFunc(delay, store.unlockRanges)
			}
			start := time.Now()
			require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
			c.waitUntil("the right half has a leader", func() bool { return c.stores[1].ListStatuses()[1].Leader != 0 })
			require.Less(c, time.Since(start), delay+30*time.Millisecond)
		})
	}
}
