package node_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// reportDropper fails the next dropCount requests for a shard report, and delays the others.
type reportDropper struct {
	rpc.Transport
	dropCount *atomic.Int64
}

func (d reportDropper) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if bytes.Contains(request, []byte("shard.report")) {
		if d.dropCount.Add(-1) >= 0 {
			return nil, core.ErrUnavailable
		}
		time.Sleep(5 * time.Millisecond)
	}
	return d.Transport.Call(ctx, address, request)
}

// startWithLostNodes returns a cluster with 5 voters of which the first survivorCount run, and the
// dropCount that they share.
func startWithLostNodes(t *testing.T, survivorCount int) (*nodetest.Cluster, []core.NodeID, *atomic.Int64) {
	dropCount := new(atomic.Int64)
	cluster := nodetest.Start(t, 5, func(config *node.Config) {
		config.Balance.LargeClusterHosts = 5
		config.Transport = reportDropper{config.Transport, dropCount}
	})
	time.Sleep(time.Minute)
	var lost []core.NodeID
	for index := survivorCount; index < len(cluster.Nodes); index++ {
		lost = append(lost, cluster.Nodes[index].ID())
		cluster.StopNode(index)
	}
	return cluster, lost, dropCount
}

func TestForcedRecoveryRepeatsAFailedRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, lost, dropCount := startWithLostNodes(t, 2)
		dropCount.Store(1)
		forcedCount, err := cluster.Nodes[0].ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		require.Len(t, cluster.Nodes[0].Shards.ListStatuses(), forcedCount)
	})
}

// While the old leader appends, each survivor finds the other's log longer than its own.
func TestForcedRecoveryWaitsForGrowingLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, lost, _ := startWithLostNodes(t, 2)
		var proposals sync.WaitGroup
		defer proposals.Wait()
		for index := range 400 {
			proposals.Go(func() {
				time.Sleep(time.Duration(index) * 3 * time.Millisecond)
				_ = cluster.Nodes[0].Control.CreateToken(t.Context(), node.NewRootToken())
			})
		}
		forcedCount, err := cluster.Nodes[0].ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		require.Len(t, cluster.Nodes[0].Shards.ListStatuses(), forcedCount)
	})
}

func TestForcedRecoveryAsksAVoterThatALaggingSurvivorLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var namespaceLeader atomic.Pointer[multiraft.Leader]
		cluster := nodetest.Start(t, 5, func(config *node.Config) {
			config.Shard.Tasks = []multiraft.Task{func(_ context.Context, leader *multiraft.Leader) {
				if leader.GetStatus().Descriptor.Kind == shard.Namespace {
					namespaceLeader.Store(leader)
				}
			}}
		})
		time.Sleep(time.Minute)
		leader := namespaceLeader.Load()
		before := leader.GetStatus()
		isVoter := func(member *node.Node) bool {
			_, isFound := before.Descriptor.FindReplica(member.ID())
			return isFound
		}
		added := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(n *node.Node) bool { return !isVoter(n) })]
		laggingIndex := slices.IndexFunc(cluster.Nodes, func(n *node.Node) bool {
			return isVoter(n) && n.ID() != before.Leader
		})
		lagging := cluster.Nodes[laggingIndex]
		for _, address := range cluster.Addresses {
			cluster.Network.SetBlocked(address, cluster.Addresses[laggingIndex], true)
		}
		require.NoError(t, leader.AddLearner(t.Context(), before.Descriptor.Generation, added.ID()))
		cluster.WaitUntil(func() error {
			descriptor := leader.GetStatus().Descriptor
			learner, _ := descriptor.FindReplica(added.ID())
			if current, _ := leader.ListCurrentReplicas(t.Context()); !slices.Contains(current, learner) {
				return errors.New("the learner has not caught up")
			}
			if !learner.IsLearner { // The balancer has promoted it.
				return nil
			}
			return leader.PromoteLearner(t.Context(), descriptor.Generation, learner)
		})
		saveFiles(t, added, "a")
		var lost []core.NodeID
		for index, member := range cluster.Nodes {
			if member != added && member != lagging {
				lost = append(lost, member.ID())
				cluster.StopNode(index)
			}
		}
		cluster.Network.Heal()
		known, _ := lagging.Router.Map().Lookup(shard.Namespace, "")
		require.Equal(t, before.Descriptor, known)

		expectedCount := 0
		for _, kind := range []shard.Kind{shard.Control, shard.Namespace, shard.Index} {
			for _, descriptor := range added.Router.Map().List(kind) {
				if !descriptor.HasQuorumWithout(lost) {
					expectedCount++
				}
			}
		}
		restartedCount, err := lagging.ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		require.Equal(t, expectedCount, restartedCount)
		for _, survivor := range []*node.Node{lagging, added} {
			_, err := survivor.Volume.Stat(t.Context(), "a/0")
			require.NoError(t, err)
		}
	})
}

func TestResumeRefusesAnIncompleteRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, lost, dropCount := startWithLostNodes(t, 2)
		survivor := cluster.Nodes[1]
		dropCount.Store(math.MaxInt64)
		_, err := survivor.ForceRecovery(t.Context(), lost)
		require.ErrorContains(t, err, "neither reachable nor declared lost")
		dropCount.Store(0)
		err = survivor.ResumeReclamation(t.Context())
		require.ErrorIs(t, err, core.ErrPrecondition)
		require.ErrorContains(t, err, "dedupvol recover declare-lost "+lost[0].String())

		_, err = survivor.ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		require.NoError(t, survivor.ResumeReclamation(t.Context()))
		require.ErrorContains(t, survivor.Mirror.CheckAdmission(lost[0]), "declared lost")
	})
}

// callHook runs the function in hook, if any, before each call.
type callHook struct {
	rpc.Transport
	hook *atomic.Pointer[func(request []byte) error]
}

func (h callHook) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if hook := h.hook.Load(); hook != nil {
		if err := (*hook)(request); err != nil {
			return nil, err
		}
	}
	return h.Transport.Call(ctx, address, request)
}

// startSuspended returns a cluster of 3 nodes whose reclamation is suspended, and the hook of their calls.
func startSuspended(t *testing.T) (*nodetest.Cluster, *atomic.Pointer[func([]byte) error]) {
	hook := new(atomic.Pointer[func([]byte) error])
	cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Transport = callHook{config.Transport, hook} })
	require.NoError(t, cluster.Nodes[0].Control.RecordLoss(t.Context(), nil))
	return cluster, hook
}

func TestResumeKeepsTheLossesOfAMemberThatMissedTheCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, hook := startSuspended(t)
		returning, lost := cluster.Nodes[1], []core.NodeID{77}
		require.NoError(t, returning.Mirror.DeclareLost(lost))
		hook.Store(new(func(request []byte) error {
			if bytes.Contains(request, []byte("node.check-loss")) {
				return core.ErrUnavailable
			}
			return nil
		}))
		err := cluster.Nodes[0].ResumeReclamation(t.Context())
		require.Equal(t, lost, returning.Mirror.ListUnrecordedLosses())
		require.ErrorContains(t, err, "dedupvol recover declare-lost "+lost[0].String())
	})
}

func TestResumeDoesNotEndALaterSuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, hook := startSuspended(t)
		hook.Store(new(func(request []byte) error {
			if bytes.Contains(request, []byte("node.check-loss")) && hook.Swap(nil) != nil {
				return cluster.Nodes[1].Control.RecordLoss(t.Context(), []core.NodeID{77})
			}
			return nil
		}))
		require.ErrorIs(t, cluster.Nodes[0].ResumeReclamation(t.Context()), core.ErrPrecondition)
		require.True(t, cluster.Nodes[0].Control.IsReclaimSuspended())
		require.NoError(t, cluster.Nodes[0].ResumeReclamation(t.Context()))
		require.False(t, cluster.Nodes[0].Control.IsReclaimSuspended())
	})
}
