package routing

import (
	"context"
	"time"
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
