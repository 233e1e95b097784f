package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

const tagPageSize = 1000

// listedTag has an empty digest if the listing of the images has missed it.
type listedTag struct {
	schema.Tag
	digest string
}

// copyTags returns one record for each tag, oldest first. That of a deleted tag or a lost image is empty.
func (r *repositoryCopier) copyTags(ctx context.Context, images []schema.Image) ([]record, error) {
	names, err := r.listTagNames(ctx)
	if err != nil && getStatus(err) != http.StatusNotFound { // The repository may be empty by now.
		return nil, err
	}
	var records []record
	for _, tag := range matchTags(names, images, time.Now()) {
		copied, err := r.copyTag(ctx, tag)
		if errors.Is(err, errUnstable) {
			r.reportFailure(r.name+":"+tag.Name, err)
		} else if ignoreAbsence(err) != nil {
			return nil, err
		}
		records = append(records, record{Tag: copied})
	}
	return records, nil
}

// listTagNames pages by name, so unlike the listing of the images it has a moving tag exactly once.
func (r *repositoryCopier) listTagNames(ctx context.Context) (names []string, _ error) {
	for last := ""; ; last = names[len(names)-1] {
		var page struct{ Tags []string }
		route := fmt.Sprintf("/v2/%s/tags/list?n=%d&last=%s", r.name, tagPageSize, last)
		err := r.remote.CallJSON(ctx, http.MethodGet, route, nil, &page)
		names = append(names, page.Tags...)
		if err != nil || len(page.Tags) < tagPageSize {
			return names, err
		}
	}
}

// matchTags returns the newest version that images have of each of names, oldest tag first.
func matchTags(names []string, images []schema.Image, now time.Time) (tags []listedTag) {
	newestByName := map[string]listedTag{}
	for _, image := range images {
		for _, tag := range image.Tags {
			if tag.Modified.After(newestByName[tag.Name].Modified) {
				newestByName[tag.Name] = listedTag{tag, image.Digest}
			}
		}
	}
	for _, name := range names {
		tag, isListed := newestByName[name]
		if !isListed {
			tag.Name, tag.Modified = name, now
		}
		tags = append(tags, tag)
	}
	slices.SortStableFunc(tags, func(a, b listedTag) int { return a.Modified.Compare(b.Modified) })
	return tags
}

// copyTag resolves a tag by its name if it has no listed image, or that is gone.
func (r *repositoryCopier) copyTag(ctx context.Context, tag listedTag) (*tagRecord, error) {
	for range maxReadAttempts {
		if tag.digest == "" {
			current, _, err := r.readManifest(ctx, tag.Name)
			if err != nil {
				return nil, err
			}
			tag.digest = "sha256:" + current.SHA256
		}
		switch image, err := r.copyImageOnce(ctx, tag.digest); {
		case err == nil:
			return &tagRecord{
				Repository: r.name, Name: tag.Name, Digest: image.Digest, MediaType: image.MediaType,
				content: image.content, AbsentChildren: image.AbsentChildren, Modified: tag.Modified,
			}, nil
		case !errors.Is(err, client.ErrNotFound):
			return nil, err
		}
		tag.digest = ""
	}
	return nil, errUnstable
}
