package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// RecallSave returns the result of an earlier attempt with the idempotency key of target, or else refusal. A
// refusal that precedes the link, such as that of a copy whose source is gone, has not consulted that result.
func (v *Volume) RecallSave(ctx context.Context, target Target, refusal error) (SaveResult, error) {
	if target.Idempotency.Key == "" || v.validateTarget(&target) != nil {
		return SaveResult{}, refusal
	}
	header := target.Idempotency.buildHeader("save", target.Path, v.epochs.Now())
	header.IsResultQuery = true
	file := core.File{Attributes: target.Attributes}
	linked, err := v.namespace.Link(ctx, header, file, namespace.Evidence{}, core.Precondition{})
	switch {
	case errors.Is(err, core.ErrFenced):
		return SaveResult{}, refusal
	case errors.Is(err, core.ErrOutcomeUnknown):
		return SaveResult{}, fmt.Errorf("%w: the result of earlier attempts is unknown (%s)",
			core.ErrUnavailable, err.Error())
	case err != nil:
		return SaveResult{}, err
	}
	// The recorded result lacks the attributes that a copy has taken from its source.
	if current, err := v.namespace.Resolve(ctx, target.Path); err == nil && current.File.Ref == linked.File.Ref {
		linked.File = current.File
	}
	return SaveResult{File: linked.File, Deduplicated: linked.File.Size > 0}, nil
}
