package volume

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// ListTrash returns a page of the trashed links under prefix, and the cursor of the next, or zero.
func (v *Volume) ListTrash(
	ctx context.Context, prefix core.Path, cursor namespace.TrashCursor,
) ([]namespace.TrashedFile, namespace.TrashCursor, error) {
	return v.namespace.ListTrash(ctx, prefix, cursor)
}

// StatTrashed is Stat for the trashed link of path that has ref or, for a zero ref, the last one. A Link of
// its content restores it.
func (v *Volume) StatTrashed(ctx context.Context, path core.Path, ref core.RefID) (core.File, error) {
	resolved, err := v.namespace.FindTrashed(ctx, path, ref)
	if err != nil || resolved.Acquisition == nil {
		return resolved.File, err
	}
	outcome := &StatOutcome{File: resolved.File}
	v.completeCommits(ctx, []resolution{{StatOutcome: outcome, acquisition: resolved.Acquisition}})
	return outcome.File, outcome.Err
}

// PurgeTrashed removes the trashed link of path that has ref, if there is one.
func (v *Volume) PurgeTrashed(ctx context.Context, path core.Path, ref core.RefID) error {
	return v.namespace.Purge(ctx, path, ref)
}
