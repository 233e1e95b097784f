package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// restoration is the restore of a manifest and its children. Their trashed versions stay until all are stored, so a
// rollback loses nothing.
type restoration struct {
	repository
	recorder *manifestRecorder
	purges   []func() error
}

func (r repository) newRestoration() *restoration {
	recorder := &manifestRecorder{Volume: r.volume}
	return &restoration{repository: repository{recorder, r.name}, recorder: recorder}
}

// manifestRecorder follows the manifests that are created through it.
type manifestRecorder struct {
	access.Volume

	mu sync.Mutex
	// created has the last version of each that only writes through the recorder have led to, in the order of creation.
	created []core.File
}

func (v *manifestRecorder) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	result, err := v.Volume.Link(ctx, request)
	if directory, _ := splitPath(request.Path); err != nil || directory != "manifests" {
		return result, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	isReplaced := func(file core.File) bool { return file.Ref == request.Precondition.Ref }
	if index := slices.IndexFunc(v.created, isReplaced); index >= 0 {
		v.created[index] = result.File
	} else if request.Precondition.MustNotExist {
		v.created = append(v.created, result.File)
	}
	return result, nil
}

// deleteCreated deletes the manifests that r has stored, except those that another request has written or listed
// since. The recorder keeps those whose delete has failed for another reason, as it does in an immutable repository.
func (r *restoration) deleteCreated(ctx context.Context) {
	var remaining []core.File
	for _, file := range slices.Backward(r.recorder.created) {
		if isPlaceholder(file) {
			continue
		}
		err := r.deleteWithoutTrash(volume.MarkAuxiliary(ctx), file)
		if ignoreConflict(err) != nil && !errors.Is(err, errManifestInUse) {
			remaining = append(remaining, file)
		}
	}
	r.recorder.created = remaining
}

// qualifyError turns err into core.ErrOutcomeUnknown if a manifest stays restored. Any other error means that the
// request has changed nothing.
func (r *restoration) qualifyError(err error) error {
	index := slices.IndexFunc(r.recorder.created, func(file core.File) bool { return !isPlaceholder(file) })
	if err == nil || index < 0 {
		return err
	}
	return fmt.Errorf("%w: the restore is incomplete, and has stored %s: %s",
		core.ErrOutcomeUnknown, r.recorder.created[index].Path.GetImageReference(), err.Error())
}

// deleteWithoutTrash is deleteManifestVersion that purges that version.
func (r repository) deleteWithoutTrash(ctx context.Context, file core.File) error {
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	g, err := r.loadGeneration(ctx, file, &memory)
	if err == nil {
		err = r.deleteManifestVersion(ctx, file)
	}
	if err == nil {
		err = r.volume.PurgeTrashed(ctx, file.Path, file.Ref)
	}
	if err != nil {
		return err
	}
	return g.purgePins(ctx)
}
