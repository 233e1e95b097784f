package registry

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
)

func TestRepeatedPushRestoresPathsThatAForcedRecoveryHasLost(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		require.Equal(t, 201, image.pushManifest())
		expected := image.listPermanentPaths()
		for _, path := range expected {
			if strings.Contains(string(path), ":blobs/") || strings.Contains(string(path), ":referrers/") {
				require.NoError(t, image.getVolume().Delete(t.Context(), volume.DeleteRequest{Path: path}))
			}
		}
		require.Less(t, len(image.listPermanentPaths()), len(expected))
		headStatus := image.sendRequest("HEAD", formatManifestURL(image.name, image.manifest), nil).Code
		require.Equal(t, 201, image.pushManifest())
		require.Equal(t, expected, image.listPermanentPaths())
		require.Equal(t, 404, headStatus, "a client must not skip that push")
		require.True(t, image.verifyAndDelete())
	})
}
