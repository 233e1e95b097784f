package oci

import (
	"context"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/api"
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
	api.Volume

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

// deleteCreated deletes the manifests that r has stored, except those that another request has written since.
func (r *restoration) deleteCreated(ctx context.Context) {
	for _, file := range slices.Backward(r.recorder.created) {
		if !isPlaceholder(file) {
			_ = r.deleteWithoutTrash(volume.MarkAuxiliary(ctx), file) // After a failure, it stays restored.
		}
	}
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
