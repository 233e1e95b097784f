package simulation

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// loseIndexRows makes a forced recovery lose the ref of a trashed link, a ref of a child list and the registration of a
// list. A lost quorum seldom takes those and spares the rows that name them.
func (s *simulation) loseIndexRows() {
	if !s.mayHaveLostData || s.hasLostIndexRows {
		return
	}
	var refs []index.Ref
	var registrations []index.Registration
	err := s.callAnyNode(func(ctx context.Context, n *node.Node) error {
		if err := n.Mirror.Refresh(ctx); err != nil || !n.Control.IsSuspendedByRecovery() {
			return err
		}
		if file, err := s.chooseTrashed(ctx, n); err == nil && file.Size > 0 {
			refs = append(refs, index.Ref{Fingerprint: file.Fingerprint, ID: file.Ref})
		}
		for lists, err := range namespace.NewClient(n.Router).ScanLists(ctx) {
			if err != nil {
				return err
			}
			if childRefs := maintenance.ListChildRefs(lists); len(childRefs) > 0 && len(registrations) == 0 {
				list := choose(lists...)
				refs, registrations = append(refs, choose(childRefs...)), []index.Registration{{Node: list.Value.Node, List: list.ID}}
			}
		}
		return n.Trees.WaitForRefs(ctx) // No outbox may still hold one of them.
	})
	if err != nil || len(refs) == 0 {
		return
	}
	s.hasLostIndexRows = true
	recordMark("refs lost in a forced recovery")
	s.waitUntil("the refs are released", func() error { // A command without an answer could follow the repair.
		return s.callAnyNode(func(ctx context.Context, n *node.Node) error {
			client := index.NewClient(n.Router)
			if slices.Contains(client.ReleaseRefs(ctx, refs), false) {
				return core.ErrUnavailable
			}
			return client.UnregisterLists(ctx, registrations)
		})
	})
}
