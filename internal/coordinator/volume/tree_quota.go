package volume

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/quota"
)

// LeaseCharge makes the bytes of an unfinished save of a tree count toward the quotas of its path, as the parts of an S3
// upload do. It is stored as an empty temporary link, and only if a quota covers Owner.
type LeaseCharge struct {
	Owner    core.Path
	LeaseID  string
	Lifetime time.Duration
}

func (c LeaseCharge) getPath() core.Path {
	return namespace.FormatPartPrefix(c.Owner) + "tree-" + core.Path(c.LeaseID)
}

// HasQuota reports whether a quota covers path.
func (v *Volume) HasQuota(path core.Path) bool {
	for policy := range v.config.ListPolicies().Match(path) {
		if policy.HasQuota() {
			return true
		}
	}
	return false
}

// RaiseCharge raises charge to at least size bytes and restarts its lifetime, or returns core.ErrQuotaExceeded.
func (v *Volume) RaiseCharge(ctx context.Context, charge LeaseCharge, size int64) error {
	if !v.HasQuota(charge.Owner) {
		return nil
	}
	target := Target{Path: charge.getPath(), Lifetime: charge.Lifetime}
	previous, err := v.Stat(KeepLastRead(ctx), target.Path)
	if err != nil && !errors.Is(err, core.ErrNotFound) {
		return err
	}
	previousSize := namespace.GetUploadSize(&previous)
	var reservation quota.Reservation
	if size > previousSize {
		reservation, err = v.config.Quotas.Reserve(ctx, quota.Charge{Path: target.Path, Size: size, UploadOwner: charge.Owner})
		if err != nil {
			return err
		}
	} else if previousSize == 0 {
		return nil
	}
	namespace.SetUploadSize(&target.Attributes, max(size, previousSize))
	_, err = v.Put(ctx, PutRequest{Target: target, Body: bytes.NewReader(nil)})
	reservation.Finish(true)
	return err
}

// RemoveCharge ends charge. After an error, it expires.
func (v *Volume) RemoveCharge(ctx context.Context, charge LeaseCharge) error {
	if !v.HasQuota(charge.Owner) {
		return nil
	}
	if err := v.Delete(ctx, DeleteRequest{Path: charge.getPath(), IsCleanup: true}); !errors.Is(err, core.ErrNotFound) {
		return err
	}
	return nil
}
