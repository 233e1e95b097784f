package registry

import (
	"sync"
	"testing"
	"time"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestConcurrentSignersOfAnImmutableImageStoreOneManifest(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.setProtection(core.Policy{IsImmutable: true})
		url := "/v2/app/manifests/" + image.formatReferrerTag(".sig")
		image.requireStatus(201, "PUT", url, encodeManifest(t, imagespec.Manifest{}, image.config, image.layer))
		first, other := image, image
		first.manifest = encodeManifest(t, imagespec.Manifest{}, image.config, image.layer, image.layer)
		other.manifest = encodeManifest(t, imagespec.Manifest{}, image.config, image.layer, image.config)

		var pushes sync.WaitGroup
		var statuses [3]int
		paused := image.withVolume(&commitPausingVolume{Volume: image.getVolume(), pause: sync.OnceFunc(func() {
			pushes.Go(func() { statuses[1] = image.sendRequest("PUT", url, first.manifest).Code })
			pushes.Go(func() { statuses[2] = image.sendRequest("PUT", url, other.manifest).Code })
			time.Sleep(time.Second)
		})})
		statuses[0] = paused.sendRequest("PUT", url, first.manifest).Code
		pushes.Wait()
		require.Equal(t, [3]int{201, 201, 409}, statuses)
		require.False(t, other.isStored())
	})
}
