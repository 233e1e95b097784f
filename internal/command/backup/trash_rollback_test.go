package backup

import (
	"context"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/registry"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// refusingVolume refuses each link of refusedPath, after it has called beforeRefusal.
type refusingVolume struct {
	access.Volume
	refusedPath   core.Path
	beforeRefusal func()
}

func (v refusingVolume) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	if request.Path != v.refusedPath {
		return v.Volume.Link(ctx, request)
	}
	v.beforeRefusal()
	return volume.SaveResult{}, core.ErrQuotaExceeded
}

func TestRollbackOfAnIndexKeepsAChildWhoseOwnRestoreWasAnswered(t *testing.T) {
	for _, condition := range []string{"if_absent", "unless_restored"} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startSimulatedCluster(t)
			cluster.setPolicies("protections?prefix=team/&trash_age=1d")
			child := cluster.pushImage("child")
			index := cluster.pushManifest(imagespec.MediaTypeImageIndex,
				map[string]any{"manifests": []imagespec.Descriptor{child}})
			cluster.deleteResources("/v2/team/app/manifests/"+index.Digest.String(),
				"/v2/team/app/manifests/"+child.Digest.String())
			route := "/v1/trash/restore?" + condition + "=true&path=" +
				url.QueryEscape(formatManifestName(child.Digest.String()))
			childErr := client.ErrNotFound
			files := refusingVolume{Volume: cluster.Nodes[0].Volume, beforeRefusal: func() {
				childErr = cluster.remote.CallJSON(t.Context(), http.MethodPost, route, nil, nil)
			}}
			files.refusedPath, _ = core.ParseImageReference(formatManifestName(index.Digest.String()))
			trashed, err := files.StatTrashed(t.Context(), files.refusedPath, core.RefID{})
			require.NoError(t, err)

			err = registry.RestoreImage(t.Context(), files, nil, trashed, volume.Target{})
			require.ErrorIs(t, err, core.ErrQuotaExceeded)
			assert.NoError(t, childErr)
			assert.Contains(t, cluster.readState().tagsByDigest, child.Digest.String())
		})
	}
}
