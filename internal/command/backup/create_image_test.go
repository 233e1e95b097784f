package backup

import (
	"net/http"
	"strings"
	"testing"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
)

func (c testCluster) pushForeignImage(layerText string) imagespec.Descriptor {
	layer := c.pushBlob(digest.SHA256, layerText)
	layer.URLs = []string{"https://example.invalid"}
	return c.pushManifest(imagespec.MediaTypeImageManifest, map[string]any{"layers": []any{layer}})
}

func TestLostForeignLayerIsReportedOrTakenFromTheTarget(t *testing.T) {
	cluster := startCluster(t)
	cluster.pushForeignImage("layer")
	options, _ := newOptions(directoryStore{t.TempDir()})
	expected := cluster.createBackup(options).Counts
	cluster.deleteBlobs("layer")
	require.Equal(t, expected, cluster.createBackup(options).Counts)
	options.Store = directoryStore{t.TempDir()}
	_, err := Create(t.Context(), cluster.remote, options)
	require.ErrorContains(t, err, "lacks 1 files or images")
}

func TestImageThatIsDeletedBeforeItsForeignLayerIsReadIsAbsent(t *testing.T) {
	cluster := startCluster(t)
	image, isDeleted := cluster.pushForeignImage("layer"), false
	proxied := cluster.useProxy(cluster.RootToken, func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "/blobs/") && !isDeleted {
			isDeleted = true
			cluster.deleteResources("/v2/team/app/manifests/"+image.Digest.String(), r.URL.Path)
		}
		return false
	})
	options, _ := newOptions(directoryStore{t.TempDir()})
	require.Zero(t, proxied.createBackup(options).ImageCount)
}

func TestIndexThatIsDeletedAndPushedAgainHasNoAbsentChild(t *testing.T) {
	cluster := startCluster(t)
	var child, index imagespec.Descriptor
	pushIndex := func() {
		child = cluster.pushImage("config")
		index = cluster.pushManifest(imagespec.MediaTypeImageIndex, map[string]any{"manifests": []any{child}})
	}
	pushIndex()
	// Both are absent during each read of the child, and stored at all other times.
	proxied := cluster.useProxy(cluster.RootToken, func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, child.Digest.String()) {
			return false
		}
		cluster.deleteResources("/v2/team/app/manifests/"+index.Digest.String(), r.URL.Path)
		_, err := cluster.remote.GetManifest(t.Context(), testRepository, child.Digest.String())
		require.ErrorIs(t, err, client.ErrNotFound)
		cluster.handler.ServeHTTP(w, r)
		pushIndex()
		return true
	})
	options, _ := newOptions(directoryStore{t.TempDir()})
	require.Zero(t, proxied.createBackup(options).ImageCount)
}
