package maintenance

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// staleMembership describes every node as dead, with role.
type staleMembership struct {
	core.Membership
	role core.Role
}

func (m *staleMembership) GetMember(id core.NodeID) (core.Member, bool) {
	return core.Member{ID: id, Role: m.role, Liveness: core.Dead}, true
}

func TestDeletionsAreDroppedOnlyIfARefreshConfirmsTheRemoval(t *testing.T) {
	for name, test := range map[string]struct {
		refreshedRole core.Role
		refreshErr    error
		isDropped     bool
	}{
		"still removed":  {core.Removed, nil, true},
		"returned":       {core.Active, nil, false},
		"refresh failed": {core.Removed, core.ErrUnavailable, false},
	} {
		members := &staleMembership{role: core.Removed}
		service := &Service{config: Config{Members: members, RefreshMembers: func(context.Context) error {
			members.role = test.refreshedRole
			return test.refreshErr
		}}}
		require.Equal(t, test.isDropped, service.deleteBlobs(t.Context(), 1, nil, 1), name)
	}
}
