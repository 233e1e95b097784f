package oci

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// sweepInterval is the mean delay between the sweeps of one node.
	sweepInterval = 2 * time.Minute
	// abandonedIntentAge is the age at which a sweep settles an intent. It does not affect safety.
	abandonedIntentAge = time.Minute
)

// RunSweeper cleans up after the manifest pushes and deletes of failed nodes, until ctx ends. A
// sweep that finds nothing costs one listing.
func (h *Handler) RunSweeper(ctx context.Context) {
	for core.Sleep(ctx, sweepInterval/2+rand.N(sweepInterval)) {
		if err := h.sweepIntents(ctx, abandonedIntentAge); err != nil && ctx.Err() == nil {
			h.config.Logger.Warn("registry sweep failed", "error", err)
		}
	}
}

// sweepIntents settles the intents that are at least minAge old.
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
		g, err := repository{h.config.Volume, intent.Attributes.Metadata[keyRepository]}.loadGeneration(ctx, intent)
		if err == nil {
			err = g.settleIntent(ctx, intent)
		}
		if err != nil && !errors.Is(err, core.ErrNotFound) {
			lastErr = err
		}
	}
	return lastErr
}
