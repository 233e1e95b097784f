package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

func callNodeReplica[T any](c *testCluster, node core.NodeID, function func(*replica) T) T {
	r := c.stores[node].listReplicas()[0]
	result, err := callReplica(c.Context(), r, func() T { return function(r) })
	require.NoError(c, err)
	return result
}

// Node 1 answers leader 5, forgets that, and recovers from nodes 2, 3 and 4. Leader 5 must not
// complete its quorum with node 2, while nodes 1, 3 and 4 continue without it.
func TestLeaderDiscardsResponsesOfASupersededProcess(t *testing.T) {
	for name, operations := range map[string][]routing.Operation{"write": {{Code: 1, Key: "a"}}, "read": nil} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, 5, func(c *testCluster) {
				c.moveLeader("", 5)
				time.Sleep(time.Second)
				leader, oldDisk := c.stores[5].listReplicas()[0], c.copyDisk(1)
				for _, node := range []core.NodeID{2, 3, 4} {
					c.stores[node].isDraining.Store(true) // suppresses elections
					c.setLinkBlocked(5, node, true)
				}
				isAcknowledged, resumed := make(chan bool, 1), make(chan struct{})
				go func() { isAcknowledged <- leader.runSubmission(c.Context(), &submission{operations: operations}) }()
				time.Sleep(time.Millisecond)
				leader.postFunction(func() { <-resumed })

				c.crashNode(1)
				c.disks[1] = oldDisk
				c.setLinkBlocked(5, 1, true)
				c.startNode(1)
				c.waitUntil("node 1 has its reports", func() bool {
					return callNodeReplica(c, 1, (*replica).hasRequiredLog)
				})
				c.isolateNode(2)
				c.waitUntil("node 1 leads", func() bool { return c.stores[1].ListStatuses()[0].IsLeader })

				c.setLinkBlocked(5, 2, false)
				close(resumed)
				require.False(c, <-isAcknowledged)
			})
		})
	}
}

func TestCandidateDiscardsTheVoteOfASupersededProcess(t *testing.T) {
	for increment, expectsElection := range map[rpc.Incarnation]bool{0: true, 1: false} {
		runCluster(t, 5, 5, func(c *testCluster) {
			time.Sleep(time.Second)
			c.isolateNode(5)
			isElected := callNodeReplica(c, 5, func(r *replica) bool {
				receiveFrom := func(node core.NodeID, messageType raftpb.MessageType, vector ...rpc.Process) {
					sender, _ := r.state.Descriptor.FindReplica(node)
					r.receiveMessage(c.stores[node].endpoint.Incarnations().GetOwn(), &message{
						Type: int32(messageType), From: sender.ID, Term: r.raft.BasicStatus().GetTerm(),
						Generation: r.state.Descriptor.Generation, Vector: vector,
					})
				}
				receiveFrom(1, raftpb.MsgTimeoutNow)
				receiveFrom(2, raftpb.MsgVoteResp)
				receiveFrom(4, raftpb.MsgVoteResp) // the candidate's own vote is not yet durable
				latest := c.stores[2].endpoint.Incarnations().GetOwn()
				latest.Incarnation += increment
				receiveFrom(3, raftpb.MsgVoteResp, latest)
				return r.raft.BasicStatus().RaftState == raft.StateLeader
			})
			require.Equal(c, expectsElection, isElected)
		})
	}
}

func TestIncarnationSurvivesACrashAndAnOldDiskOfAReporter(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		time.Sleep(time.Second)
		oldDisk := c.copyDisk(3)
		c.crashNode(2)
		c.startNode(2)
		c.waitUntil("node 2 has its reports", func() bool { return callNodeReplica(c, 2, (*replica).hasRequiredLog) })
		expected := c.stores[2].endpoint.Incarnations().GetOwn().Incarnation
		c.crashNode(2)

		c.isolateNode(3)
		c.crashNode(3)
		c.startNode(3)
		require.Equal(c, expected, c.stores[3].endpoint.Incarnations().GetTable().Highest[2], "after a crash")

		c.crashNode(3)
		c.disks[3] = oldDisk
		c.network.Heal()
		c.startNode(3)
		c.waitUntil("node 3 has its reports", func() bool { return callNodeReplica(c, 3, (*replica).hasRequiredLog) })
		require.Equal(c, expected, c.stores[3].endpoint.Incarnations().GetTable().Highest[2], "with an old disk")
	})
}

func TestSettledShardSendsOnlyTheDigestOfItsVector(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		c.restartNodes()
		c.moveLeader("", 1)
		time.Sleep(time.Second)
		for from, to := range map[core.NodeID]core.NodeID{1: 2, 2: 1} {
			sent := callNodeReplica(c, from, func(r *replica) *message {
				recipient, _ := r.state.Descriptor.FindReplica(to)
				return r.encodeMessage(&raftpb.Message{To: new(uint64(recipient.ID))}).message
			})
			require.NotZero(c, sent.VectorDigest)
			require.Empty(c, sent.Vector)
		}
	})
}
