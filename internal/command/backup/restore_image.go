package backup

import (
	"context"
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/wutong-build/dedupvol/client"
)

func (r *restorer) restoreImage(ctx context.Context, image *imageRecord) error {
	for _, blob := range image.Blobs {
		err := r.uploadContent(ctx, blob.content, func(source io.Reader) error {
			return r.remote.PutBlob(ctx, image.Repository, blob.Digest, source)
		})
		if err != nil {
			return err
		}
	}
	data, err := readVerified(ctx, r.Store, image.content)
	if err != nil {
		return err
	}
	return r.remote.PutManifest(ctx, image.Repository, client.Manifest{
		Digest: image.Digest, MediaType: image.MediaType, Data: data,
		Modified: image.Modified, AbsentChildren: image.AbsentChildren, ReferrerMark: image.ReferrerMark,
	})
}

// restoreTag also pushes a tag that the cluster has, because the backup may have a later push of it. The registry then
// only restarts its age and raises its rank.
func (r *restorer) restoreTag(ctx context.Context, tag *tagRecord) error {
	if existing, err := r.remote.GetManifest(ctx, tag.Repository, tag.Name); err == nil {
		_ = existing.Close()
		switch isIdentical := existing.SHA256 == tag.SHA256; {
		case isIdentical && !r.canRaiseRanks:
			return nil
		case !isIdentical && !r.mode.Overwrites:
			return errDiffers
		}
	} else if ignoreAbsence(err) != nil {
		return err
	}
	data, err := readVerified(ctx, r.Store, tag.content)
	if err != nil {
		return err
	}
	manifest := client.Manifest{
		Digest: tag.Digest, MediaType: tag.MediaType, Data: data, AbsentChildren: tag.AbsentChildren,
		Modified: tag.Modified, KeepsExistingTags: !r.mode.Overwrites,
	}
	if tag.EstimatedTime.IsZero() {
		manifest.EstimateSource = tag.EstimateSource
	}
	err = r.remote.PutManifest(ctx, tag.Repository, manifest, tag.Name)
	if err == nil && !tag.EstimatedTime.IsZero() && r.canRaiseRanks { // The tag has both times.
		manifest.Modified, manifest.EstimateSource = tag.EstimatedTime, tag.EstimateSource
		err = r.remote.PutManifest(ctx, tag.Repository, manifest, tag.Name)
	}
	if err == nil && !tag.LaterPush.IsZero() && r.canRaiseRanks { // The registry has the tag now, so it adds this time.
		manifest.Modified, manifest.EstimateSource = tag.LaterPush, ""
		err = r.remote.PutManifest(ctx, tag.Repository, manifest, tag.Name)
	}
	if errors.Is(err, client.ErrPrecondition) {
		return errDiffers
	}
	return err
}

// assignMissingTimes gives the images and tags of an old backup the latest times that they can have had. An image
// without a ReferrerMark outranks no other, and a tag only those of its backup. The cluster's tags say nothing about
// these times, because each may be an earlier version than the backup's.
func (r *restorer) assignMissingTimes(records []record) {
	for _, item := range records {
		if item.Image != nil && item.Image.Modified.IsZero() {
			item.Image.Modified, item.Image.isUndated = r.summary.Finished, true
		} else if item.Tag != nil && item.Tag.Modified.IsZero() {
			successorCount := r.summary.TagCount - int64(item.Tag.position.number)
			item.Tag.Modified = r.summary.Started.Add(-time.Duration(successorCount) * time.Millisecond)
			item.Tag.EstimateSource = r.summary.Started.Format(time.RFC3339Nano)
			if firstSegment := item.Tag.position.firstSegment; firstSegment > 0 {
				item.Tag.EstimateSource += "/" + strconv.Itoa(firstSegment)
			}
		}
	}
}
