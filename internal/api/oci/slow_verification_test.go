package oci

import (
	"context"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// slowlyVerifiedVolume needs a minute to hash the damaged content.
type slowlyVerifiedVolume struct{ damagedVolume }

func (v slowlyVerifiedVolume) VerifyContent(ctx context.Context, fingerprint core.Fingerprint) error {
	if fingerprint == v.fingerprint && !core.Sleep(ctx, time.Minute) {
		return ctx.Err()
	}
	return v.damagedVolume.VerifyContent(ctx, fingerprint)
}

func TestWriterHeadConfirmsNoLargeCorruptImage(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.pushTag("latest")
		damaged := damagedVolume{image.getVolume(), sha256.Sum256(image.layer), nil, core.ErrContentMissing}
		c := image.withVolume(slowlyVerifiedVolume{damaged})
		require.Equal(t, 404, c.sendRequest("HEAD", "/v2/app/manifests/latest", nil).Code)

		// containerd finds the damage with its HEAD of the layer, and must get both answers within its 30 s.
		start := time.Now()
		require.Equal(t, 200, c.sendRequest("HEAD", "/v2/app/manifests/latest", nil, "User-Agent", "containerd/v2.1.0").Code)
		require.Equal(t, 404, c.sendRequest("HEAD", formatBlobURL("app", image.layer), nil).Code)
		require.Less(t, time.Since(start), 20*time.Second)
	})
}
