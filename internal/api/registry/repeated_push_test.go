package registry

import (
	"context"
	"crypto/sha256"
	"testing"
	"testing/synctest"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// runWithImage calls test in virtual time, with an image of the repository "app" whose manifest is not pushed yet.
func runWithImage(t *testing.T, test func(t *testing.T, image testImage)) {
	synctest.Test(t, func(t *testing.T) { test(t, prepareImage(startCluster(t), "app")) })
}

// pushWithoutForeignLayer pushes an image whose layer has URLs, and only then uploads that layer.
func (i testImage) pushWithoutForeignLayer() testImage {
	i.layer = []byte("foreign " + i.name)
	foreign := describeContent(i.layer)
	foreign.URLs = []string{"https://layers.invalid/layer"}
	template := imagespec.Manifest{Subject: new(describeContent(nil)), Layers: []imagespec.Descriptor{foreign}}
	i.manifest = encodeManifest(i.t, template, i.config)
	require.Equal(i.t, 201, i.pushManifest())
	i.pushBlob(i.name, i.layer)
	return i
}

func TestRepeatedPushPinsForeignLayer(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		image = image.pushWithoutForeignLayer()
		crashing, interrupted := image.withInterruption(writeIndex, crashNode)
		isAcknowledged := crashing.pushManifest() == 201
		isPinned := image.deleteLayer() == 405
		require.True(t, isPinned || !isAcknowledged)
		image.expireFiles(image.name)
		image.pushBlob(image.name, image.layer)
		require.Equal(t, 201, image.pushManifest())
		require.True(t, image.verifyAndDelete())
		return interrupted, isPinned
	})
}

func TestManifestDeleteDuringRepeatedPushLeavesNoPath(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		image = image.pushWithoutForeignLayer()
		paused, interrupted := image.withInterruption(writeIndex, func() error { image.deleteManifest(); return nil })
		status := paused.pushManifest()
		require.Contains(t, []int{201, 503}, status)
		image.deleteManifest()
		require.Empty(t, image.listPermanentPaths())
		return interrupted, status == 201
	})
}

func TestWriterHeadMissesAnIndexWithLostContent(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		const url = "/v2/app/manifests/latest"
		index := image.pushAsChild()
		require.Equal(t, 201, index.pushManifest())
		for _, lost := range [][]byte{image.layer, image.manifest} {
			image.deleteReplicas(lost)
			image.withToken(auth.Read).requireStatus(200, "HEAD", url, nil)
			image.requireStatus(404, "HEAD", url, nil)
			image.requireStatus(404, "HEAD", formatManifestURL("app", image.manifest), nil)
			image.pushBlob("app", image.layer)
			image.pushUntagged()
			image.requireStatus(200, "HEAD", url, nil)
		}
	})
}

// damagedVolume fails the checks of one content with verifyErr, and with probeErr if they read no bytes.
type damagedVolume struct {
	access.Volume
	fingerprint         core.Fingerprint
	probeErr, verifyErr error
}

func (v damagedVolume) CheckContent(ctx context.Context, fingerprint core.Fingerprint) error {
	if fingerprint == v.fingerprint {
		return v.probeErr
	}
	return v.Volume.CheckContent(ctx, fingerprint)
}

func (v damagedVolume) VerifyContent(ctx context.Context, fingerprint core.Fingerprint) error {
	if fingerprint == v.fingerprint {
		return v.verifyErr
	}
	return v.Volume.VerifyContent(ctx, fingerprint)
}

func TestWriterHeadConfirmsNoUnreadableLayer(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		require.Equal(t, 201, image.pushManifest())
		fingerprint := sha256.Sum256(image.layer)
		for manifestStatus, damaged := range map[int]damagedVolume{
			404: {image.getVolume(), fingerprint, nil, core.ErrContentMissing},
			503: {image.getVolume(), fingerprint, core.ErrUnavailable, core.ErrUnavailable},
		} {
			c := image.withVolume(damaged)
			assert.Equal(t, 404, c.sendRequest("HEAD", formatBlobURL("app", image.layer), nil).Code)
			assert.Equal(t, manifestStatus, c.sendRequest("HEAD", "/v2/app/manifests/latest", nil).Code)
		}
	})
}
