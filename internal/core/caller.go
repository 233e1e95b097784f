package core

import "context"

type callerProbeKey struct{}

// WithCallerProbe returns a context that CheckCaller cancels once isDisconnected returns true.
func WithCallerProbe(ctx context.Context, isDisconnected func() bool) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	return context.WithValue(ctx, callerProbeKey{}, func() {
		if isDisconnected() {
			cancel()
		}
	})
}

// CheckCaller returns ctx.Err() after a probe of the caller's connection. net/http notices a disconnect only
// in a background read, which a process that has just resumed from a pause may not have run yet.
func CheckCaller(ctx context.Context) error {
	if probe, ok := ctx.Value(callerProbeKey{}).(func()); ok {
		probe()
	}
	return ctx.Err()
}
