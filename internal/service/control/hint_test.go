package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// A node that has a stale hint for the control leader would otherwise never reach it.
func TestStaleHintDoesNotHideTheRecordedAddress(t *testing.T) {
	const moved core.NodeID = 2
	s := &Service{mirror: &Mirror{}, endpoint: rpc.NewEndpoint(1, nil, nil, core.NewEpochClock(time.Second))}
	s.mirror.view.Store(&view{replaced: make(chan struct{}), membersChanged: make(chan struct{})})
	recordAddress := func(version uint64, address string) {
		member := &core.Member{ID: moved, Address: address}
		s.mirror.publishView(cursor{Version: version}, []record{
			{Name: formatMemberName(moved), Version: version, Member: member},
		})
	}
	recordHint := func(incarnation rpc.Incarnation, address string) {
		s.recordHints([]addressHint{{Process: rpc.Process{Node: moved, Incarnation: incarnation}, Address: address}})
	}
	requireAddress := func(expected string) {
		t.Helper()
		member, _ := s.mirror.GetMember(moved)
		require.Equal(t, expected, member.Address)
	}

	recordAddress(1, "first")
	recordHint(2, "second")
	recordAddress(2, "first")
	requireAddress("second")
	recordAddress(3, "third")
	requireAddress("third")

	recordHint(2, "second") // a peer still passes it on
	require.Contains(t, s.SamplePeerAddresses(), "third")
	recordHint(3, "third")
	recordHint(2, "second")
	requireAddress("third")
}
