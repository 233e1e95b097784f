package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

func TestRetentionKeepsBlobThatPushFoundBeforeTheRule(t *testing.T) {
	runWithImage(t, func(_ *testing.T, image testImage) {
		time.Sleep(time.Millisecond)
		image.pushUntagged()
		time.Sleep(expiredAge)
		image.requireStatus(200, "HEAD", formatBlobURL("app", image.layer), nil)
		image.applyRuleNow(core.Policy{IsUntaggedOnly: true}, nil)
		image.requireStatus(404, "GET", formatBlobURL("app", image.config), nil)
		image.requireContent(formatBlobURL("app", image.layer), image.layer)
	})
}

func TestHeadDuringAPushLeavesNoUploadMark(t *testing.T) {
	for writeIndex, isInterrupted := 0, true; isInterrupted; writeIndex++ {
		runWithImage(t, func(t *testing.T, image testImage) {
			image = image.withLargeLayer(1)
			time.Sleep(expiredAge)
			paused, interrupted := image.withInterruption(writeIndex, func() error {
				image.sendRequest("HEAD", formatBlobURL("app", image.layer), nil)
				return nil
			})
			paused.pushUntagged()
			isInterrupted = interrupted.writeCount > writeIndex
			r := repository{image.getVolume(), "app"}
			lease, err := r.volume.Stat(t.Context(), r.getLeasePath(describeContent(image.layer).Digest))
			require.NoError(t, err)
			require.False(t, namespace.HasUploadMark(&lease), "HEAD at write %d", writeIndex)
		})
	}
}
