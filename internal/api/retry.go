package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// RecallUpload returns the first result of an upload or a save by hash at target, if err has refused a repeat
// for lack of space. It passes any other result through.
func RecallUpload(
	ctx context.Context, files Volume, target volume.Target, result volume.SaveResult, err error,
) (volume.SaveResult, error) {
	if errors.Is(err, core.ErrQuotaExceeded) || errors.Is(err, core.ErrNoSpace) {
		return files.RecallSave(ctx, target, err)
	}
	return result, err
}

// RecallCopy is RecallUpload for a copy, whose source may have changed in any way since the first attempt.
func RecallCopy(
	ctx context.Context, files Volume, target volume.Target, result volume.SaveResult, err error,
) (volume.SaveResult, error) {
	if err != nil && !IsTransient(err) {
		return files.RecallSave(ctx, target, err)
	}
	return result, err
}

// IsTransient reports whether a client should repeat the request that failed with err.
func IsTransient(err error) bool {
	status := ClassifyError(err).Status
	return status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
}
