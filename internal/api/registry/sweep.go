package registry

import (
	"context"
	"errors"
	"time"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// abandonedIntentAge is the age at which a sweep settles an intent. It does not affect safety.
const abandonedIntentAge = time.Minute

// Sweep cleans up after the requests of failed nodes. It is safe to run at any time, on any node.
func Sweep(ctx context.Context, files access.Volume) error {
	return errors.Join(sweepIntents(ctx, files, abandonedIntentAge), uploadLayout.Sweep(ctx, files))
}

// sweepIntents resolves the intents that are at least minAge old.
func sweepIntents(ctx context.Context, files access.Volume, minAge time.Duration) error {
	return abortIntents(ctx, files, func(intent core.File) bool { return hasMinAge(intent, minAge) })
}

// hasMinAge also accepts a file that was dated by a clock running ahead.
func hasMinAge(file core.File, minAge time.Duration) bool {
	return file.MeasureAge(file.Modified) >= minAge
}

// abortOldPushes resolves the intents for a manifest that have reached oldPushAge. It reports whether
// there were any.
func (r repository) abortOldPushes(ctx context.Context, manifestDigest digest.Digest) (hasAborted bool) {
	err := abortIntents(ctx, r.volume, func(intent core.File) bool {
		isSelected := r.isIntentFor(intent, manifestDigest) && hasMinAge(intent, oldPushAge)
		hasAborted = hasAborted || isSelected
		return isSelected
	})
	return hasAborted && err == nil
}

// abortIntents resolves the intents that isSelected accepts. It continues after the failure of one.
func abortIntents(ctx context.Context, volume access.Volume, isSelected func(intent core.File) bool) error {
	var lastErr error
	for intent, err := range walkFiles(ctx, volume, core.ListRequest{Prefix: intentPrefix}) {
		if err != nil {
			return err
		}
		if !isSelected(intent) {
			continue
		}
		r := repository{volume, intent.Attributes.Metadata[keyRepository]}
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
