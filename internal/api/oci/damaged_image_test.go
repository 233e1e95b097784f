package oci

import (
	"context"
	"crypto/sha256"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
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

// slowlyVerifiedVolume needs more than imageVerificationTimeout to hash the damaged content.
type slowlyVerifiedVolume struct{ damagedVolume }

func (v slowlyVerifiedVolume) VerifyContent(ctx context.Context, fingerprint core.Fingerprint) error {
	if fingerprint == v.fingerprint && !core.Sleep(ctx, imageVerificationTimeout+time.Second) {
		return ctx.Err()
	}
	return v.damagedVolume.VerifyContent(ctx, fingerprint)
}

func TestWriterHeadConfirmsNoLargeCorruptImage(t *testing.T) {
	var violation error
	runWithImage(t, func(_ *testing.T, image testImage) {
		image.pushTag("latest")
		damaged := damagedVolume{image.getVolume(), sha256.Sum256(image.layer), nil, core.ErrContentMissing}
		c := image.withVolume(slowlyVerifiedVolume{damaged})
		if c.sendRequest("HEAD", "/v2/app/manifests/latest", nil).Code == 200 {
			violation = errors.New("the HEAD got 200 for an image with a corrupt layer")
		}
	})
	knownbug.Expect(t, violation)
}
