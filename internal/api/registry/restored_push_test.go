package registry

import (
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
)

func TestRestoredImagesDisplaceNoNewerOnes(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		stored, newest := image.withLabel("stored", nil), image.withLabel("newest", nil)
		stored.pushUntagged()
		time.Sleep(time.Millisecond)
		newest.pushUntagged()
		image.pushTag("v2")
		time.Sleep(expiredAge)
		modified, deleted := time.Now().Add(-time.Hour).Format(time.RFC3339), image.withLabel("deleted", nil)
		image.requireStatus(201, "PUT", "/v2/app/manifests/v1", image.manifest, wire.ModifiedHeader, modified)
		for _, restored := range [][]byte{stored.manifest, deleted.manifest} {
			image.requireStatus(201, "PUT", formatManifestURL("app", restored), restored, wire.ModifiedHeader, modified)
		}
		image.applyRuleNow(core.Policy{IsUntaggedOnly: true, KeepLastCount: 1}, nil)
		require.Equal(t, []bool{true, true}, []bool{stored.isStored(), deleted.isStored()})

		require.NoError(t, image.applyRule(core.Policy{IsUntaggedOnly: true, KeepLastCount: 1}))
		require.Equal(t, []bool{true, true, true}, []bool{newest.isStored(), stored.isStored(), deleted.isStored()})
		require.NoError(t, image.applyRule(core.Policy{KeepLastCount: 1}))
		require.Equal(t, []string{"v1", "v2"}, image.listAllTags())
		time.Sleep(time.Millisecond)
		image.pushTag("v3")
		require.NoError(t, image.applyRule(core.Policy{KeepLastCount: 1}))
		require.Equal(t, []string{"v3"}, image.listAllTags())
		image.requireStatus(400, "PUT", "/v2/app/manifests/v1", image.manifest, wire.ModifiedHeader, "yesterday")
	})
}

func TestConditionalPushKeepsAnExistingTag(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		url, other := "/v2/"+image.name+"/manifests/latest", image.withLabel("other", nil)
		paused, interrupted := image.withInterruption(writeIndex, func() error { other.pushManifest(); return nil })
		status := paused.sendRequest("PUT", url, image.manifest, "If-None-Match", "*").Code
		require.Contains(t, []int{201, 412}, status)
		if interrupted.writeCount > writeIndex {
			image.requireStatus(412, "PUT", url, image.manifest, "If-None-Match", "*")
			image.requireContent(url, other.manifest)
			image.requireStatus(201, "PUT", url, other.manifest, "If-None-Match", "*")
		}
		return interrupted, status == 201
	})
}

func TestRestoredIndexMayLackTheChildrenThatItNames(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		const url, header = "/v2/app/manifests/index", "X-Restore-Absent"
		index := image.newIndex(describeItem(imagespec.MediaTypeImageManifest, image.manifest))
		image.requireError(400, "MANIFEST_BLOB_UNKNOWN", "PUT", url, index.manifest,
			header, digest.FromBytes(nil).String())
		image.requireStatus(201, "PUT", url, index.manifest, header, digest.FromBytes(image.manifest).String())
		image.requireStatus(201, "PUT", url, index.manifest, header, digest.FromBytes(image.manifest).String())
		image.requireError(400, "DIGEST_INVALID", "PUT", url, index.manifest, header, "all")
		image.pushUntagged()
		require.True(t, image.verifyAndDeleteWithIndex(index))
	})
}

func TestRestoreOfATagKeepsAConcurrentPush(t *testing.T) {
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
				expected := core.NewTimestamp(start.Add(-2 * time.Hour).Truncate(time.Second))
				require.Equal(t, expected, tag.Modified)
			}
			return interrupted, writeIndex == 0
		})
	}
}
