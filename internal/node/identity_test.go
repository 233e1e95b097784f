package node_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func requireUnavailable(t *testing.T, through *node.Node, path core.Path) {
	t.Helper()
	_, _, err := through.Volume.Get(t.Context(), path, nil)
	require.ErrorIs(t, err, core.ErrUnavailable)
}

// startWithControlSwitch returns a cluster, and a function that takes the control shard's quorum away.
func startWithControlSwitch(t *testing.T, nodeCount int) (cluster *nodetest.Cluster, stopControl func()) {
	var blockedShard atomic.Uint64
	cluster = nodetest.Start(t, nodeCount, func(config *node.Config) {
		config.Transport = shardBlocker{config.Transport, &blockedShard}
	})
	return cluster, func() {
		controlShard, _ := cluster.Nodes[0].Router.Map().Lookup(shard.Control, "")
		blockedShard.Store(uint64(controlShard.ID))
		time.Sleep(time.Minute)
		require.False(t, cluster.Nodes[0].Control.HasLeader())
	}
}

// Only nodes A and B have some changes, and A forgets them. Whoever answers at the address of B
// must not count as its report.
func TestAnotherNodeAtAnAddressDoesNotStandInForAVoter(t *testing.T) {
	const a, b, c = 0, 1, 2
	for name, takeAddress := range map[string]func(*nodetest.Cluster){
		"swapped": func(cluster *nodetest.Cluster) {
			cluster.Addresses[b], cluster.Addresses[c] = cluster.Addresses[c], cluster.Addresses[b]
		},
		"reused by an empty host": func(cluster *nodetest.Cluster) {
			added := cluster.AddDisk(vfs.NewCrashableMem())
			cluster.Addresses[b], cluster.Addresses[added] = cluster.Addresses[added], cluster.Addresses[b]
			require.NoError(t, cluster.StartNode(added))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := nodetest.Start(t, 3)
				saveFiles(t, cluster.Nodes[a], "deleted")
				time.Sleep(time.Second)
				cluster.StopNode(a)
				oldDisk := cluster.CopyDisk(a)
				require.NoError(t, cluster.StartNode(a))
				cluster.WaitUntilReady()
				cluster.StopNode(c)
				saveFiles(t, cluster.Nodes[a], "saved")
				require.NoError(t, cluster.Nodes[a].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "deleted/0"}))
				time.Sleep(time.Second)
				cluster.StopNode(a)
				cluster.StopNode(b)

				cluster.Disks[a] = oldDisk
				takeAddress(cluster)
				require.NoError(t, errors.Join(cluster.StartNode(a), cluster.StartNode(c)))
				time.Sleep(10 * time.Second)
				requireUnavailable(t, cluster.Nodes[a], "saved/0")
				requireUnavailable(t, cluster.Nodes[c], "deleted/0")

				require.NoError(t, cluster.StartNode(b))
				cluster.WaitUntilReady()
				requireFiles(t, cluster.Nodes[b], "saved")
				_, _, err := cluster.Nodes[c].Volume.Get(t.Context(), "deleted/0", nil)
				require.ErrorIs(t, err, core.ErrNotFound)
				saveFiles(t, cluster.Nodes[b], "later")
			})
		})
	}
}

func TestEmptiedDiskAndRestartWaitUntilTheDiskIsDeclaredLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		saveFiles(t, cluster.Nodes[0], "a")
		time.Sleep(time.Second)
		lost := []core.NodeID{cluster.Nodes[0].ID()}
		for index := range cluster.Nodes {
			cluster.StopNode(index)
		}
		cluster.Disks[0] = vfs.NewCrashableMem()
		for index := range cluster.Nodes {
			require.NoError(t, cluster.StartNode(index))
		}
		requireUnavailable(t, cluster.Nodes[1], "a/0")
		for _, status := range cluster.Nodes[1].Shards.ListStatuses() {
			require.Equal(t, lost, status.AwaitedNodes)
		}

		forcedCount, err := cluster.Nodes[0].ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		require.Zero(t, forcedCount)
		cluster.WaitUntilReady()
		requireFiles(t, cluster.Nodes[0], "a")
		require.NoError(t, cluster.Nodes[0].ResumeReclamation(t.Context()))
		waitForConvergence(t, cluster, cluster.Nodes[0])
	})
}

// The disks that hold both replicas of a file are not mounted, one after the other.
func TestContentOfDisplacedMembersIsNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 2, func(config *node.Config) { config.Balance.LargeClusterHosts = 5 })
		saveFiles(t, cluster.Nodes[0], "a")
		for range 3 {
			cluster.AddNode()
		}
		time.Sleep(20 * time.Second)
		holder, observer := cluster.Nodes[0].ID(), cluster.Nodes[2]
		cluster.StopNode(0)
		cluster.StopNode(1)
		unmounted := cluster.Disks[0]
		cluster.Disks[0], cluster.Disks[1] = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		require.NoError(t, errors.Join(cluster.StartNode(0), cluster.StartNode(1)))
		time.Sleep(30 * time.Second)
		member, _ := observer.Mirror.GetMember(holder)
		require.Equal(t, core.Dead, member.Liveness)
		require.ErrorIs(t, observer.Volume.CheckContent(t.Context(), sha256.Sum256([]byte("a/0"))), core.ErrUnavailable)

		cluster.StopNode(0)
		cluster.Disks[0] = unmounted
		require.NoError(t, cluster.StartNode(0))
		cluster.WaitUntilReady()
		requireFiles(t, cluster.Nodes[0], "a")
		cluster.WaitUntil(func() error {
			members, _ := observer.Mirror.ListMembers()
			members = slices.DeleteFunc(slices.Clone(members), func(m core.Member) bool {
				return m.Role == core.Removed
			})
			if len(members) != len(cluster.Nodes) {
				return fmt.Errorf("displaced members remain among %v", members)
			}
			return nil
		})
		waitForConvergence(t, cluster, observer)
	})
}

func TestMovedNodesFindEachOtherWithoutControl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, stopControl := startWithControlSwitch(t, 5)
		saveFiles(t, cluster.Nodes[0], "a")
		time.Sleep(20 * time.Second)
		stopControl()
		for index := range cluster.Nodes {
			cluster.StopNode(index)
			cluster.Addresses[index] = fmt.Sprintf("moved-%d:1", index)
		}
		for index := range cluster.Nodes {
			joinFirstNode := func(config *node.Config) { config.JoinAddresses = cluster.Addresses[:1] }
			require.NoError(t, cluster.StartNode(index, joinFirstNode))
		}
		time.Sleep(10 * time.Second)
		requireFiles(t, cluster.Nodes[4], "a")
		saveFiles(t, cluster.Nodes[3], "b")
	})
}

// waitForEviction returns nil if running is not evicted within 20 s.
func waitForEviction(t *testing.T, running *node.Node) error {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	return running.WaitForEviction(ctx)
}

// The twin of A and node C acknowledge files. Nodes A and B must not form a second majority.
func TestTwinsDoNotFormTwoMajorities(t *testing.T) {
	const a, b, c = 0, 1, 2
	for name, isPausedFirst := range map[string]bool{"original runs": false, "original is paused": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := nodetest.Start(t, 3)
				time.Sleep(time.Second)
				if isPausedFirst {
					cluster.Network.Pause(cluster.Addresses[a])
				}
				twin := cluster.AddDisk(cluster.CopyDisk(a))
				require.NoError(t, cluster.StartNode(twin))
				cluster.WaitUntil(func() error { return cluster.Nodes[twin].CheckReady(t.Context()) })
				cluster.Network.Pause(cluster.Addresses[a])
				for _, paused := range []int{a, b} {
					// A paused host loses what its socket buffers cannot hold.
					cluster.Network.SetBlocked(cluster.Addresses[c], cluster.Addresses[paused], true)
					cluster.Network.SetBlocked(cluster.Addresses[twin], cluster.Addresses[paused], true)
				}
				cluster.Network.Pause(cluster.Addresses[b])
				time.Sleep(5 * time.Second)
				saveFiles(t, cluster.Nodes[twin], "a")

				cluster.StopNode(twin)
				cluster.Network.Pause(cluster.Addresses[c])
				cluster.Network.Heal()
				cluster.Network.Resume(cluster.Addresses[a])
				cluster.Network.Resume(cluster.Addresses[b])
				time.Sleep(10 * time.Second)
				requireUnavailable(t, cluster.Nodes[b], "a/0")
				require.ErrorIs(t, waitForEviction(t, cluster.Nodes[a]), node.ErrSuperseded)

				cluster.StopNode(a)
				require.NoError(t, cluster.StartNode(a), "the twin is dead, so this copy is the only one")
				cluster.Network.Resume(cluster.Addresses[c])
				cluster.WaitUntilReady()
				requireFiles(t, cluster.Nodes[a], "a")
			})
		})
	}
}

func TestExactlyOneTwinIsDisabled(t *testing.T) {
	for name, test := range map[string]struct{ hasNoReplica, isControlDown, isSimultaneous bool }{
		"voter":                       {},
		"simultaneous start":          {isSimultaneous: true},
		"control is down":             {isControlDown: true},
		"no replica":                  {hasNoReplica: true},
		"no replica, control is down": {hasNoReplica: true, isControlDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, stopControl := startWithControlSwitch(t, 4)
				saveFiles(t, cluster.Nodes[0], "a")
				const original = 3
				if test.hasNoReplica {
					require.NoError(t, cluster.Nodes[0].DrainMember(t.Context(), cluster.Nodes[original].ID()))
				}
				time.Sleep(30 * time.Second)
				require.Equal(t, test.hasNoReplica, len(cluster.Nodes[original].Shards.ListStatuses()) == 0)
				if test.isControlDown {
					stopControl()
				}
				loser, winner := original, cluster.AddDisk(cluster.CopyDisk(original))
				if test.isSimultaneous {
					cluster.StopNode(original)
					require.NoError(t, cluster.StartNode(original))
				}
				require.NoError(t, cluster.StartNode(winner))
				loserErr := waitForEviction(t, cluster.Nodes[loser])
				winnerErr := waitForEviction(t, cluster.Nodes[winner])
				if test.isSimultaneous && loserErr == nil {
					loser, winner, loserErr, winnerErr = winner, loser, winnerErr, loserErr
				}
				require.NoError(t, winnerErr)
				require.ErrorContains(t, loserErr,
					fmt.Sprintf("twin on host host-%d at %s", winner, cluster.Addresses[winner]))
				cluster.StopNode(loser)
				require.EqualError(t, cluster.StartNode(loser), loserErr.Error())
				requireFiles(t, cluster.Nodes[winner], "a")

				// The operator prefers the other copy, and follows the error's advice.
				cluster.StopNode(winner)
				require.NoError(t, cluster.Disks[loser].Remove("/data/SUPERSEDED"))
				require.NoError(t, cluster.StartNode(loser))
				require.NoError(t, waitForEviction(t, cluster.Nodes[loser]))
				requireFiles(t, cluster.Nodes[loser], "a")
			})
		})
	}
}

func TestRestartsWithAWrongClockDisableNoDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		restartNode := func(disk *vfs.MemFS, clockOffset time.Duration) {
			cluster.StopNode(0)
			cluster.Disks[0] = disk
			require.NoError(t, cluster.StartNode(0, func(config *node.Config) {
				config.Clock = func() time.Time { return time.Now().Add(clockOffset) }
			}))
		}
		oldDisk := cluster.CopyDisk(0)
		for step := range 10 {
			restartNode(cluster.CopyDisk(0), time.Duration(5-step)*time.Hour)
			time.Sleep(time.Duration(step) * time.Millisecond)
		}
		require.NoError(t, waitForEviction(t, cluster.Nodes[0]), "a crash loop")

		restartNode(oldDisk, 0)
		require.ErrorIs(t, waitForEviction(t, cluster.Nodes[0]), node.ErrSuperseded, "an old disk")
		restartNode(cluster.CopyDisk(0), 0)
		require.NoError(t, waitForEviction(t, cluster.Nodes[0]), "the next start of the old disk")
		cluster.WaitUntilReady()
	})
}
