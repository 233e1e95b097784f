package oci

import (
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

var tagPattern = regexp.MustCompile(`^[a-zA-Z0-9_][a-zA-Z0-9._-]{0,127}$`)

// addTags points tags at a manifest. A retention pass that missed them read the manifest before they
// were written. So its delete has either happened, and the push fails, or it is fenced here.
func (r repository) addTags(ctx context.Context, tags []string, manifestDigest digest.Digest) error {
	if len(tags) == 0 {
		return nil
	}
	err := runParallel(tags, func(_ int, tag string) error { return r.putTag(ctx, tag, manifestDigest) })
	if err != nil {
		return err
	}
	if _, err := r.fenceDeletes(ctx, manifestDigest); err != nil {
		return fmt.Errorf("%w: confirm manifest after writing its tags: %s", core.ErrOutcomeUnknown, err.Error())
	}
	return nil
}

// renewTaggedManifest restarts the age of the manifest that is about to lose tag to successor, if any.
// Retention could otherwise delete an old image at once, during a pull or before a rollback.
func (r repository) renewTaggedManifest(ctx context.Context, tag string, successor digest.Digest) error {
	tagFile, err := r.volume.Stat(ctx, r.joinPath("tags", tag))
	if err == nil && getDigest(tagFile) != successor {
		_, err = r.fenceDeletes(ctx, getDigest(tagFile))
	}
	if errors.Is(err, core.ErrContentMissing) {
		return nil
	}
	return api.IgnoreNotFound(err)
}

func (r repository) deleteTag(ctx context.Context, tag string) error {
	if err := r.renewTaggedManifest(ctx, tag, ""); err != nil {
		return err
	}
	return r.deleteIfCurrent(ctx, core.File{Path: r.joinPath("tags", tag)})
}

func (r repository) putTag(ctx context.Context, tag string, manifestDigest digest.Digest) error {
	if err := r.renewTaggedManifest(ctx, tag, manifestDigest); err != nil {
		return err
	}
	_, err := api.SaveMarker(ctx, r.volume, newTagTarget(r.joinPath("tags", tag), manifestDigest))
	return err
}

func newTagTarget(tagPath core.Path, manifestDigest digest.Digest) volume.Target {
	metadata := map[string]string{keyDigest: manifestDigest.String()}
	return volume.Target{Path: tagPath, Attributes: core.Attributes{Metadata: metadata}}
}

// resolveTag returns the manifest that a tag names, or errManifestUnknown.
func (r repository) resolveTag(ctx context.Context, tag string) (core.File, error) {
	for tagPattern.MatchString(tag) {
		tagFile, err := r.volume.Stat(ctx, r.joinPath("tags", tag))
		if errors.Is(err, core.ErrNotFound) {
			break
		} else if err != nil {
			return core.File{}, err
		}
		file, err := r.statManifest(ctx, getDigest(tagFile))
		if !errors.Is(err, errManifestUnknown) {
			return file, err
		}
		// Either the tag has moved since it was read, or it outlived its manifest. A push writes
		// its tag after its manifest, so the version that was read is obsolete in both cases.
		if err := r.deleteIfCurrent(ctx, tagFile); errors.Is(err, core.ErrImmutable) {
			break
		} else if err != nil {
			return core.File{}, err
		}
	}
	return core.File{}, fmt.Errorf("%w: tag %.200q in repository %s", errManifestUnknown, tag, r.name)
}

// pruneTags removes the tags of a manifest, unless the manifest exists.
func (r repository) pruneTags(ctx context.Context, manifestDigest digest.Digest) error {
	if _, err := r.statManifest(ctx, manifestDigest); !errors.Is(err, errManifestUnknown) {
		return err
	}
	for tagFile, err := range walkFiles(ctx, r.volume, core.ListRequest{Prefix: r.joinPath("tags", "")}) {
		if getDigest(tagFile) == manifestDigest {
			_, err = r.resolveTag(ctx, path.Base(string(tagFile.Path)))
		}
		if err != nil && !errors.Is(err, errManifestUnknown) {
			return err
		}
	}
	return nil
}

// listTags returns up to limit tags that sort after last, and whether more may follow.
func (r repository) listTags(ctx context.Context, last string, limit int) (tags []string, hasMore bool, err error) {
	tags = []string{}
	request := core.ListRequest{Prefix: r.joinPath("tags", ""), After: r.joinPath("tags", last)}
	for request.After != "" && len(tags) < limit {
		request.Limit = min(limit-len(tags), core.MaxListLimit)
		listing, err := r.volume.List(ctx, request)
		if err != nil {
			return nil, false, err
		}
		page := make([]string, len(listing.Files))
		err = runParallel(listing.Files, func(index int, tagFile core.File) error {
			tag := path.Base(string(tagFile.Path))
			_, err := r.statManifest(ctx, getDigest(tagFile))
			if errors.Is(err, errManifestUnknown) {
				if _, err = r.resolveTag(ctx, tag); errors.Is(err, errManifestUnknown) {
					return nil
				}
			}
			page[index] = tag
			return err
		})
		if err != nil {
			return nil, false, err
		}
		tags = append(tags, slices.DeleteFunc(page, func(tag string) bool { return tag == "" })...)
		request.After = listing.Next
	}
	return tags, request.After != "" && limit > 0, nil
}
