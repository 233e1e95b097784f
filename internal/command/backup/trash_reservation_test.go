package backup

import (
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// reserveManifest leaves what a push or a restore of the manifest name does if it is canceled after its first write.
func (c testCluster) reserveManifest(name string) {
	path, _ := core.ParseImageReference(name)
	_, err := access.SaveMarker(c.t.Context(), c.Nodes[0].Volume, volume.Target{Path: path, Attributes: core.Attributes{
		Metadata: map[string]string{"placeholder": "true"}, Expires: core.NewTimestamp(time.Now().Add(time.Hour)),
	}})
	require.NoError(c.t, err)
}

func TestTrashTakesNoReservationForAStoredManifest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t)
		cluster.setPolicies("protections?prefix=team/&trash_age=1d")
		restored := cluster.pushImage("restored").Digest.String()
		purged := cluster.pushImage("purged", "v1").Digest.String()
		for _, digest := range []string{restored, purged} {
			cluster.deleteResources("/v2/team/app/manifests/" + digest)
			cluster.reserveManifest(formatManifestName(digest))
		}
		route := "/v1/trash/restore?if_absent=true&path=" + url.QueryEscape(formatManifestName(restored))
		require.NoError(t, cluster.remote.CallJSON(t.Context(), http.MethodPost, route, nil, nil))
		require.Contains(t, cluster.readState().tagsByDigest, restored)

		cluster.deleteResources("/v1/trash?exact=true&prefix=" + url.QueryEscape(formatManifestName(purged)))
		var trash struct{ Entries []any }
		require.NoError(t, cluster.remote.CallJSON(t.Context(), http.MethodGet, "/v1/trash?prefix=team/", nil, &trash))
		require.Empty(t, trash.Entries, "nothing could restore the tag")
	})
}
