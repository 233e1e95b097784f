package registry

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

var containerdHeader = []string{"User-Agent", "containerd/v2.1.0"}

// slowlyVerifiedVolume needs 40 s to hash the damaged content.
type slowlyVerifiedVolume struct{ damagedVolume }

func (v slowlyVerifiedVolume) VerifyContent(ctx context.Context, fingerprint core.Fingerprint) error {
	if fingerprint == v.fingerprint && !core.Sleep(ctx, 40*time.Second) {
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
		require.Equal(t, 200, c.sendRequest("HEAD", "/v2/app/manifests/latest", nil, containerdHeader...).Code)
		require.Equal(t, 404, c.sendRequest("HEAD", formatBlobURL("app", image.layer), nil, containerdHeader...).Code)
		require.Less(t, time.Since(start), 20*time.Second)
	})
}

// findSlowLayer returns the status of a HEAD of an intact layer that takes 40 s to hash.
func findSlowLayer(t *testing.T, headers ...string) (status int) {
	runWithImage(t, func(_ *testing.T, image testImage) {
		image.pushTag("latest")
		intact := damagedVolume{image.getVolume(), sha256.Sum256(image.layer), nil, nil}
		c := image.withVolume(slowlyVerifiedVolume{intact})
		status = c.sendRequest("HEAD", formatBlobURL("app", image.layer), nil, headers...).Code
	})
	return status
}

func TestWriterHeadWaitsForASlowlyVerifiedLayer(t *testing.T) {
	require.Equal(t, 200, findSlowLayer(t))
}

func TestContainerdUploadsNoSlowlyVerifiedLayer(t *testing.T) {
	var violation error
	if findSlowLayer(t, containerdHeader...) != 200 {
		violation = errors.New("the HEAD of an intact layer missed, so every pusher uploads it")
	}
	knownbug.Expect(t, violation)
}
