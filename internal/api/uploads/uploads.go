// Package uploads keeps the unfinished uploads of S3 and the registry in the volume, so that any node
// can continue one.
//
// An upload is a set of hidden, expiring files: an empty marker, and data files that share a prefix.
// The marker is created before the data and deleted before it. No request therefore continues an upload
// that lacks some of its data, and data without a marker is garbage.
package uploads

import (
	"cmp"
	"context"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// Layout describes the paths of one front end's uploads.
type Layout struct {
	// MarkerListing selects all markers. DataListing selects all data files, or their data prefixes.
	MarkerListing, DataListing core.ListRequest
	// ParsePath returns the data prefix of the upload to which a listed file belongs.
	ParsePath func(core.Path) (dataPrefix core.Path, isMarker bool)
	// IsFinished, if not nil, reports whether the upload of a marker will never need its data again.
	IsFinished func(marker core.File) bool
}

// Sweep deletes the data that a failed node left behind, and that no client can list or abort. It is
// safe to run at any time, on any node.
func (l Layout) Sweep(ctx context.Context, files access.Volume) error {
	// The data is listed first, because a listing of the markers could miss that of a new upload.
	data, err := access.ListAll(ctx, files, l.DataListing)
	orphaned := map[core.Path]bool{}
	for _, prefix := range data.Prefixes {
		orphaned[prefix] = true
	}
	for _, file := range data.Files {
		// A path that does not parse must not widen the deletion to other files.
		if prefix, _ := l.ParsePath(file.Path); len(prefix) > len(l.DataListing.Prefix) {
			orphaned[prefix] = true
		}
	}
	if err != nil || len(orphaned) == 0 {
		return err
	}
	markers, err := access.ListAll(ctx, files, l.MarkerListing)
	if err != nil {
		return err
	}
	for _, file := range markers.Files {
		prefix, isMarker := l.ParsePath(file.Path)
		if isMarker && orphaned[prefix] && (l.IsFinished == nil || !l.IsFinished(file)) {
			delete(orphaned, prefix)
		}
	}
	for prefix := range orphaned {
		if err := DeleteData(ctx, files, prefix); err != nil {
			return err
		}
	}
	return nil
}

// Concatenate saves the listed data files parts as one file.
func Concatenate(ctx context.Context, files access.Volume, target volume.Target, parts []core.File) (core.File, error) {
	var whole volume.SaveResult
	err := access.UseListedContent(ctx, files, parts, func() (err error) {
		whole, err = files.Concatenate(ctx, target, parts)
		return err
	})
	return whole.File, err
}

// DeleteData deletes the files under the data prefix of an upload whose marker is gone or finished.
func DeleteData(ctx context.Context, files access.Volume, dataPrefix core.Path) error {
	listing, err := access.ListAll(ctx, files, core.ListRequest{Prefix: dataPrefix})
	errs := access.DeleteConcurrently(listing.Files, func(file core.File) error {
		return access.IgnoreNotFound(files.Delete(ctx, volume.DeleteRequest{Path: file.Path}))
	})
	return cmp.Or(err, cmp.Or(errs...))
}
