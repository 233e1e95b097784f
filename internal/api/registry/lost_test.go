package registry

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// deleteReplicas removes content from every disk without telling the index.
func (c testClient) deleteReplicas(content []byte) {
	for _, node := range c.cluster.Nodes {
		infos, err := node.Blobs.Scan(blob.Key{}, 100)
		require.NoError(c.t, err)
		for _, info := range infos {
			if info.Key.Fingerprint == sha256.Sum256(content) {
				require.NoError(c.t, node.Blobs.Delete([]blob.Key{info.Key}))
			}
		}
	}
}

func TestRepeatedPushRestoresLostLayer(t *testing.T) {
	image := prepareImage(startCluster(t), "app")
	require.Equal(t, 201, image.pushManifest())
	image.deleteReplicas(image.layer)
	url := formatBlobURL("app", image.layer)
	image.requireError(400, "MANIFEST_BLOB_UNKNOWN", "PUT", "/v2/app/manifests/latest", image.manifest)
	image.withToken(auth.Read).requireStatus(200, "HEAD", url, nil)
	image.requireStatus(404, "HEAD", url, nil)
	image.pushBlob("app", image.layer)
	require.Equal(t, 201, image.pushManifest())
	require.True(t, image.verifyAndDelete())
}

func TestRepeatedPushRestoresLostManifest(t *testing.T) {
	image := prepareImage(startCluster(t), "app")
	require.Equal(t, 201, image.pushManifest())
	image.deleteReplicas(image.manifest)
	image.requireStatus(404, "HEAD", "/v2/app/manifests/latest", nil)
	require.Equal(t, 201, image.pushManifest())
	require.True(t, image.verifyAndDelete())
}

func TestCrashDuringDeleteOfLostManifest(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		require.Equal(t, 201, image.pushManifest())
		lost := image
		lost.manifest = append(slices.Clone(image.manifest), ' ')
		require.Equal(t, 201, lost.pushManifest())
		lost.deleteReplicas(lost.manifest)
		crashing, interrupted := lost.withInterruption(writeIndex, crashNode)
		crashing.deleteManifest()
		status := lost.deleteManifest()
		require.Contains(t, []int{202, 404}, status)
		require.True(t, image.verifyAndDelete(), "the manifest that shares the layers is intact")
		return interrupted, status == 404
	})
}
