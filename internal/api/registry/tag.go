package registry

import (
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

var tagPattern = regexp.MustCompile(`^[a-zA-Z0-9_][a-zA-Z0-9._-]{0,127}$`)

// addTags points tags at the manifest. A retention pass that missed them read the manifest before they
// were written. So its delete has either happened, and the push fails, or it is fenced here. The intent
// removes the tags that were written after a delete.
func (g generation) addTags(ctx context.Context, tags []volume.Target) error {
	if len(tags) == 0 {
		return nil
	}
	confirmLive := func(file core.File, readErr error) error {
		if err := g.checkLive(file, readErr); err != nil {
			return fmt.Errorf("%w: confirm manifest after writing its tags: %s", core.ErrOutcomeUnknown, err.Error())
		}
		return nil
	}
	change := g.manifest.newRenewal()
	for _, tag := range tags {
		change.tagPaths = append(change.tagPaths, tag.Path)
	}
	err := g.runWithIntent(ctx, func(core.File) error {
		if err := runParallel(tags, func(_ int, tag volume.Target) error { return g.putTag(ctx, tag) }); err != nil {
			return err
		}
		return confirmLive(g.fenceDeletes(ctx, g.manifest.digest, change))
	})
	if err != nil {
		return err
	}
	return confirmLive(g.statManifest(ctx, g.manifest.digest))
}

// renewTaggedManifest restarts the age of the manifest that is about to lose a tag to successor, if any.
// Retention could otherwise delete an old image at once, during a pull or before a rollback. It returns
// the tag, or the zero value.
//
// The write that follows needs no condition: a manifest that gains the tag meanwhile is renewed by its own push.
func (r repository) renewTaggedManifest(
	ctx context.Context, tagPath core.Path, successor digest.Digest, cause renewalCause,
) (core.File, error) {
	tagFile, err := r.volume.Stat(ctx, tagPath)
	if err == nil && getDigest(tagFile) != successor {
		_, err = r.fenceDeletes(ctx, getDigest(tagFile), renewal{cause: cause, tagPaths: []core.Path{tagPath}})
	}
	if errors.Is(err, core.ErrContentMissing) {
		return tagFile, nil
	}
	return tagFile, access.IgnoreNotFound(err)
}

func (r repository) deleteTag(ctx context.Context, tag string) error {
	tagPath := r.joinPath("tags", tag)
	if _, err := r.renewTaggedManifest(volume.MarkAuxiliary(ctx), tagPath, "", causePush); err != nil {
		return err
	}
	err := r.volume.Delete(ctx, volume.DeleteRequest{Path: tagPath})
	if errors.Is(err, core.ErrNotFound) {
		return r.newUnknownTagError(tag)
	}
	return err
}

// putTag writes tag. A restore keeps a later modification time. That of a backup only renews a tag of the same manifest.
func (g generation) putTag(ctx context.Context, tag volume.Target) error {
	successor, cause := digest.Digest(tag.Attributes.Metadata[keyDigest]), g.manifest.newRenewal().cause
	isFromBackup := cause == causeRestore && !g.manifest.isFromTrash
	for range maxPushAttempts {
		current, err := g.renewTaggedManifest(ctx, tag.Path, successor, cause)
		if err != nil {
			return err
		}
		target, isIdentical := tag, getDigest(current) == successor
		if isFromBackup && isIdentical {
			target = renewal{cause: causeRestore}.newTarget(current)
			keepTrashMark(&target, current)
		} else if cause == causeRestore {
			target.Modified = max(tag.Modified, current.Modified)
		}
		_, err = access.SaveMarker(ctx, g.volume, target)
		mayRetry := isFromBackup && (isIdentical || current.Path == "")
		if !mayRetry || !errors.Is(err, core.ErrPrecondition) {
			return err
		}
	}
	return newRestoreConflictError(tag.Path.GetImageReference())
}

// checkTagAbsence evaluates the MustNotExist of tag before anything is stored. With core.ErrPrecondition, it returns
// the manifest that the tag names.
func (r repository) checkTagAbsence(ctx context.Context, tag volume.Target) (digest.Digest, error) {
	if !tag.Precondition.MustNotExist {
		return "", nil
	}
	file, _, err := r.resolveTag(ctx, path.Base(string(tag.Path)))
	if err != nil {
		return "", access.IgnoreNotFound(err)
	}
	return getDigest(file), fmt.Errorf("%w: tag %s exists and names %s",
		core.ErrPrecondition, tag.Path.GetImageReference(), getDigest(file))
}

func newTagTarget(tagPath core.Path, manifestDigest digest.Digest) volume.Target {
	metadata := map[string]string{keyDigest: manifestDigest.String()}
	return volume.Target{Path: tagPath, Attributes: core.Attributes{Metadata: metadata}}
}

// resolveTag returns the manifest that a tag names and the tag's own file, or errManifestUnknown.
func (r repository) resolveTag(ctx context.Context, tag string) (file, tagFile core.File, _ error) {
	for tagPattern.MatchString(tag) {
		tagFile, err := r.volume.Stat(ctx, r.joinPath("tags", tag))
		if errors.Is(err, core.ErrNotFound) {
			break
		} else if err != nil {
			return core.File{}, core.File{}, err
		}
		file, err := r.statManifest(ctx, getDigest(tagFile))
		if !errors.Is(err, errManifestUnknown) {
			return file, tagFile, err
		}
		// Either the tag has moved since it was read, or it outlived its manifest. A push writes
		// its tag after its manifest, so the version that was read is obsolete in both cases.
		if err := r.deleteIfCurrent(ctx, tagFile); errors.Is(err, core.ErrImmutable) {
			break
		} else if err != nil {
			return core.File{}, core.File{}, err
		}
	}
	return core.File{}, core.File{}, r.newUnknownTagError(tag)
}

func (r repository) newUnknownTagError(tag string) error {
	return fmt.Errorf("%w: tag %.200q in repository %s", errManifestUnknown, tag, r.name)
}

// pruneTagsOfIntents follows the reservation of a manifest, so that its new generation does not revive the tags of a
// deleted one. Such tags exist only as long as the intent of a request that would remove them.
func (r repository) pruneTagsOfIntents(ctx context.Context, manifestDigest digest.Digest) error {
	intents, err := r.volume.List(ctx, core.ListRequest{Prefix: r.getIntentPrefix(manifestDigest), Limit: 1})
	if len(intents.Files) == 0 {
		return err
	}
	return r.pruneTags(ctx, manifestDigest)
}

// pruneTags removes the tags of a manifest, unless the manifest exists.
func (r repository) pruneTags(ctx context.Context, manifestDigest digest.Digest) error {
	if _, err := r.statManifest(ctx, manifestDigest); !errors.Is(err, errManifestUnknown) {
		return err
	}
	for tagFile, err := range walkFiles(ctx, r.volume, core.ListRequest{Prefix: r.joinPath("tags", "")}) {
		if getDigest(tagFile) == manifestDigest {
			_, _, err = r.resolveTag(ctx, path.Base(string(tagFile.Path)))
		}
		if err != nil && !errors.Is(err, errManifestUnknown) {
			return err
		}
	}
	return nil
}

// listTags returns up to limit tags that sort after last, and whether more may follow. It adds the tags to memory.
func (r repository) listTags(
	ctx context.Context, last string, limit int, memory *admission.Reservation,
) (tags []string, hasMore bool, err error) {
	tags = []string{}
	request := core.ListRequest{Prefix: r.joinPath("tags", ""), After: r.joinPath("tags", last)}
	for request.After != "" && len(tags) < limit {
		request.Limit = min(limit-len(tags), core.MaxListLimit)
		listing, err := r.volume.List(ctx, request)
		if err == nil {
			err = memory.Grow(ctx, int64(len(listing.Files))*inventoryItemSize)
		}
		if err != nil {
			return nil, false, err
		}
		page := make([]string, len(listing.Files))
		err = runParallel(listing.Files, func(index int, tagFile core.File) error {
			tag := path.Base(string(tagFile.Path))
			_, err := r.statManifest(ctx, getDigest(tagFile))
			if errors.Is(err, errManifestUnknown) {
				if _, _, err = r.resolveTag(ctx, tag); errors.Is(err, errManifestUnknown) {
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
