package control_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/platform/traffic"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// treeFixture is an idle cluster whose heartbeat tree is binary.
type treeFixture struct {
	*nodetest.Cluster
	t      *testing.T
	leader int
	// followers holds the indexes of the other nodes, from the top of the tree to its last leaf.
	followers []int
}

// waitUntilBalanced returns once no shard or leader has moved for a minute.
func waitUntilBalanced(cluster *nodetest.Cluster) {
	cluster.WaitUntil(func() error {
		before := cluster.Nodes[0].Mirror.ListDirectory()
		time.Sleep(time.Minute)
		for _, entry := range cluster.Nodes[0].Mirror.ListDirectory() {
			if !slices.ContainsFunc(before, func(old control.DirectoryEntry) bool {
				return reflect.DeepEqual(old, entry)
			}) {
				return fmt.Errorf("shard %s has moved", entry.Descriptor.ID)
			}
		}
		return nil
	})
}

func startTree(t *testing.T, nodeCount int, options ...nodetest.Option) *treeFixture {
	options = append(options, func(config *node.Config) {
		config.HeartbeatFanout, config.DeadTimeout = 2, 30*time.Second
	})
	f := &treeFixture{Cluster: nodetest.Start(t, nodeCount, options...), t: t}
	waitUntilBalanced(f.Cluster)
	for index, member := range f.Nodes {
		if member.Control.GetHeartbeatSurvey() != nil {
			f.leader = index
		} else {
			f.followers = append(f.followers, index)
		}
	}
	slices.SortFunc(f.followers, func(a, b int) int { return cmp.Compare(f.Nodes[a].ID(), f.Nodes[b].ID()) })
	return f
}

func (f *treeFixture) isControlReplica(index int) bool {
	return slices.ContainsFunc(f.Nodes[index].Shards.ListStatuses(), func(status multiraft.Status) bool {
		return status.Descriptor.Kind == shard.Control
	})
}

// watchLiveness requires that no node but victim is ever suspected, and returns its final liveness.
func (f *treeFixture) watchLiveness(victim core.NodeID, duration time.Duration) core.Liveness {
	mirror := f.Nodes[f.followers[len(f.followers)-2]].Mirror
	for start := time.Now(); time.Since(start) < duration; time.Sleep(10 * time.Millisecond) {
		members, _ := mirror.ListMembers()
		for _, member := range members {
			require.True(f.t, member.ID == victim || member.Liveness == core.Alive, "%s is %s",
				member.Host, member.Liveness)
		}
	}
	member, _ := mirror.GetMember(victim)
	return member.Liveness
}

func TestOnlyThePausedNodeOfATreeIsSuspected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startTree(t, 16)
		for _, index := range []int{f.followers[0], f.followers[2], f.followers[14]} {
			victim := f.Nodes[index].ID()
			f.Network.Pause(f.Addresses[index])
			require.Equal(t, core.Suspect, f.watchLiveness(victim, 10*time.Second))
			require.Equal(t, core.Dead, f.watchLiveness(victim, 25*time.Second))
			f.Network.Resume(f.Addresses[index])
			require.Equal(t, core.Alive, f.watchLiveness(victim, 3*time.Second))
			f.watchLiveness(0, 30*time.Second)
		}
	})
}

// startTreeWithNonVotingRelay returns a tree whose first follower has no control replica. A voter
// that is cut off would start an election, and could reach the next leader.
func startTreeWithNonVotingRelay(t *testing.T) *treeFixture {
	for attemptCount := 1; ; attemptCount++ {
		if f := startTree(t, 16); !f.isControlReplica(f.followers[0]) {
			return f
		}
		require.Less(t, attemptCount, 30, "the first follower always has a control replica")
	}
}

func TestOnlyTheRelayThatCannotReachTheLeaderIsSuspected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startTreeWithNonVotingRelay(t)
		f.Network.SetBlocked(f.Addresses[f.followers[0]], f.Addresses[f.leader], true)
		require.Equal(t, core.Suspect, f.watchLiveness(f.Nodes[f.followers[0]].ID(), 20*time.Second))
	})
}

func TestRelaysCarryChangesInBothDirections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startTree(t, 16)
		leaf := f.Nodes[f.followers[14]]
		require.NoError(t, f.Nodes[f.leader].Control.UpdatePolicy(t.Context(), control.RetentionPart,
			core.Policy{Prefix: "logs/", MaxAge: time.Hour}))
		time.Sleep(100 * time.Millisecond)
		require.Len(t, leaf.Mirror.ListPolicies(), 1)

		f.Network.SetFaults(rpctest.Faults{MaxDelay: 200 * time.Millisecond, DuplicationRate: 0.3})
		for _, index := range f.followers[:6] {
			leaf.Control.Traffic.ObserveRequest(traffic.Request{})
			f.StopNode(index)
			require.NoError(t, f.StartNode(index))
			f.watchLiveness(0, 4*time.Second)
		}
		f.Network.SetFaults(rpctest.Faults{})
		f.watchLiveness(0, 30*time.Second)
		leaf.Control.Traffic.ObserveRequest(traffic.Request{})
		f.watchLiveness(0, 10*time.Second)
		var reports []control.Report
		for _, member := range f.Nodes { // the restarts and delays may have moved the leader
			if survey := member.Control.GetHeartbeatSurvey(); survey != nil {
				reports = append(reports, survey.Reports...)
			}
		}
		require.Len(t, reports, 16)
		index := slices.IndexFunc(reports, func(report control.Report) bool { return report.Node == leaf.ID() })
		require.EqualValues(t, 7, reports[index].Traffic.Writes.Count)
	})
}

// callLog holds the request bytes by receiver and sender.
type callLog struct {
	mu         sync.Mutex
	byteCounts map[[2]string]int
}

// takeMaximums returns the most callers and the most bytes of any receiver, and clears the log.
func (l *callLog) takeMaximums() (callerCount, byteCount int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	callerCounts, byteCounts := map[string]int{}, map[string]int{}
	for pair, count := range l.byteCounts {
		callerCounts[pair[0]]++
		byteCounts[pair[0]] += count
		callerCount, byteCount = max(callerCount, callerCounts[pair[0]]), max(byteCount, byteCounts[pair[0]])
	}
	clear(l.byteCounts)
	return callerCount, byteCount
}

type loggingTransport struct {
	rpc.Transport
	address string
	log     *callLog
	// linkCheckLog gets the calls that test the links between the voters of a shard.
	linkCheckLog *callLog
}

func (l loggingTransport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if bytes.Contains(request, []byte("control.identify")) {
		l.log = l.linkCheckLog
	}
	l.log.mu.Lock()
	l.log.byteCounts[[2]string{address, l.address}] += len(request)
	l.log.mu.Unlock()
	return l.Transport.Call(ctx, address, request)
}

func TestBusiestIdleNodeIsIndependentOfClusterSize(t *testing.T) {
	for _, nodeCount := range []int{8, 30} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := &callLog{byteCounts: map[[2]string]int{}}
				linkCheckLog := &callLog{byteCounts: map[[2]string]int{}}
				f := startTree(t, nodeCount, func(config *node.Config) {
					config.Transport = loggingTransport{config.Transport, config.Address, log, linkCheckLog}
				})
				time.Sleep(4 * time.Minute) // Each node audits its blobs once, from 3 minutes after its start.
				log.takeMaximums()
				linkCheckLog.takeMaximums()
				time.Sleep(time.Minute)
				callerCount, byteCount := log.takeMaximums()
				require.LessOrEqual(t, callerCount, 4,
					"the leader has the children of the root and of its own position")
				_, linkCheckBytes := linkCheckLog.takeMaximums()
				require.Less(t, linkCheckBytes/60, 50)
				require.Less(t, (byteCount+linkCheckBytes)/60, 1200)

				survey := f.Nodes[f.leader].Control.CollectSurvey(t.Context())
				require.Len(t, survey.Reports, nodeCount)
				require.Empty(t, survey.Silent)
			})
		})
	}
}
