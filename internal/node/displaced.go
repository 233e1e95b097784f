package node

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

const displacedCheckInterval = 2 * time.Second

// removeDisplacedMembers is the control leader's task that removes each displaced member once
// nothing lists it. From then on it does not matter whether its disk still exists.
func (n *Node) removeDisplacedMembers(ctx context.Context, leader *multiraft.Leader) {
	for ctx.Err() == nil {
		members, changed := n.Mirror.ListMembers()
		var retry <-chan time.Time
		for _, member := range members {
			// A retiring member is removed only once the index refuses its blobs (decommission.go).
			if !member.IsDisplaced() || member.Role == core.Retiring {
				continue
			}
			if n.checkUnreferenced(ctx, member.ID) == nil {
				leader.LogFailure(ctx, "remove a displaced member", n.Control.RemoveDisplaced(ctx, member.ID))
			}
			retry = time.After(displacedCheckInterval)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}
