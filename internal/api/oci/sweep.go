package oci

import (
	"context"
	"errors"
	"regexp"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// abandonedIntentAge is the age at which a sweep settles an intent. It does not affect safety.
const abandonedIntentAge = time.Minute

// sessionPathPattern matches the path of an upload's file up to the end of the upload ID.
var sessionPathPattern = regexp.MustCompile(`^.*:[A-Z2-7]+`)

// Sweep cleans up after the requests of failed nodes. It is safe to run at any time, on any node.
func (h *Handler) Sweep(ctx context.Context) error {
	return errors.Join(h.sweepIntents(ctx, abandonedIntentAge), h.sweepUploads(ctx))
}

// sweepUploads deletes the files of ended sessions, which no client can cancel.
func (h *Handler) sweepUploads(ctx context.Context) error {
	var openSession core.Path
	for file, err := range walkFiles(ctx, h.config.Volume, core.ListRequest{Prefix: uploadPrefix}) {
		if err != nil {
			return err
		}
		session := core.Path(sessionPathPattern.FindString(string(file.Path)) + "/")
		// A session that the listing lacks may have been created after the previous page.
		if session != file.Path && session != openSession {
			_, err = h.config.Volume.Stat(ctx, session)
		}
		if errors.Is(err, core.ErrNotFound) {
			err = repository{volume: h.config.Volume}.deleteIfCurrent(ctx, file)
		} else {
			openSession = session
		}
		if err != nil {
			return err
		}
	}
	return nil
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
