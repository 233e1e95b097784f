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
		Modified: r.chooseModified(image.Modified), AbsentChildren: image.AbsentChildren, ReferrerMark: image.ReferrerMark,
	})
}

// restoreTag also pushes a tag that the cluster has. The registry then only restarts its age.
func (r *restorer) restoreTag(ctx context.Context, tag *tagRecord) error {
	data, err := readVerified(ctx, r.Store, tag.content)
	if err != nil {
		return err
	}
	err = r.remote.PutManifest(ctx, tag.Repository, client.Manifest{
		Digest: tag.Digest, MediaType: tag.MediaType, Data: data, AbsentChildren: tag.AbsentChildren,
		Modified: r.chooseModified(tag.Modified), KeepsExistingTags: !r.mode.Overwrites,
	}, tag.Name)
	if errors.Is(err, client.ErrPrecondition) {
		return errDiffers
	}
	return err
}

// chooseModified dates the images and tags of a backup without times, because only a time makes their push a restore.
func (r *restorer) chooseModified(recorded time.Time) time.Time {
	if recorded.IsZero() {
		return r.summary.Started
	}
	return recorded
}
