package control

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// discoveryPeriod is the time in which the members that joined while a node was down call it, in several rounds of
// runPeerSyncs or callSilentMembers.
const discoveryPeriod = 2 * maxSuspectTimeout

// CatchUpMirror is Mirror.Refresh that needs no quorum. Without one, it advances the mirror to the newest of all nodes
// that answer, including those that only another mirror lists. It fails only if ctx ends.
func (s *Service) CatchUpMirror(ctx context.Context) error {
	if s.mirror.Refresh(ctx) == nil {
		return nil
	}
	core.Sleep(ctx, discoveryPeriod-time.Since(s.startedAt))
	var called []string
	for ctx.Err() == nil {
		addresses := slices.Concat(s.config.JoinAddresses, s.listMemberAddresses(), s.listCallerAddresses())
		slices.Sort(addresses)
		addresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool {
			return !s.isPeerAddress(address) || slices.Contains(called, address)
		})
		if len(addresses) == 0 {
			break
		}
		_ = s.syncFromPeers(ctx, addresses) // The lost nodes do not answer.
		called = append(called, addresses...)
	}
	return ctx.Err()
}

// SyncFromAddress advances the mirror to that of the node at a peer address.
func (s *Service) SyncFromAddress(ctx context.Context, address string) error {
	return s.syncFromPeers(ctx, []string{address})
}
