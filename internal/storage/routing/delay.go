package routing

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

type maxDelayKey struct{}

// WithMaxDelay returns a context for operations that a leader may hold for up to maxDelay: commands, which then share a
// log entry with others, and queries that wait for an event. Until then, the router does not regard the leader as late.
func WithMaxDelay(ctx context.Context, maxDelay time.Duration) context.Context {
	return context.WithValue(ctx, maxDelayKey{}, maxDelay)
}

// GetMaxDelay returns the argument of WithMaxDelay, or zero.
func GetMaxDelay(ctx context.Context) time.Duration {
	maxDelay, _ := ctx.Value(maxDelayKey{}).(time.Duration)
	return maxDelay
}

// GetGatheringDelay returns the argument of WithMaxDelay for background commands. It is a fraction of an epoch, so that
// it hardly holds the watermark back. A leader of version 4 gathers nothing.
func (r *Router) GetGatheringDelay() time.Duration {
	const maxDelay, delaysPerEpoch = time.Second, 4
	if !r.endpoint.Versions().IsActive(core.Version5) {
		return 0
	}
	return min(r.endpoint.Epochs().Interval()/delaysPerEpoch, maxDelay)
}
