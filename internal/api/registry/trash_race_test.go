package registry

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// observedVolume calls beforeAccess before each read or link of path.
type observedVolume struct {
	access.Volume
	path         core.Path
	beforeAccess func()
}

func (v observedVolume) observeAccess(path core.Path) {
	if path == v.path {
		v.beforeAccess()
	}
}

func (v observedVolume) Stat(ctx context.Context, path core.Path) (core.File, error) {
	v.observeAccess(path)
	return v.Volume.Stat(ctx, path)
}

func (v observedVolume) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	v.observeAccess(request.Path)
	return v.Volume.Link(ctx, request)
}

func (v observedVolume) Get(
	ctx context.Context, path core.Path, selectRange volume.RangeSelector,
) (core.File, io.ReadCloser, error) {
	v.observeAccess(path)
	return v.Volume.Get(ctx, path, selectRange)
}

func TestRestoreOfATagFindsAManifestThatIsDeletedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for accessIndex, accessCount := 0, 1; accessIndex < accessCount; accessIndex++ {
			image := prepareImage(c, fmt.Sprint("access", accessIndex))
			image.setProtection(core.Policy{TrashAge: time.Hour})
			image.pushManifest()
			url := "/v2/" + image.name + "/manifests/latest"
			image.requireStatus(202, "DELETE", url, nil)
			observed := image
			accessCount = 0
			observed.testClient = image.withVolume(observedVolume{
				Volume: image.getVolume(), path: repository{name: image.name}.getManifestPath(digest.FromBytes(image.manifest)),
				beforeAccess: func() {
					if accessCount++; accessCount == accessIndex+1 {
						image.deleteManifest()
					}
				},
			})
			if err := observed.restoreTag("latest", core.Precondition{}); err != nil {
				require.ErrorIs(t, err, core.ErrOutcomeUnknown, accessIndex)
			}
		}
	})
}
