package backup

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/paging"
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
		if existing.SHA256 == tag.SHA256 {
			return nil
		} else if !r.mode.Overwrites {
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

// assignMissingTimes gives the images and tags of an old backup times with which they outrank no newer ones. An
// image gets the latest time that it can have had. Without a ReferrerMark, it outranks no other.
func (r *restorer) assignMissingTimes(ctx context.Context, records []record) error {
	recordsByPath := map[string][]record{}
	for _, item := range records {
		if item.Tag != nil {
			r.latestDefaultTime = r.latestDefaultTime.Add(time.Millisecond)
		}
		if item.Image != nil && item.Image.Modified.IsZero() {
			item.Image.Modified, item.Image.isUndated = r.backupEndTime, true
		} else if item.Tag != nil && item.Tag.Modified.IsZero() {
			item.Tag.EstimateSource = r.estimateSource
			recordsByPath[item.getPath()] = append(recordsByPath[item.getPath()], item)
		}
	}
	for path, items := range recordsByPath {
		var existing []schema.Image
		for images, err := range paging.WalkRepositories(ctx, r.remote, path) {
			if err != nil && !IsRefusal(err) { // A refusal is reported for each item.
				return err
			} else if err == nil && images[0].Repository+"/" == path {
				existing = images
			}
		}
		assignTimesBefore(items, existing, r.latestDefaultTime)
	}
	return nil
}

// assignTimesBefore dates each tag of one repository 1 ms before its successor in records, whose time is known if
// existing has that name. A restore from the trash may have given it another manifest.
func assignTimesBefore(records []record, existing []schema.Image, latest time.Time) {
	tagTime, tagTimes := latest, map[string]time.Time{}
	for _, image := range existing {
		for _, tag := range image.Tags {
			tagTimes[tag.Name] = tag.Modified
		}
	}
	for _, item := range slices.Backward(records) {
		if known, isKnown := tagTimes[item.Tag.Name]; isKnown && known.Before(tagTime) {
			tagTime = known
		}
		item.Tag.Modified = tagTime
		tagTime = tagTime.Add(-time.Millisecond)
	}
}
