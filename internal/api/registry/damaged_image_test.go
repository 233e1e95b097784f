package registry

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

// deleteAsOras sends the requests of "oras manifest delete --force", which reports success after a 404.
func (i testImage) deleteAsOras(url string) {
	if i.sendRequest("HEAD", url, nil, "User-Agent", "oras/1.2.3").Code != 404 {
		require.Equal(i.t, 202, i.deleteManifest())
	}
}

func TestOrasDeletesADamagedImageByTag(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.pushTag("latest")
		image.deleteReplicas(image.layer)
		image.deleteAsOras("/v2/app/manifests/latest")
		require.False(t, image.isStored())
	})
}

func TestHeadThatMissesAStoredImageHasAWarning(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		getWarning := func() string {
			response := image.requireStatus(404, "HEAD", formatManifestURL("app", image.manifest), nil)
			return response.Header().Get("Warning")
		}
		require.Empty(t, getWarning())
		image.pushUntagged()
		image.deleteReplicas(image.layer)
		require.Regexp(t, `^299 - "the image is stored but damaged[^"]*"$`, getWarning())
	})
}

func TestOrasDeletesADamagedImageByDigest(t *testing.T) {
	var violation error
	runWithImage(t, func(_ *testing.T, image testImage) {
		image.pushUntagged()
		image.deleteReplicas(image.layer)
		if image.deleteAsOras(formatManifestURL("app", image.manifest)); image.isStored() {
			violation = errors.New("the HEAD got 404, so the client skipped the delete")
		}
	})
	knownbug.Expect(t, violation)
}
