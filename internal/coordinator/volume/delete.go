package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// Delete removes a path. The namespace releases its ref afterwards.
func (v *Volume) Delete(ctx context.Context, request DeleteRequest) error {
	return v.DeleteAll(ctx, []DeleteRequest{request})[0]
}

// unlink is one delete and its outcome.
type unlink struct {
	*DeleteRequest
	err *error
}

// DeleteAll is Delete for each of requests.
func (v *Volume) DeleteAll(ctx context.Context, requests []DeleteRequest) []error {
	errs := make([]error, len(requests))
	calls := make([]*pathCall[unlink], 0, len(requests))
	for position := range requests {
		request := &requests[position]
		errs[position] = cmp.Or(request.Path.Validate(), v.validateIdempotency(request.Idempotency))
		if errs[position] == nil {
			calls = append(calls, &pathCall[unlink]{path: request.Path, state: unlink{request, &errs[position]}})
		}
	}
	for chunk := range pacing.PaceRemovals(ctx, v.config.Content.Pacers.Removals, calls) {
		v.runUnlinks(ctx, chunk)
	}
	return errs
}

// runUnlinks repeats the calls that are fenced.
func (v *Volume) runUnlinks(ctx context.Context, calls []*pathCall[unlink]) {
	isAnswered := func(call *pathCall[unlink]) bool { return !errors.Is(*call.state.err, core.ErrFenced) }
	for attempt := 0; attempt < maxAttempts && len(calls) > 0; attempt++ {
		v.unlinks.runCalls(ctx, calls)
		calls = slices.DeleteFunc(calls, isAnswered)
	}
	for _, call := range calls {
		*call.state.err = fmt.Errorf("%w: the delete was fenced %d times", core.ErrUnavailable, maxAttempts)
	}
}

func (v *Volume) sendUnlinks(ctx context.Context, calls []*pathCall[unlink]) {
	calls = v.screenUnlinks(ctx, calls)
	epoch := v.epochs.Now() // A delete names no ref or blob, so each attempt may take the current epoch.
	commands := batching.Map(calls, func(call *pathCall[unlink]) namespace.UnlinkCall {
		header := call.state.Idempotency.buildHeader("delete", call.path, epoch)
		header.Caller = call.ctx
		return namespace.UnlinkCall{Header: header, Request: call.state.Precondition}
	})
	for resultIndex, err := range v.namespace.UnlinkAll(ctx, commands) {
		call := calls[resultIndex]
		*call.state.err = err
		v.chargeFailedUnlink(call.state.DeleteRequest, err)
		v.logDelete(call.ctx, call.state.DeleteRequest, err)
	}
}
