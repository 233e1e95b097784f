package node_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const filesPerPrefix = 12

// saveFiles saves files whose content is their path.
func saveFiles(t *testing.T, through *node.Node, prefix string) {
	t.Helper()
	for index := range filesPerPrefix {
		path := fmt.Sprintf("%s/%d", prefix, index)
		_, err := through.Volume.Put(t.Context(), volume.PutRequest{
			Target: volume.Target{Path: core.Path(path)}, Body: strings.NewReader(path), Size: int64(len(path)),
		})
		require.NoError(t, err)
	}
}

func requireFiles(t *testing.T, through *node.Node, prefix string) {
	t.Helper()
	for index := range filesPerPrefix {
		path := fmt.Sprintf("%s/%d", prefix, index)
		_, body, err := through.Volume.Get(t.Context(), core.Path(path), nil)
		require.NoError(t, err)
		data, err := io.ReadAll(body)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		require.Equal(t, path, string(data))
	}
}

func waitForConvergence(t *testing.T, cluster *nodetest.Cluster, through *node.Node) {
	t.Helper()
	cluster.WaitUntil(func() error {
		time.Sleep(5 * time.Second)
		report, err := through.Fsck.Run(t.Context(), true)
		if err == nil && !report.Converged {
			return fmt.Errorf("fsck found %v", report.Problems)
		}
		return err
	})
}

func TestNewClusterIsReadyAndSurvivesTheLossOfItsFirstNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		cluster := nodetest.Start(t, 4)
		require.Less(t, time.Since(start), 2*time.Second, "simulated time")
		cluster.StopNode(0)
		saveFiles(t, cluster.Nodes[1], "a")
		requireFiles(t, cluster.Nodes[2], "a")
	})
}

func TestInitRunsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.StartEmpty(t, 3)
		time.Sleep(time.Minute)
		require.ErrorContains(t, cluster.Nodes[0].CheckReady(t.Context()), "has not joined")

		operator := cluster.Network.NewTransport("operator")
		require.NoError(t, node.CallInit(t.Context(), operator, nodetest.FormatAddress(0), cluster.RootToken))
		require.ErrorIs(t, cluster.Nodes[1].Init(t.Context(), node.NewRootToken()), core.ErrPrecondition)
		cluster.WaitUntilReady()
		require.NoError(t, cluster.Nodes[0].Init(t.Context(), cluster.RootToken), "a retry with the same token")
		for _, member := range cluster.Nodes {
			require.ErrorIs(t, member.Init(t.Context(), node.NewRootToken()), core.ErrPrecondition)
			require.Equal(t, cluster.Nodes[0].Endpoint.Cluster(), member.Endpoint.Cluster())
			require.Len(t, member.Mirror.ListTokens(), 1)
		}
	})
}

func TestOpenRefusesForeignDirectories(t *testing.T) {
	for name, expected := range map[string]string{
		"FORMAT": "supports only", "photo.jpg": "neither empty nor a data directory",
	} {
		cluster := nodetest.StartEmpty(t, 1)
		cluster.StopNode(0)
		cluster.Disks[0] = vfs.NewCrashableMem()
		require.NoError(t, cluster.Disks[0].MkdirAll("/data", 0o700))
		file, err := cluster.Disks[0].Create("/data/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte("dedupvol data format 999\n"))
		require.NoError(t, err)
		require.ErrorContains(t, cluster.StartNode(0), expected)
	}
}

func TestPowerLossKeepsFilesIdentityAndEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 4)
		time.Sleep(time.Minute)
		saveFiles(t, cluster.Nodes[0], "a")
		id, epoch := cluster.Nodes[3].ID(), cluster.Nodes[3].Endpoint.Epochs().Now()
		for index := range cluster.Nodes {
			cluster.StopNode(index)
		}
		for index := range cluster.Nodes {
			require.NoError(t, cluster.StartNode(index, func(config *node.Config) { config.JoinAddresses = nil }))
		}
		require.Equal(t, id, cluster.Nodes[3].ID())
		require.GreaterOrEqual(t, cluster.Nodes[3].Endpoint.Epochs().Now(), epoch-1)
		cluster.WaitUntilReady()
		requireFiles(t, cluster.Nodes[3], "a")
	})
}

func TestEmptiedAndRestoredDisksRejoin(t *testing.T) {
	for _, nodeCount := range []int{3, 4} {
		synctest.Test(t, func(t *testing.T) {
			cluster := nodetest.Start(t, nodeCount)
			saveFiles(t, cluster.Nodes[0], "step-0")
			originalID, backup := cluster.Nodes[0].ID(), cluster.Disks[0].CrashClone(vfs.CrashCloneCfg{})
			for step, isEmptied := range []bool{false, true, false, true, true, false} {
				cluster.StopNode(0)
				if cluster.Disks[0] = backup.CrashClone(vfs.CrashCloneCfg{}); isEmptied {
					cluster.Disks[0] = vfs.NewCrashableMem()
				}
				require.NoError(t, cluster.StartNode(0))
				cluster.WaitUntilReady()
				require.Equal(t, isEmptied, cluster.Nodes[0].ID() != originalID)
				members, _ := cluster.Nodes[1].Mirror.ListMembers()
				isDead := func(member core.Member) bool { return member.Liveness == core.Dead }
				require.Len(t, slices.DeleteFunc(slices.Clone(members), isDead), nodeCount)
				saveFiles(t, cluster.Nodes[0], fmt.Sprint("step-", step+1))
				requireFiles(t, cluster.Nodes[0], fmt.Sprint("step-", step))
			}
			waitForConvergence(t, cluster, cluster.Nodes[0])
			requireFiles(t, cluster.Nodes[1], "step-0")
			require.Len(t, cluster.Nodes[1].Control.CollectSurvey(t.Context()).Reports, nodeCount)
		})
	}
}

func TestAllNodesChangeTheirAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		saveFiles(t, cluster.Nodes[0], "a")
		for index := range cluster.Nodes {
			cluster.StopNode(index)
		}
		addresses := []string{"moved-0:1", "moved-1:1", "moved-2:1"}
		cluster.Addresses = addresses
		for index := range addresses {
			require.NoError(t, cluster.StartNode(index, func(config *node.Config) { config.JoinAddresses = addresses }))
		}
		cluster.WaitUntilReady()
		time.Sleep(time.Minute)
		requireFiles(t, cluster.Nodes[2], "a")
		members, _ := cluster.Nodes[0].Mirror.ListMembers()
		require.ElementsMatch(t, addresses, []string{members[0].Address, members[1].Address, members[2].Address})
	})
}

func TestDrainHandsOverLeadership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		cluster.Nodes[0].Drain(t.Context())
		require.ErrorIs(t, cluster.Nodes[0].CheckReady(t.Context()), core.ErrUnavailable)
		for _, status := range cluster.Nodes[0].Shards.ListStatuses() {
			require.False(t, status.IsLeader)
		}
		// An attempt to hand a shard back would stall its writes for an election timeout.
		for round := range 30 {
			start := time.Now()
			saveFiles(t, cluster.Nodes[0], fmt.Sprint(round))
			require.Less(t, time.Since(start), 200*time.Millisecond, "simulated time")
			time.Sleep(100 * time.Millisecond)
		}
	})
}
