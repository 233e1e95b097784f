package control

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// setSlowCommand uses only the ID and IsSlow of its request.
var setSlowCommand = fsm.NewCommand[core.Member, codec.Empty](shard.Control, 18)

// SetSlow sets IsSlow in the member record of the local node.
func (s *Service) SetSlow(ctx context.Context, isSlow bool) error {
	return submitCommand(ctx, s, setSlowCommand, &core.Member{ID: s.config.Self.ID, IsSlow: isSlow})
}

func applySetSlow(tx *fsm.Transaction, update *core.Member) error {
	if stored := getRecord(tx, formatMemberName(update.ID)); stored.Member != nil {
		stored.Member.IsSlow = update.IsSlow
		putRecord(tx, stored)
	}
	return nil
}
