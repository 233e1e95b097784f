package oci

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
)

func TestRaiseOfATagsRankKeepsAConcurrentPush(t *testing.T) {
	for _, movesTag := range []bool{false, true} {
		runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
			url, start, pushed := "/v2/"+image.name+"/manifests/latest", time.Now().Add(-time.Minute), image
			restoreTag := func(client testImage, age time.Duration) int {
				return client.sendRequest("PUT", url, image.manifest,
					"If-None-Match", "*", wire.ModifiedHeader, start.Add(-age).Format(time.RFC3339)).Code
			}
			require.Equal(t, 201, restoreTag(image, 2*time.Hour))
			if movesTag {
				pushed = image.withLabel("other", nil)
			}
			paused, interrupted := image.withInterruption(writeIndex, func() error { pushed.pushManifest(); return nil })
			require.Contains(t, []int{201, 412}, restoreTag(paused, time.Hour))
			tag, err := image.getVolume().Stat(t.Context(), repository{name: image.name}.joinPath("tags", "latest"))
			require.NoError(t, err)
			if interrupted.writeCount > writeIndex {
				image.requireContent(url, pushed.manifest)
				require.Greater(t, tag.Modified, core.NewTimestamp(start))
			} else {
				expected := core.NewTimestamp(start.Add(-time.Hour).Truncate(time.Second))
				require.Equal(t, expected, parseTagRank(tag.Modified, tag.Attributes.Metadata).laterPush)
			}
			return interrupted, writeIndex == 0
		})
	}
}
