package maintenance

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/fence"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// resolveRefs releases the refs that no link names or can come to name, and returns the linked ones.
func (s *Service) resolveRefs(ctx context.Context, refs []index.Ref) []index.Ref {
	outcomes := namespace.RefResolver.Resolve(ctx, s.config.Router, index.ListRefItems(refs))
	if !s.config.IsReclaimSuspended() {
		s.index.ReleaseRefs(ctx, fence.Select(refs, outcomes, fence.Absent))
	}
	return fence.Select(refs, outcomes, fence.Present)
}

func (s *Service) resolvePendingRefs(ctx context.Context, refs []index.Ref) {
	s.index.ConfirmRefs(ctx, s.resolveRefs(ctx, refs))
}

// auditRefs is the task that resolves the confirmed refs again. It finds something only after a
// forced recovery has lost links.
func (s *Service) auditRefs(ctx context.Context, leader *shard.Leader) {
	for s.WaitForAudit(ctx) {
		index.VisitRefs(ctx, leader, func(ctx context.Context, refs []index.Ref) {
			s.resolveRefs(ctx, refs)
			core.Sleep(ctx, auditPause)
		})
	}
}
