package volume

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/quota"
)

// buildCharge returns what the quotas see of a save of size bytes at t.
func (t *Target) buildCharge(size int64) quota.Charge {
	if (t.Attributes.Expires != 0 || t.Lifetime != 0) && t.UploadOwner == "" {
		size = 0 // any other temporary file repeats bytes that are counted elsewhere
	}
	return quota.Charge{Path: t.Path, Size: max(size, t.minChargedSize), UploadOwner: t.UploadOwner}
}

// CheckQuota returns core.ErrQuotaExceeded unless a save of size bytes at path fits its quotas now.
func (v *Volume) CheckQuota(ctx context.Context, path core.Path, size int64) error {
	return v.checkQuota(ctx, &Target{Path: path}, size)
}

// checkQuota refuses an upload before its bytes are stored. size may be core.UnknownSize.
func (v *Volume) checkQuota(ctx context.Context, target *Target, size int64) error {
	reservation, err := v.config.Quotas.Reserve(ctx, target.buildCharge(size))
	reservation.Finish(false)
	return err
}

// logSave logs a link that has, or may have, replaced a file.
func (v *Volume) logSave(ctx context.Context, path core.Path, linked *namespace.Linked) {
	if linked.IsOverwrite {
		v.logChange(ctx, "overwrite", path)
	} else if errors.Is(linked.Err, core.ErrOutcomeUnknown) {
		v.logChange(ctx, "save with unknown outcome", path)
	}
}

// logDelete logs a delete that ended with err, unless it was refused.
func (v *Volume) logDelete(ctx context.Context, request *DeleteRequest, err error) {
	switch {
	case request.IsCleanup:
	case err == nil:
		v.logChange(ctx, "delete", request.Path)
	case errors.Is(err, core.ErrOutcomeUnknown):
		v.logChange(ctx, "delete with unknown outcome", request.Path)
	}
}

// logChange names the token of the request in ctx. It omits the hidden paths that users have no name for.
func (v *Volume) logChange(ctx context.Context, action string, path core.Path) {
	if name := path.GetDisplayName(); name != "" {
		token := cmp.Or(tracing.GetTrace(ctx).GetTokenID(), "none")
		v.config.Logger.LogAttrs(ctx, slog.LevelInfo, action, slog.String("path", name), slog.String("token", token))
	}
}
