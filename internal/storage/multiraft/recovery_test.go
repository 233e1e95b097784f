package multiraft

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Nodes 1 and 2 commit entries that node 3 lacks. Node 2 then forgets them, and must not form a
// majority with node 3.
func TestOldDiskDoesNotElectStaleLeader(t *testing.T) {
	for name, getOldDisk := range map[string]func(c *testCluster) *vfs.MemFS{
		"shorter log": func(c *testCluster) *vfs.MemFS { return c.copyDisk(2) },
		"no replica":  func(*testCluster) *vfs.MemFS { return vfs.NewCrashableMem() },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				c.incrementCounter("a", 2)
				oldDisk := getOldDisk(c)
				c.isolateNode(3)
				c.incrementCounter("a", 5)
				c.crashNode(1)
				c.crashNode(2)
				c.disks[2] = oldDisk
				c.network.Heal()
				c.startNode(2)
				_, err := c.readCounter("a")
				require.ErrorIs(c, err, core.ErrUnavailable)
				for _, status := range c.stores[2].ListStatuses() {
					require.Equal(c, []core.NodeID{1}, status.AwaitedNodes)
				}
				c.startNode(1)
				c.requireCounter("a", 7)
			})
		})
	}
}

// Nodes 1 and 3 are candidates in one term. Node 2 votes for node 3, and then forgets that vote.
func TestOldDiskDoesNotVoteTwiceInOneTerm(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		time.Sleep(time.Second)
		status, oldDisk := c.findLeader("").GetStatus(), c.copyDisk(2)
		for _, store := range c.stores {
			store.isDraining.Store(true) // suppresses real elections
		}
		requestVote := func(node core.NodeID, term uint64) (isGranted bool) {
			candidate, _ := status.Descriptor.FindReplica(node)
			require.True(c, callNodeReplica(c, node, func(r *replica) bool {
				r.adoptTerm(term)
				return r.raft.BasicStatus().GetTerm() == term
			}), "node %d has passed term %d", node, term)
			return callNodeReplica(c, 2, func(r *replica) bool {
				r.adoptTerm(term) // ends the lease of the previous leader
				r.receiveMessage(c.stores[node].endpoint.Incarnations().GetOwn(), &message{
					Type: int32(raftpb.MsgVote), From: candidate.ID, To: r.state.Self, Term: term,
					LogTerm: status.Applied.Term, Index: status.Applied.Index,
				})
				return r.raft.BasicStatus().GetVote() == uint64(candidate.ID)
			})
		}
		require.True(c, requestVote(3, status.Term+1))
		c.crashNode(2)
		c.disks[2] = oldDisk
		c.startNode(2)
		c.waitUntil("the handshake has finished", func() bool {
			return callNodeReplica(c, 2, (*replica).hasRequiredLog)
		})
		require.False(c, requestVote(1, status.Term+1))
		require.True(c, requestVote(1, status.Term+2))
	})
}

func TestOldDiskCatchesUpUnderSameLeader(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		oldDisk := c.copyDisk(2)
		c.incrementCounter("a", 5)
		time.Sleep(time.Second)
		term := c.findLeader("").GetStatus().Term
		c.crashNode(2)
		c.disks[2] = oldDisk
		c.startNode(2)
		c.waitUntil("node 2 has recovered", func() bool { return !c.stores[2].ListStatuses()[0].IsRecovering })
		require.Greater(c, c.findLeader("").GetStatus().Term, term)
		c.moveLeader("", 2)
		c.requireCounter("a", 5)
	})
}

func TestIntactRestartKeepsTerm(t *testing.T) {
	for _, voterCount := range []core.NodeID{3, 5} {
		runCluster(t, voterCount, voterCount, func(c *testCluster) {
			// A later log write makes the applied membership durable. Otherwise node 2 may not ask the newest
			// voter for a report, and must then end the term.
			for range 2 {
				c.incrementCounter("a", 1)
				time.Sleep(time.Second)
			}
			term := c.findLeader("").GetStatus().Term
			c.crashNode(2)
			c.incrementCounter("a", 5)
			c.startNode(2)
			c.waitUntil("node 2 has recovered", func() bool { return !c.stores[2].ListStatuses()[0].IsRecovering })
			require.Equal(c, term, c.findLeader("").GetStatus().Term)
		})
	}
}

func TestFiveVotersTolerateDeadNodePlusRestart(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		c.incrementCounter("a", 1)
		c.crashNode(5)
		c.crashNode(2)
		c.startNode(2)
		c.waitUntil("node 2 has recovered", func() bool { return !c.stores[2].ListStatuses()[0].IsRecovering })
		c.crashNode(1)
		c.requireCounter("a", 1)
	})
}

func TestDeclareLostRestoresQuorum(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		c.incrementCounter("a", 2)
		c.isolateNode(5)
		c.incrementCounter("a", 5)
		time.Sleep(time.Second)
		lost := []core.NodeID{1, 2, 3}
		for _, node := range lost {
			c.crashNode(node)
		}
		plan := &c.assessRanges(lost).Plan
		_, err := c.stores[4].ExecuteRecovery(c.Context(), plan)
		require.ErrorContains(c, err, "neither reachable nor declared lost")
		c.network.Heal()
		for node, expectedCount := range map[core.NodeID]int{4: 1, 5: 0} {
			restartedCount, err := c.stores[node].ExecuteRecovery(c.Context(), plan)
			require.NoError(c, err)
			require.Equal(c, expectedCount, restartedCount)
		}
		c.incrementCounter("a", 1)
		c.requireCounter("a", 8)
	})
}

// Node 3 misses a split, and node 4 then joins only the left half, with a longer log.
func TestDeclareLostKeepsRightHalfWithoutReplica(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		c.incrementCounter("a", 2)
		c.incrementCounter("z", 3)
		time.Sleep(time.Second)
		c.crashNode(3)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.addVoter("", 4)
		c.crashNode(1)
		c.crashNode(2)
		require.Equal(c, []core.NodeID{3}, c.assessRanges([]core.NodeID{1, 2}).RequiredNodes)
		c.startNode(3)
		require.Empty(c, c.recoverRanges(1, 2))
		c.requireCounter("z", 3)
		c.addVoter("z", 4)
		c.moveLeader("z", 4)
		c.requireCounter("a", 2)
		c.incrementCounter("z", 1)
		c.requireCounter("z", 4)
	})
}

// Nodes 1 and 2 have an uncommitted split. The other three commit their own at the same key, and are then lost.
func TestDeclareLostKeepsRightHalfOfUncommittedSplit(t *testing.T) {
	t.Run("running survivors", func(t *testing.T) { testUncommittedSplit(t, nil) })
	t.Run("restarting survivors", func(t *testing.T) { testUncommittedSplit(t, []core.NodeID{1, 2}) })
}

func testUncommittedSplit(t *testing.T, restartedNodes []core.NodeID) {
	runCluster(t, 5, 5, func(c *testCluster) {
		c.incrementCounter("a", 2)
		c.incrementCounter("z", 3)
		deposed, survivors, lost := c.findLeader(""), []core.NodeID{1, 2}, []core.NodeID{3, 4, 5}
		for _, node := range survivors {
			c.isolateNode(node)
		}
		c.setLinkBlocked(1, 2, false)
		ctx, cancel := context.WithTimeout(c.Context(), 10*time.Millisecond)
		defer cancel()
		require.ErrorIs(c, deposed.Split(ctx, "m"), core.ErrOutcomeUnknown)
		time.Sleep(5 * time.Second)
		c.requireCounter("a", 2)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		time.Sleep(5 * time.Second)
		published := c.findLeader("z").GetStatus().Descriptor
		published.Generation++ // as after a later change of its replicas
		for _, node := range lost {
			c.crashNode(node)
		}
		for range 3 {
			plan := &c.assessRanges(lost).Plan
			for _, node := range survivors {
				_, err := c.stores[node].ExecuteRecovery(c.Context(), plan)
				require.NoError(c, err)
			}
			time.Sleep(2 * time.Second)
			for _, node := range restartedNodes {
				if node == 2 { // node 1 may have to apply the split again
					require.NoError(c, c.stores[node].config.DB.Flush())
				}
				c.crashNode(node)
				c.startNode(node)
				c.stores[node].shards.Update(published) // as from a cached directory
				time.Sleep(time.Second)
			}
			restartedNodes = nil
		}
		require.Empty(c, c.recoverRanges(lost...))
		c.addMissingVoters("z")
		c.requireCounter("a", 2)
		c.incrementCounter("z", 1)
		c.requireCounter("z", 4)
	})
}

func TestComputeBounds(t *testing.T) {
	newSurvey := func(voterCount int, lost []core.NodeID, reporters ...core.NodeID) *survey {
		collected := &survey{lost: lost, reports: map[core.NodeID]*report{}}
		for id := 1; id <= voterCount; id++ {
			collected.descriptor.Replicas = append(collected.descriptor.Replicas,
				shard.Replica{ID: shard.ReplicaID(id), Node: core.NodeID(id)})
		}
		for _, node := range reporters {
			collected.reports[node] = &report{Term: 7, Last: shard.Position{Term: 7, Index: uint64(node)}}
		}
		return collected
	}
	for name, test := range map[string]struct {
		survey   *survey
		expected bounds
	}{
		"all of three":   {newSurvey(3, nil, 2, 3), bounds{true, 7, shard.Position{Term: 7, Index: 3}, nil}},
		"one is silent":  {newSurvey(3, nil, 1, 2), bounds{false, 8, shard.Position{Term: 7, Index: 2}, []core.NodeID{3}}},
		"one is lost":    {newSurvey(3, []core.NodeID{3}, 2), bounds{true, 8, shard.Position{Term: 7, Index: 2}, nil}},
		"three of five":  {newSurvey(5, nil, 2, 3, 4), bounds{true, 8, shard.Position{Term: 7, Index: 4}, []core.NodeID{5}}},
		"two of five":    {newSurvey(5, nil, 2, 3), bounds{false, 8, shard.Position{Term: 7, Index: 3}, []core.NodeID{4, 5}}},
		"the only voter": {newSurvey(1, nil), bounds{isProven: true}},
	} {
		require.Equal(t, test.expected, test.survey.computeBounds(1), name)
	}
}

func TestLeaderIgnoresRejectionOfAnAcknowledgedEntry(t *testing.T) {
	runCluster(t, 2, 2, func(c *testCluster) {
		c.incrementCounter("a", 1)
		r := c.findLeader("").replica
		admitted, err := callReplica(c.Context(), r, func() (admitted []bool) {
			follower, _ := r.state.Descriptor.FindReplica(2)
			for _, index := range []uint64{r.state.Applied.Index, r.last.Index + 1} {
				admitted = append(admitted, r.admitMessage(&message{
					Type: int32(raftpb.MsgAppResp), From: follower.ID, Reject: true, Index: index,
				}))
			}
			return admitted
		})
		require.NoError(c, err)
		require.Equal(c, []bool{false, true}, admitted)
	})
}

func TestOldDiskWithAnEarlierReplicaGetsTheCurrentOne(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		oldDisk := c.copyDisk(3)
		c.removeVoter("", 3)
		c.addVoter("", 3)
		c.crashNode(3)
		c.isolateNode(3)
		c.disks[3] = oldDisk
		c.startNode(3)
		c.waitUntil("the earlier replica is removed", func() bool { return len(c.stores[3].ListStatuses()) == 0 })
		c.network.Heal()
		c.moveLeader("", 3)
	})
}
