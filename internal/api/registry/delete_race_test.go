package registry

import (
	"sync"
	"testing"
	"time"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func (i testImage) listAllTags() []string {
	tags, _ := i.listTags("/v2/" + i.name + "/tags/list")
	return tags
}

func TestDeleteByDigestRemovesOldTagsDespiteANewPush(t *testing.T) {
	for _, crashErr := range []error{nil, crashNode()} {
		runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
			image.requireStatus(201, "PUT", "/v2/"+image.name+"/manifests/old", image.manifest)
			wasDeleted := false
			paused, interrupted := image.withInterruption(writeIndex, func() error {
				wasDeleted = image.sendRequest("GET", formatManifestURL(image.name, image.manifest), nil).Code == 404
				assert.Equal(t, 201, image.pushManifest())
				return crashErr
			})
			if paused.deleteManifest(); wasDeleted {
				require.Equal(t, []string{"latest"}, image.listAllTags())
			}
			return interrupted, wasDeleted
		})
	}
}

func TestSweepRemovesTagThatACrashedPushWroteAfterTheDelete(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		image.pushUntagged()
		paused, interrupted := image.withInterruption(writeIndex, func() error { image.deleteManifest(); return nil })
		crashing, _ := paused.withInterruption(writeIndex+1, crashNode)
		crashing.pushManifest()
		image.deleteManifest()
		needsSweep := len(image.listPermanentPaths()) > 0
		require.NoError(t, image.sweepIntents())
		require.Empty(t, image.listPermanentPaths())
		return interrupted, needsSweep
	})
}

func TestRefusedBlobDeleteKeepsTheLease(t *testing.T) {
	c := startCluster(t)
	for writeIndex, name := range []string{"first", "second", "after"} {
		image := prepareImage(c, name)
		pushManifest := sync.OnceValue(image.pushManifest)
		paused, _ := image.withInterruption(writeIndex, func() error { pushManifest(); return nil })
		statuses := [2]int{paused.deleteLayer(), pushManifest()}
		if name == "after" {
			require.Equal(t, [2]int{202, 400}, statuses)
			continue
		}
		require.Equal(t, [2]int{405, 201}, statuses)
		require.Equal(t, 202, image.deleteManifest())
		image.requireContent(formatBlobURL(name, image.layer), image.layer)
		require.Equal(t, 202, image.deleteLayer())
	}
}

func TestHeadRenewsAnEmptyBlob(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.setRule(core.Policy{})
		image.pushBlob("app", nil)
		image.manifest = encodeManifest(t, imagespec.Manifest{}, image.config, nil)
		image.pushUntagged()
		time.Sleep(time.Millisecond)
		image.requireStatus(200, "HEAD", formatBlobURL("app", nil), nil)
		require.NoError(t, image.expireUntagged())
		image.requireContent(formatBlobURL("app", nil), nil)
	})
}

func TestHeadMissesABlobThatIsDeletedBeforeItsRenewal(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.setRule(core.Policy{})
		paused, _ := image.withInterruption(0, func() error { assert.Equal(t, 202, image.deleteLayer()); return nil })
		paused.requireStatus(404, "HEAD", formatBlobURL("app", image.layer), nil)
	})
}
