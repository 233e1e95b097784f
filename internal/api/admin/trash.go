package admin

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/api/registry"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// minTrashPageSize is the least number of entries in a page that is not the last.
const minTrashPageSize = 100

// fallbackTrashAge is how long the trash keeps what a restore overwrites, if no policy gives an age.
const fallbackTrashAge = 30 * 24 * time.Hour

func parseTrashCursor(text string) (cursor namespace.TrashCursor, _ error) {
	if text == "" {
		return cursor, nil
	}
	decoded, err := base64.RawURLEncoding.DecodeString(text)
	cursor.Path = core.Path(decoded[copy(cursor.Ref[:], decoded):])
	if err != nil || (core.HiddenPrefix+cursor.Path).Validate() != nil {
		return cursor, fmt.Errorf("%w: after %.40q is not the value of next in an earlier page", core.ErrInvalid, text)
	}
	return cursor, nil
}

func formatTrashCursor(cursor namespace.TrashCursor) string {
	return base64.RawURLEncoding.EncodeToString(append(cursor.Ref[:], cursor.Path...))
}

func (h *Handler) listTrash(r *http.Request) (any, error) {
	prefix, prefixErr := authorizeListing(r)
	cursor, cursorErr := parseTrashCursor(r.URL.Query().Get("after"))
	if err := cmp.Or(prefixErr, cursorErr); err != nil {
		return nil, err
	}
	list := schema.TrashList{Entries: []schema.TrashEntry{}}
	for len(list.Entries) < minTrashPageSize {
		page, next, err := h.config.Volume.ListTrash(r.Context(), prefix, cursor)
		if cursor = next; err != nil || len(page) == 0 {
			return list, err
		}
		for _, trashed := range page {
			if entry := describeTrashed(&trashed); entry.Path != "" { // the layers of an image have no name
				list.Entries = append(list.Entries, entry)
			}
		}
	}
	list.Next = formatTrashCursor(cursor)
	return list, nil
}

func describeTrashed(trashed *namespace.TrashedFile) schema.TrashEntry {
	file := &trashed.File
	entry := schema.TrashEntry{
		Path: file.Path.GetDisplayName(), Version: hex.EncodeToString(file.Ref[:]), Size: file.GetTotalSize(),
		Modified: file.Modified.Time(), Deleted: trashed.Deleted.Time(), Expires: trashed.Expires.Time(),
		Sequence: trashed.Sequence,
	}
	if file.Path.IsHidden() {
		entry.Digest = file.Attributes.Metadata["digest"]
	} else {
		entry.SHA256 = file.Fingerprint.String()
	}
	return entry
}

// restoreTrashed saves a trashed link again, and then takes it out of the trash.
func (h *Handler) restoreTrashed(r *http.Request) (any, error) {
	needsAbsence, absentErr := parseFlag(r, "if_absent")
	keepsRestored, restoredErr := parseFlag(r, "unless_restored")
	err := cmp.Or(absentErr, restoredErr, checkParameters(r, "path", "version", "if_absent", "unless_restored"))
	if err != nil {
		return nil, err
	}
	file, err := h.findTrashed(r)
	if err != nil {
		return nil, err
	}
	ctx := volume.MarkTrashRestore(r.Context())
	rankTime := cmp.Or(file.RankTime, file.Modified) // The nodes of core.Version4 rank a file by it and by Created.
	target := volume.Target{
		Path: file.Path, Attributes: file.Attributes, Precondition: core.Precondition{MustNotExist: needsAbsence},
		Created: cmp.Or(file.Created, rankTime), FallbackTrashAge: fallbackTrashAge, AcceptsTree: true,
	}
	switch current, err := h.resolveStored(ctx, file.Path); {
	case errors.Is(err, core.ErrNotFound):
		target.Modified = rankTime
	case err != nil:
		return nil, err
	case registry.MayRollBack(current):
		// A finished restore leaves no trashed version. This one rewrites the manifest, so that no rollback deletes it.
	case needsAbsence:
		return nil, fmt.Errorf("%w: the path exists", core.ErrPrecondition)
	case keepsRestored && current.IsFromTrash:
		return nil, fmt.Errorf("%w: the path was already restored from the trash", core.ErrPrecondition)
	}
	if file.Path.IsHidden() {
		err = registry.RestoreImage(ctx, h.config.Volume, h.config.Mirror.ListPolicies(), file, target)
	} else {
		_, err = h.config.Volume.Link(ctx, volume.NewRelink(target, file))
	}
	if err != nil {
		return nil, err
	}
	_ = h.config.Volume.PurgeTrashed(ctx, file.Path, file.Ref) // the entry expires in any case
	return nil, nil
}

// resolveStored returns core.ErrNotFound also for a manifest that an unfinished push or restore has only reserved.
func (h *Handler) resolveStored(ctx context.Context, path core.Path) (core.File, error) {
	current, err := h.namespace.Resolve(ctx, path)
	if err != nil {
		return core.File{}, err
	} else if registry.IsReservation(current.File) {
		return core.File{}, core.ErrNotFound
	}
	return current.File, nil
}

// findTrashed takes the parameter path as that of a file, or else as the reference of an image.
func (h *Handler) findTrashed(r *http.Request) (core.File, error) {
	path, err := core.ParsePath(r.URL.Query().Get("path"))
	if err != nil {
		return core.File{}, err
	}
	var ref core.RefID
	if version := r.URL.Query().Get("version"); version != "" {
		decoded, err := hex.DecodeString(version)
		if err != nil || len(decoded) != len(ref) {
			return core.File{}, fmt.Errorf("%w: version %.40q is not 32 hexadecimal digits", core.ErrInvalid, version)
		}
		ref = core.RefID(decoded)
	}
	file, fileErr := h.statTrashed(r, path, ref)
	imagePath, isImage := core.ParseImageReference(string(path))
	if !isImage || !errors.Is(fileErr, core.ErrNotFound) && !errors.Is(fileErr, core.ErrForbidden) {
		return file, fileErr
	}
	return h.statTrashed(r, imagePath, ref)
}

func (h *Handler) statTrashed(r *http.Request, path core.Path, ref core.RefID) (core.File, error) {
	policyPath, _ := path.GetPolicyPath()
	if err := getToken(r).Authorize(auth.Read|auth.Write, policyPath); err != nil {
		return core.File{}, err
	}
	return h.config.Volume.StatTrashed(r.Context(), path, ref)
}

// purgeTrash empties the trash under the parameter prefix or, with exact, that of one file, tag or image.
func (h *Handler) purgeTrash(r *http.Request) (any, error) {
	prefix, prefixErr := parsePolicyPrefix(r)
	isExact, flagErr := parseFlag(r, "exact")
	if err := cmp.Or(prefixErr, flagErr, checkParameters(r, "prefix", "exact")); err != nil {
		return nil, err
	}
	var count int
	var err error
	if isExact {
		count, err = h.purgeNamed(r.Context(), prefix)
	} else {
		count, err = h.purgeSelected(r.Context(), prefix, "", func(*core.File) bool { return true })
	}
	return schema.PurgeResult{PurgedCount: count}, err
}

// purgeNamed takes name as findTrashed does: as the path of a file, or else as the reference of an image.
func (h *Handler) purgeNamed(ctx context.Context, name core.Path) (int, error) {
	purgePath := func(path core.Path) (int, error) {
		return h.purgeSelected(ctx, path, path, func(file *core.File) bool { return file.Path == path })
	}
	count, err := purgePath(name)
	imagePath, isImage := core.ParseImageReference(string(name))
	if count > 0 || err != nil || !isImage {
		return count, err
	}
	repository, rest, _ := imagePath.SplitRepository()
	digest, isManifest := strings.CutPrefix(rest, "manifests/")
	if !isManifest {
		return purgePath(imagePath)
	}
	_, err = h.resolveStored(ctx, imagePath)
	if access.IgnoreNotFound(err) != nil {
		return 0, err
	}
	// A manifest takes its layers with it and, unless it is stored again, the tags that nothing could restore.
	isStored := err == nil
	return h.purgeSelected(ctx, core.RegistryPrefix+core.Path(repository)+":", "", func(file *core.File) bool {
		isTag := file.Path != imagePath && file.Path.GetImageReference() != ""
		return file.Attributes.Metadata["digest"] == digest && (!isTag || !isStored)
	})
}

// purgeSelected purges the links under prefix that isSelected accepts, and counts those that a listing shows. Unless
// last is empty, it need not read beyond that path.
func (h *Handler) purgeSelected(
	ctx context.Context, prefix, last core.Path, isSelected func(*core.File) bool,
) (count int, _ error) {
	var cursor namespace.TrashCursor
	for {
		page, next, err := h.config.Volume.ListTrash(ctx, prefix, cursor)
		if cursor = next; err != nil || len(page) == 0 || last != "" && page[0].File.Path > last {
			return count, err
		}
		page = slices.DeleteFunc(page, func(trashed namespace.TrashedFile) bool { return !isSelected(&trashed.File) })
		errs := access.DeleteConcurrently(page, func(trashed namespace.TrashedFile) error {
			return h.config.Volume.PurgeTrashed(ctx, trashed.File.Path, trashed.File.Ref)
		})
		if err := cmp.Or(errs...); err != nil {
			return count, err
		}
		for _, trashed := range page {
			if trashed.File.Path.GetDisplayName() != "" {
				count++
			}
		}
	}
}
