package control_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestTokenLifecycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5)
		cluster.Network.SetFaults(rpctest.Faults{MaxDelay: 20 * time.Millisecond, DuplicationRate: 0.2})
		service := cluster.Nodes[0].Control
		requireLookups := func(id string, expected error) {
			for _, member := range cluster.Nodes {
				_, err := member.Mirror.LookupToken(t.Context(), id)
				require.ErrorIs(t, err, expected)
			}
		}
		for range 10 {
			token := cluster.CreateToken(auth.Read)
			requireLookups(token.ID, nil)
			require.NoError(t, service.RevokeToken(t.Context(), token.ID))
			requireLookups(token.ID, core.ErrUnauthenticated)
			require.NoError(t, service.RevokeToken(t.Context(), token.ID), "a revocation can be repeated")
			successor := auth.NewToken("successor", auth.Read)
			require.ErrorIs(t, service.IssueToken(t.Context(), token.ID, successor), core.ErrUnauthenticated)
		}
		require.ErrorIs(t, service.RevokeToken(t.Context(), "never created"), core.ErrNotFound)
		requireLookups("never created", core.ErrUnauthenticated)

		expiring := auth.NewToken("expiring", auth.Admin)
		expiring.Expires = core.NewTimestamp(time.Now().Add(10 * time.Second))
		require.NoError(t, service.CreateToken(t.Context(), expiring))
		requireLookups(expiring.ID, nil)
		require.ErrorContains(t, service.RevokeToken(t.Context(), cluster.RootToken.ID), "last admin token")
		time.Sleep(10 * time.Second)
		requireLookups(expiring.ID, core.ErrUnauthenticated)
		cluster.CreateToken(auth.Admin)
		require.NoError(t, service.RevokeToken(t.Context(), cluster.RootToken.ID))
	})
}

func TestRestartedMirrorAnswersWithoutQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		time.Sleep(time.Second)
		for index := range cluster.Nodes {
			cluster.StopNode(index)
		}
		require.NoError(t, cluster.StartNode(2))
		restarted := cluster.Nodes[2]
		_, err := restarted.Mirror.LookupToken(t.Context(), cluster.RootToken.ID)
		require.NoError(t, err)
		_, err = restarted.Mirror.LookupToken(t.Context(), "possibly new")
		require.ErrorIs(t, err, core.ErrUnavailable)
		members, _ := restarted.Mirror.ListMembers()
		require.Len(t, members, 3)
		require.Len(t, restarted.Mirror.ListDirectory(), 6)
		require.True(t, restarted.Control.IsReclaimSuspended(), "it may have missed a forced recovery")
	})
}

func TestLivenessOfAPausedControlLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5, func(config *node.Config) { config.DeadTimeout = time.Minute })
		time.Sleep(time.Minute)
		index := slices.IndexFunc(cluster.Nodes, func(member *node.Node) bool {
			return member.Control.GetHeartbeatSurvey() != nil
		})
		requireLivenessAfter := func(delay time.Duration, expected core.Liveness) {
			time.Sleep(delay)
			members, _ := cluster.Nodes[(index+1)%5].Mirror.ListMembers()
			for _, member := range members {
				require.Equal(t,
					map[bool]core.Liveness{true: expected, false: core.Alive}[member.ID == cluster.Nodes[index].ID()],
					member.Liveness)
			}
		}
		cluster.Network.Pause(nodetest.FormatAddress(index))
		requireLivenessAfter(15*time.Second, core.Suspect)
		requireLivenessAfter(time.Minute, core.Dead)
		cluster.Network.Resume(nodetest.FormatAddress(index))
		requireLivenessAfter(3*time.Second, core.Alive)
	})
}

type countingTransport struct {
	rpc.Transport
	callCount *atomic.Int64
}

func (c countingTransport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	c.callCount.Add(1)
	return c.Transport.Call(ctx, address, request)
}

func TestIdleCallRateIsIndependentOfClusterSize(t *testing.T) {
	for _, nodeCount := range []int{4, 32} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var callCount atomic.Int64
				nodetest.Start(t, nodeCount, func(config *node.Config) {
					config.Transport = countingTransport{config.Transport, &callCount}
				})
				time.Sleep(time.Minute)
				callCount.Store(0)
				time.Sleep(time.Minute)
				callsPerSecond := float64(callCount.Load()) / 60 / float64(nodeCount)
				t.Logf("%.2f calls per node and second", callsPerSecond)
				require.InDelta(t, 0.6, callsPerSecond, 0.3)
			})
		})
	}
}
