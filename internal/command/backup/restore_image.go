package backup

import (
	"context"
	"errors"
	"io"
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

func (r *restorer) restoreTag(ctx context.Context, tag *tagRecord) error {
	if existing, err := r.remote.GetManifest(ctx, tag.Repository, tag.Name); err == nil {
		_ = existing.Close()
		// The backup may have a later push of an identical tag. The registry keeps the later of both times.
		switch isIdentical := existing.SHA256 == tag.SHA256; {
		case isIdentical && (!r.mode.Overwrites || tag.EstimateSource != ""):
			return nil
		case !r.mode.Overwrites:
			return errDiffers
		}
	} else if ignoreAbsence(err) != nil {
		return err
	}
	data, err := readVerified(ctx, r.Store, tag.content)
	if err != nil {
		return err
	}
	err = r.remote.PutManifest(ctx, tag.Repository, client.Manifest{
		Digest: tag.Digest, MediaType: tag.MediaType, Data: data, EstimateSource: tag.EstimateSource,
		Modified: tag.Modified, AbsentChildren: tag.AbsentChildren, KeepsExistingTags: !r.mode.Overwrites,
	}, tag.Name)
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
			item.Image.Modified, item.Image.isUndated = r.backupEndTime, true
		} else if item.Tag != nil && item.Tag.Modified.IsZero() {
			r.latestDefaultTime = r.latestDefaultTime.Add(time.Millisecond)
			item.Tag.Modified, item.Tag.EstimateSource = r.latestDefaultTime, r.estimateSource
		}
	}
}
