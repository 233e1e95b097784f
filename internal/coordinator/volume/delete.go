package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// Delete removes a path. The namespace releases its ref afterwards.
func (v *Volume) Delete(ctx context.Context, request DeleteRequest) error {
	return v.DeleteAll(ctx, []DeleteRequest{request})[0]
}

// DeleteAll is Delete for each of requests.
func (v *Volume) DeleteAll(ctx context.Context, requests []DeleteRequest) []error {
	errs := make([]error, len(requests))
	var positions []int
	for position := range requests {
		request := &requests[position]
		errs[position] = cmp.Or(request.Path.Validate(), v.validateIdempotency(request.Idempotency))
		if errs[position] == nil {
			positions = append(positions, position)
		}
	}
	isAnswered := func(position int) bool { return !errors.Is(errs[position], core.ErrFenced) }
	for attempt := 0; attempt < maxAttempts && len(positions) > 0; attempt++ {
		for batch := range slices.Chunk(positions, maxBatchLength) {
			for rank, err := range v.sendUnlinks(ctx, requests, batch) {
				errs[batch[rank]] = err
				v.logDelete(ctx, &requests[batch[rank]], err)
			}
		}
		positions = slices.DeleteFunc(positions, isAnswered)
	}
	for _, position := range positions {
		errs[position] = fmt.Errorf("%w: the delete was fenced %d times", core.ErrUnavailable, maxAttempts)
	}
	return errs
}

// sendUnlinks returns the result of each request at positions.
func (v *Volume) sendUnlinks(ctx context.Context, requests []DeleteRequest, positions []int) []error {
	if err := core.CheckCaller(ctx); err != nil {
		err = fmt.Errorf("%w: the request ended before its delete: %w", core.ErrUnavailable, err)
		return slices.Repeat([]error{err}, len(positions))
	}
	// A delete names no ref or blob, so each attempt may take the current epoch.
	calls, epoch := make([]namespace.UnlinkCall, len(positions)), v.epochs.Now()
	for rank, position := range positions {
		request := &requests[position]
		calls[rank].Header = request.Idempotency.buildHeader("delete", request.Path, epoch)
		calls[rank].Request = request.Precondition
	}
	return v.namespace.UnlinkAll(ctx, calls)
}
