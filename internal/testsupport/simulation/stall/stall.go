// Package stall suspends the goroutines of one request, as a scheduler may, while the rest of its node runs.
// It counts the request's calls and does not inspect them, so it assumes no order of a save's steps.
package stall

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

// maxStepsBeforeStall covers the first three calls of a request.
const maxStepsBeforeStall = 6

type countdown struct {
	remainingStepCount int
	released           <-chan struct{}
}

type contextKey struct{}

func listCountdowns(ctx context.Context) []*countdown {
	countdowns, _ := ctx.Value(contextKey{}).([]*countdown)
	return countdowns
}

// NewContext makes the request of ctx wait at a random step until released is closed.
func NewContext(ctx context.Context, released <-chan struct{}) context.Context {
	return NewContextWithin(ctx, released, maxStepsBeforeStall)
}

// NewContextWithin is NewContext for a request that has about stepCount steps.
func NewContextWithin(ctx context.Context, released <-chan struct{}, stepCount int) context.Context {
	return context.WithValue(ctx, contextKey{}, []*countdown{{rand.IntN(stepCount), released}})
}

// JoinContext makes the steps of shared, the context of a call for several requests, count as steps of request.
func JoinContext(shared, request context.Context) context.Context {
	countdowns := slices.Clip(listCountdowns(shared))
	for _, added := range listCountdowns(request) {
		if !slices.Contains(countdowns, added) {
			coverage.Mark("stalled request shared a call")
			countdowns = append(countdowns, added)
		}
	}
	if len(countdowns) == 0 {
		return shared
	}
	return context.WithValue(shared, contextKey{}, countdowns)
}

// PassStep counts a step of each request of ctx, and waits while one of them is stalled.
func PassStep(ctx context.Context) {
	for _, current := range listCountdowns(ctx) {
		if current.remainingStepCount--; current.remainingStepCount < 0 {
			<-current.released
		}
	}
}
