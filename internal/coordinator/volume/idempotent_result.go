package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// Refusal is the failure of a save before its link, such as that of a copy whose source is absent.
type Refusal struct {
	Target
	// Fingerprint, if nonzero, is the declared hash.
	Fingerprint core.Fingerprint
	// CanUpload lets an upload with the same idempotency key follow core.ErrContentMissing. That upload inherits
	// Precondition.CopiedRef.
	CanUpload bool
	Err       error
}

// GetIdempotentResult returns the result of an earlier attempt with the idempotency key of target. If there is none, it records
// refusal as the result, so that no delayed attempt applies, and returns it.
func (v *Volume) GetIdempotentResult(ctx context.Context, target Target, refusal error) (SaveResult, error) {
	outcome := v.GetIdempotentResults(ctx, []Refusal{{Target: target, Err: refusal}})[0]
	return outcome.SaveResult, outcome.Err
}

// GetIdempotentResults is GetIdempotentResult for each of refusals.
func (v *Volume) GetIdempotentResults(ctx context.Context, refusals []Refusal) []SaveOutcome {
	outcomes := make([]SaveOutcome, len(refusals))
	var calls []*namespace.LinkCall
	var positions []int
	for position := range refusals {
		refusal, outcome := &refusals[position], &outcomes[position]
		if refusal.Idempotency.Key == "" {
			outcome.Err = refusal.Err
		} else if outcome.Err = v.validateTarget(&refusal.Target); outcome.Err == nil {
			v.limitRefusal(ctx, refusal)
			calls, positions = append(calls, refusal.buildCall(v.epochs.Now())), append(positions, position)
		}
	}
	for resultIndex, recorded := range v.namespace.LinkAll(ctx, calls) {
		outcome := &outcomes[positions[resultIndex]]
		if outcome.Err = refusals[positions[resultIndex]].interpretResult(&recorded); outcome.Err == nil {
			outcome.SaveResult = newSaveResult(&recorded)
		}
	}
	decodeEarlierAttributes(ctx, outcomes)
	return outcomes
}

func (r *Refusal) buildCall(epoch core.Epoch) *namespace.LinkCall {
	call := &namespace.LinkCall{
		Header: r.Idempotency.buildHeader("save", r.Path, epoch), File: core.File{Attributes: r.Attributes},
	}
	call.MayMiss, call.Precondition.CopiedRef = r.CanUpload, r.Precondition.CopiedRef
	if r.isRecorded() {
		call.Refusal = r.Err
	} else {
		call.IsResultQuery = true // An internal error is not a final answer.
	}
	return call
}

// interpretResult returns nil if recorded is the success of an earlier attempt.
func (r *Refusal) interpretResult(recorded *namespace.Linked) error {
	switch err := recorded.Err; {
	case errors.Is(err, core.ErrFenced) && !r.isRecorded(), core.NewFailure(err) == core.NewFailure(r.Err):
		return r.Err // The recorded form lacks the error's type.
	case errors.Is(err, core.ErrFenced), errors.Is(err, core.ErrOutcomeUnknown):
		return fmt.Errorf("%w: the result of earlier attempts is unknown (%s)", core.ErrUnavailable, err.Error())
	case err == nil && !r.Fingerprint.IsZero() && r.Fingerprint != recorded.File.Fingerprint:
		return errKeyReused
	}
	return recorded.Err
}

func (r *Refusal) isRecorded() bool {
	return core.IsClassified(r.Err) && !errors.Is(r.Err, ErrUnrecorded)
}
