package registry

import (
	"context"
	"fmt"
	"io"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// fileView reads a file that was already looked up, and never a placeholder that has replaced it.
type fileView struct {
	access.Volume
	file core.File
}

func (v fileView) Stat(context.Context, core.Path) (core.File, error) { return v.file, nil }

func (v fileView) Get(
	ctx context.Context, path core.Path, selectRange volume.RangeSelector,
) (core.File, io.ReadCloser, error) {
	return v.Volume.Get(ctx, path, func(current core.File) (volume.Range, error) {
		switch {
		case current.Fingerprint != v.file.Fingerprint:
			return volume.Range{}, fmt.Errorf("%w: content %s was deleted", core.ErrNotFound, v.file.Fingerprint)
		case selectRange == nil:
			return volume.Range{Length: current.Size}, nil
		}
		return selectRange(current)
	})
}
