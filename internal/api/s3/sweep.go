package s3

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// interruptedCompletionAge is how long a retry can resume a completion that failed after its commit.
const interruptedCompletionAge = time.Minute

// SweepUploads deletes the upload data that a failed node left behind and that no client can list or
// abort. It is safe to run at any time, on any node.
func SweepUploads(ctx context.Context, config Config) error {
	c := &call{handler: &handler{Config: config}, ctx: ctx}
	// A marker is created before its data, so the data is listed first.
	data, err := c.listAll(core.ListRequest{Prefix: uploadDataPrefix, Delimiter: "/"})
	if err != nil || len(data.Prefixes) == 0 {
		return err
	}
	markers, err := c.listAll(core.ListRequest{Prefix: uploadMarkerPrefix})
	if err != nil {
		return err
	}
	owners := map[core.Path]upload{}
	for _, marker := range markers.Files {
		owners[upload{marker}.getDataPrefix()] = upload{marker}
	}
	for _, prefix := range data.Prefixes {
		if owner, hasOwner := owners[prefix]; hasOwner {
			if !owner.isCommitted() || time.Since(owner.Modified.Time()).Abs() < interruptedCompletionAge {
				continue
			}
			// A committed marker without data would tell a retry that the object was linked.
			if err := c.Volume.Delete(ctx, volume.DeleteRequest{Path: owner.Path, Precondition: core.Precondition{Ref: owner.Ref}}); err != nil {
				return err
			}
		}
		if err := c.deletePrefix(prefix); err != nil {
			return err
		}
	}
	return nil
}
