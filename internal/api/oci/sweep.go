package oci

import (
	"context"
	"errors"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// abandonedIntentAge is the age at which a sweep settles an intent. It does not affect safety.
const abandonedIntentAge = time.Minute

// Sweep cleans up after the requests of failed nodes. It is safe to run at any time, on any node.
func (h *Handler) Sweep(ctx context.Context) error {
	return errors.Join(h.sweepIntents(ctx, abandonedIntentAge), uploadLayout.Sweep(ctx, h.config.Volume))
}

// sweepIntents resolves the intents that are at least minAge old.
func (h *Handler) sweepIntents(ctx context.Context, minAge time.Duration) error {
	var lastErr error
	for intent, err := range walkFiles(ctx, h.config.Volume, core.ListRequest{Prefix: intentPrefix}) {
		if err != nil {
			return err
		}
		// The absolute value covers an intent that was dated by a clock running ahead.
		if time.Since(intent.Modified.Time()).Abs() < minAge {
			continue
		}
		r := repository{h.config.Volume, intent.Attributes.Metadata[keyRepository]}
		g, err := r.loadGeneration(ctx, intent, &admission.Reservation{})
		if err == nil {
			err = g.abortIntent(ctx, intent)
		}
		if err != nil && !errors.Is(err, core.ErrNotFound) {
			lastErr = err
		}
	}
	return lastErr
}
