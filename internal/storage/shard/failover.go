package shard

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// silentTicksToProbe is the number of ticks without a message after which a follower calls its leader.
const silentTicksToProbe = 2

// probeSilentLeader starts an election before the timeout if the leader's host refuses connections,
// as after a crash of its process. The election succeeds only if a majority has seen the same.
func (r *replica) probeSilentLeader() {
	leaderID, leader := r.leaderID, r.getPeer(r.leaderID)
	node, responsiveUntilTick := leader.node, leader.responsiveUntilTick
	if r.tickCount < responsiveUntilTick-electionTicks+silentTicksToProbe || r.isIdle.Load() || !r.canLead() {
		return
	}
	interval := r.store.config.TickInterval
	r.store.group.Go(func() {
		ctx, cancel := context.WithTimeout(r.ctx, interval)
		defer cancel()
		// The request names no shard, because a report would keep this one from becoming idle.
		_, err := reportMethod.Call(ctx, r.store.endpoint, node, &reportRequest{})
		// Followers tick in phase, and would split the vote without a random delay.
		if errors.Is(err, rpc.ErrNotSent) && core.Sleep(ctx, rand.N(interval/2)) {
			r.postFunction(func() {
				if r.leaderID == leaderID && leader.responsiveUntilTick == responsiveUntilTick {
					r.campaignEagerly()
				}
			})
		}
	})
}
