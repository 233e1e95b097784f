package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

const observerNode, peerNode core.NodeID = 1, 2

type addressedMembers struct{ core.Membership }

func (addressedMembers) GetMember(id core.NodeID) (core.Member, bool) {
	return core.Member{ID: id, Address: id.String()}, true
}

type silenceFixture struct {
	*testing.T
	network        *rpctest.Network
	observer, peer *rpc.Endpoint
}

func runWithTwoEndpoints(t *testing.T, test func(silenceFixture)) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork(1)
		attachEndpoint := func(node core.NodeID) *rpc.Endpoint {
			transport := network.NewTransport(node.String())
			endpoint := rpc.NewEndpoint(node, transport, addressedMembers{}, core.NewEpochClock(time.Second))
			network.Attach(node.String(), endpoint)
			t.Cleanup(func() { network.Detach(node.String()) })
			return endpoint
		}
		test(silenceFixture{t, network, attachEndpoint(observerNode), attachEndpoint(peerNode)})
	})
}

func (f silenceFixture) requireCheck(isSilent bool, simulatedDuration time.Duration) {
	f.Helper()
	start := time.Now()
	require.Equal(f, isSilent, f.observer.Silence().CheckSilence(f.Context(), peerNode))
	require.Equal(f, simulatedDuration, time.Since(start))
}

func (f silenceFixture) pausePeer(duration time.Duration) {
	f.network.Pause(peerNode.String())
	time.AfterFunc(duration, func() { f.network.Resume(peerNode.String()) })
}

func TestPeerThatRefusesConnectionsIsSilentAtOnce(t *testing.T) {
	runWithTwoEndpoints(t, func(f silenceFixture) {
		f.requireCheck(false, 0)
		f.network.Detach(peerNode.String())
		f.requireCheck(true, 0)
		time.Sleep(time.Minute)
		require.False(f, f.observer.Silence().IsSilent(peerNode), "an old verdict must expire")
	})
}

func TestPausedPeerIsSilentUntilItsNextFrame(t *testing.T) {
	runWithTwoEndpoints(t, func(f silenceFixture) {
		f.pausePeer(10 * time.Second)
		f.requireCheck(true, 80*time.Millisecond)
		for range 99 {
			time.Sleep(100 * time.Millisecond)
			f.requireCheck(true, 0)
		}
		time.Sleep(100 * time.Millisecond)
		f.peer.Silence().CheckSilence(f.Context(), observerNode)
		require.False(f, f.observer.Silence().IsSilent(peerNode))

		time.Sleep(time.Second)
		f.pausePeer(time.Second)
		f.requireCheck(true, 80*time.Millisecond) // a failure does not raise the timeout
	})
}

func TestPeerThatSendsOtherFramesIsNotSilent(t *testing.T) {
	runWithTwoEndpoints(t, func(f silenceFixture) {
		f.network.SetBlocked(observerNode.String(), peerNode.String(), true)
		time.AfterFunc(45*time.Millisecond, func() {
			rpc.NewOneWay[codec.Empty]("test").Send(f.peer, observerNode, &codec.Empty{})
		})
		f.requireCheck(false, 50*time.Millisecond)
	})
}

func TestLateReplyRaisesTheTimeoutTemporarily(t *testing.T) {
	runWithTwoEndpoints(t, func(f silenceFixture) {
		const pauseDuration = 205 * time.Millisecond
		f.pausePeer(pauseDuration)
		f.requireCheck(true, 80*time.Millisecond)
		time.Sleep(time.Second)
		f.pausePeer(pauseDuration)
		f.requireCheck(false, pauseDuration)
		time.Sleep(time.Minute)
		f.pausePeer(pauseDuration)
		f.requireCheck(true, 80*time.Millisecond)
	})
}
