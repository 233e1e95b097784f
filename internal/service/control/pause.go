package control

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// setPauseCommand reads only Prefix and IsPaused.
var setPauseCommand = fsm.NewCommand[core.Policy, codec.Empty](shard.Control, 41).RequireVersion(core.Version5)

// SetRulePause pauses, or resumes, all retention rules that IsPauseTarget selects, in one command.
func (s *Service) SetRulePause(ctx context.Context, prefix core.Path, isPaused bool) error {
	return submitCommand(ctx, s, setPauseCommand, &core.Policy{Prefix: prefix, IsPaused: isPaused})
}

// IsPauseTarget reports whether SetRulePause applies to policy. A pause takes each rule that has a path in common with
// prefix. A resumption takes only those under prefix, so that it deletes nothing elsewhere.
func IsPauseTarget(policy *core.Policy, prefix core.Path, isPaused bool) bool {
	return policy.HasRetention() && (policy.Prefix.HasPrefix(prefix) || isPaused && prefix.HasPrefix(policy.Prefix))
}

func applySetPause(tx *fsm.Transaction, request *core.Policy) error {
	var changed []*record
	for stored := range scanPolicies(tx) {
		if IsPauseTarget(stored.Policy, request.Prefix, request.IsPaused) && stored.Policy.IsPaused != request.IsPaused {
			changed = append(changed, stored)
		}
	}
	for _, stored := range changed {
		stored.Policy.IsPaused = request.IsPaused
		putRecord(tx, *stored)
	}
	return nil
}
