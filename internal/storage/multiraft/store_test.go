package multiraft

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestAcknowledgedCommandsSurvivePowerLoss(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.incrementCounter("a", 100)
		for node := range c.disks {
			c.crashNode(node)
		}
		for node := range c.disks {
			c.startNode(node)
		}
		c.requireCounter("a", 100)
	})
}

func TestSingleVoterRefusesCommands(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		_, err := c.sendIncrement(c.newHeader("a"))
		require.Error(c, err)
		c.requireCounter("a", 0)
	})
}

func TestIdleShardFailsOverOnDemand(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.incrementCounter("a", 1)
		leader := c.findLeader("a")
		term := leader.GetStatus().Term
		time.Sleep(2 * time.Minute)
		for _, store := range c.stores {
			require.True(c, store.listReplicas()[0].isIdle.Load())
			require.Equal(c, term, store.ListStatuses()[0].Term)
		}
		c.network.Pause(leader.GetStatus().Leader.String())
		start := time.Now()
		c.incrementCounter("a", 1)
		require.Less(c, time.Since(start), 5*time.Second, "simulated time")
		c.requireCounter("a", 2)
	})
}

func TestDeposedLeaderServesNoStaleRead(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		deposed := c.findLeader("a")
		c.isolateNode(1)
		require.True(c, deposed.GetStatus().IsLeader)
		results, err := deposed.replica.executeOperations(
			c.Context(),
			&routing.Request{
				Operations: []routing.Operation{counterQuery.EncodeCall(fsm.Header{Key: "a"}, &codec.Empty{}).Operation},
			},
			false,
		)
		require.NoError(c, err)
		require.Empty(c, results)
	})
}

func TestLaggingReplicaCatchesUpBySnapshot(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		lastIndex := c.findLeader("").GetStatus().Applied.Index
		c.isolateNode(3)
		c.incrementCounter("a", 200)
		require.Greater(c, c.findLeader("").replica.view.Load().state.Truncated.Index, lastIndex)
		// The snapshot must not put node 3 back into a handshake that needs node 2.
		c.crashNode(2)
		c.network.Heal()
		c.incrementCounter("a", 1)
		c.moveLeader("a", 3)
		c.requireCounter("a", 201)
	})
}

// Pebble makes an ingestion durable without its WAL. If an earlier write such as a split were lost,
// the replica with the old range would overlap the ingested one.
func TestSnapshotIsNotDurableBeforeEarlierWrites(t *testing.T) {
	for name, node := range map[string]core.NodeID{"replaced replica": 2, "new replica": 3} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 2, func(c *testCluster) {
				time.Sleep(time.Second)
				c.isolateNode(node)
				store, incoming := c.stores[node], c.stores[2].listReplicas()[0].view.Load().state
				incoming.Applied.Index++
				incoming.Truncated = incoming.Applied
				files, err := createSnapshotFiles(&store.config)
				require.NoError(c, err)
				// Pebble syncs by itself if the table overlaps the memtable, so that holds only a later key.
				earlierKey := []byte{0xff}
				require.NoError(c, store.config.DB.Flush())
				require.NoError(c, store.config.DB.Set(earlierKey, codec.Encode(new(counter)), pebble.NoSync))
				require.NoError(c, store.installSnapshot(c.Context(), &incoming, files))
				c.crashNode(node)
				c.startNode(node)
				require.Equal(c, incoming.Applied, c.stores[node].ListStatuses()[0].Applied)
				exists, err := database.Get(c.stores[node].config.DB, earlierKey, new(counter))
				require.NoError(c, err)
				require.True(c, exists)
			})
		})
	}
}

func TestRemovedReplicaDeletesItsRows(t *testing.T) {
	runCluster(t, 4, 4, func(c *testCluster) {
		c.incrementCounter("a", 3)
		c.removeVoter("", 2)
		c.waitUntil("the replica is removed", func() bool { return len(c.stores[2].ListStatuses()) == 0 })
		c.waitUntil("its remnant is released", func() bool {
			remnants, err := c.stores[2].loadRemnants()
			return err == nil && len(remnants) == 0
		})
		for key := range fsm.NewStoredReader(c.stores[2].config.DB, &shard.Descriptor{Kind: shard.Namespace}).ScanAll() {
			require.Fail(c, "row remains", "%q", key)
		}
		c.addVoter("", 2)
		c.moveLeader("", 2)
		c.requireCounter("a", 3)
	})
}

func TestDrainHandsOverLeadership(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		time.Sleep(time.Minute)
		c.stores[1].Drain(c.Context())
		require.NotEqual(c, core.NodeID(1), c.findLeader("").GetStatus().Leader)
	})
}

func TestOutboxRetriesUntilDone(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		id := core.NewID[core.RefID]()
		_, err := enqueueCommand.Call(c.Context(), c.router, fsm.Header{Key: "a"}, &id)
		require.NoError(c, err)
		c.crashNode(1)
		time.Sleep(time.Minute)
		c.mu.Lock()
		defer c.mu.Unlock()
		require.Equal(c, map[[16]byte]int{id: 2}, c.delivered)
	})
}

func TestBurstOnOneKeyDoesNotDelayOthers(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const burstSize = 20 * maxCommandsPerKey
		c.incrementCounter("other", 1)
		c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond})
		var calls sync.WaitGroup
		var finishedCount atomic.Int64
		for range burstSize {
			calls.Go(func() {
				_, _ = c.sendIncrement(c.newHeader("hot"))
				finishedCount.Add(1)
			})
		}
		time.Sleep(time.Microsecond)
		c.incrementCounter("other", 1)
		require.LessOrEqual(c, finishedCount.Load(), int64(2*maxCommandsPerKey))
		calls.Wait()
		c.requireCounter("hot", burstSize)
	})
}

// The lost appends fill the leader's window, so only an empty append can reveal the gap.
func TestFollowerCatchesUpUnderContinuousLoad(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.maxLogBytes = 64 << 20 // A truncated log would force a snapshot.
		c.restartNodes()
		c.moveLeader("a", 1)
		c.setLinkBlocked(1, 3, true)
		c.incrementCounter("a", 2*maxInflightAppends)
		c.setLinkBlocked(1, 3, false)
		missedIndex := c.stores[1].ListStatuses()[0].Applied.Index
		for range 100 {
			c.incrementCounter("a", 1)
			time.Sleep(10 * time.Millisecond)
		}
		require.Greater(c, c.stores[3].ListStatuses()[0].Applied.Index, missedIndex)
	})
}

func TestCommandWaitsWhileTheOutboxIsFull(t *testing.T) {
	runCluster(t, 2, 2, func(c *testCluster) {
		calls := make([]fsm.Call[core.RefID, codec.Empty], c.stores[1].config.MaxOutboxRows+1)
		for index := range calls {
			calls[index].Key, calls[index].Request = "a", core.NewID[core.RefID]()
		}
		enqueueCommand.CallBatch(c.Context(), c.router, calls)
		require.NoError(c, calls[0].Err)
		measureEnqueue := func() time.Duration {
			start := time.Now()
			_, err := enqueueCommand.Call(c.Context(), c.router, fsm.Header{Key: "b"}, new(core.NewID[core.RefID]()))
			require.NoError(c, err)
			return time.Since(start)
		}
		require.Greater(c, measureEnqueue(), maxQueueInterval/highRateFactor/2, "the first pass delivers nothing")
		time.Sleep(2 * maxQueueInterval)
		require.Zero(c, measureEnqueue())
	})
}

func TestResultsAreFoundAfterTheFilterIsCleared(t *testing.T) {
	for _, resultCount := range []int{10, fsm.MaxLoadedResults + 10} {
		runCluster(t, 2, 2, func(c *testCluster) {
			calls := make([]fsm.Call[codec.Empty, counter], resultCount)
			for index := range calls {
				calls[index].Header = c.newHeader(formatKey(index))
			}
			incrementCommand.CallBatch(c.Context(), c.router, calls)
			leader := c.findLeader("").replica
			leader.postFunction(func() { leader.table.ClearCaches(&leader.state) })
			time.Sleep(time.Millisecond)
			incrementCommand.CallBatch(c.Context(), c.router, calls)
			for _, call := range calls {
				require.NoError(c, call.Err)
				require.EqualValues(c, 1, call.Response)
			}
		})
	}
}

func TestShardBecomesIdleDespiteJitter(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		c.network.SetFaults(rpctest.Faults{MaxDelay: 20 * time.Millisecond})
		for range 5 {
			c.incrementCounter("a", 1)
			time.Sleep(10 * time.Second)
			require.True(c, c.stores[1].listReplicas()[0].isIdle.Load())
		}
	})
}

func TestWriteOnAnIdleTickCausesNoElection(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		term := c.findLeader("a").GetStatus().Term
		for range 50 {
			time.Sleep(core.ComputeTickDelay(idleTickDivisor * c.stores[1].config.TickInterval))
			c.incrementCounter("a", 1)
		}
		require.Equal(c, term, c.findLeader("a").GetStatus().Term)
	})
}

func TestUndeliverableRowsCauseNoBackpressure(t *testing.T) {
	runCluster(t, 2, 2, func(c *testCluster) {
		calls := make([]fsm.Call[core.RefID, codec.Empty], c.stores[1].config.MaxOutboxRows+1)
		for index := range calls {
			calls[index].Key, calls[index].Request = undeliverableKey, core.NewID[core.RefID]()
		}
		enqueueCommand.CallBatch(c.Context(), c.router, calls)
		time.Sleep(2 * maxQueueInterval)
		start := time.Now()
		_, err := enqueueCommand.Call(c.Context(), c.router, fsm.Header{Key: "b"}, new(core.NewID[core.RefID]()))
		require.NoError(c, err)
		require.Zero(c, time.Since(start))
	})
}
