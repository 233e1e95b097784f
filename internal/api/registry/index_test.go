package registry

import (
	"encoding/json"
	"slices"
	"sync"
	"testing"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func encodeIndex(t testing.TB, items ...imagespec.Descriptor) []byte {
	index := imagespec.Index{MediaType: imagespec.MediaTypeImageIndex, Manifests: items}
	index.SchemaVersion = 2
	encoded, err := json.Marshal(index)
	require.NoError(t, err)
	return encoded
}

func describeItem(mediaType string, content []byte) imagespec.Descriptor {
	item := describeContent(content)
	item.MediaType = mediaType
	return item
}

// newIndex returns an index in the image's repository. It is not pushed yet.
func (i testImage) newIndex(items ...imagespec.Descriptor) testImage {
	i.manifest = encodeIndex(i.t, items...)
	return i
}

// pushAsChild pushes the image, and returns an index that lists it.
func (i testImage) pushAsChild() testImage {
	require.Equal(i.t, 201, i.pushManifest())
	return i.newIndex(describeItem(imagespec.MediaTypeImageManifest, i.manifest))
}

// verifyAndDeleteWithIndex checks that a visible index protects the image, and that deleting both leaves nothing.
func (i testImage) verifyAndDeleteWithIndex(index testImage) (wasIndexVisible bool) {
	i.t.Helper()
	require.NoError(i.t, i.sweepIntents())
	i.expireFiles(i.name)
	wasIndexVisible = i.sendRequest("HEAD", formatManifestURL(i.name, index.manifest), nil).Code == 200
	if wasIndexVisible {
		require.Equal(i.t, 405, i.deleteManifest())
		require.Equal(i.t, 202, index.deleteManifest())
	}
	i.verifyAndDelete()
	return wasIndexVisible
}

func TestIndexKeepsListedBlobs(t *testing.T) {
	image := prepareImage(startCluster(t), "cache")
	layer := describeItem(imagespec.MediaTypeImageLayerGzip, image.layer)
	cache := image.newIndex(layer, describeItem("application/vnd.buildkit.cacheconfig.v0", image.config))
	require.Equal(t, 201, cache.pushManifest())
	cache.expireFiles("cache")
	require.Equal(t, 201, cache.pushManifest())
	require.Equal(t, 405, cache.deleteLayer())
	cache.requireContent(formatBlobURL("cache", cache.layer), cache.layer)
	cache.requireContent(formatBlobURL("cache", cache.config), cache.config)

	const url = "/v2/cache/manifests/latest"
	blobAsManifest := describeItem(imagespec.MediaTypeImageManifest, cache.config)
	cache.requireError(400, "MANIFEST_BLOB_UNKNOWN", "PUT", url, encodeIndex(t, blobAsManifest))
	cache.requireError(400, "MANIFEST_BLOB_UNKNOWN", "PUT", url, encodeIndex(t, describeContent([]byte("absent"))))
	cache.requireError(400, "MANIFEST_INVALID", "PUT", url, encodeIndex(t, imagespec.Descriptor{Digest: layer.Digest}))
	cache.deleteReplicas(cache.layer)
	cache.requireError(400, "MANIFEST_BLOB_UNKNOWN", "PUT", url, cache.manifest)

	require.Equal(t, 202, cache.deleteManifest())
	require.Empty(t, cache.listPermanentPaths())
}

func TestChildStaysWhileAnyIndexListsIt(t *testing.T) {
	image := prepareImage(startCluster(t), "app")
	inner := image.pushAsChild()
	outer := image.newIndex(describeItem(imagespec.MediaTypeImageIndex, inner.manifest))
	sibling := image.newIndex(slices.Repeat([]imagespec.Descriptor{describeItem("test/unknown", image.manifest)}, 2)...)
	for _, index := range []testImage{inner, outer, sibling} {
		require.Equal(t, 201, index.pushManifest())
	}
	image.expireFiles("app")
	refusal := image.requireStatus(405, "DELETE", formatManifestURL("app", inner.manifest), nil)
	require.Contains(t, refusal.Body.String(), "listed by index "+digest.FromBytes(outer.manifest).String())
	for _, index := range []testImage{outer, inner, sibling} {
		require.Equal(t, 405, image.deleteManifest())
		require.Equal(t, 202, index.deleteManifest())
	}
	require.True(t, image.verifyAndDelete())
}

func TestChildDeleteDuringIndexPush(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		index := image.pushAsChild()
		deleteChild := sync.OnceValue(image.deleteManifest)
		paused, interrupted := index.withInterruption(writeIndex, func() error { deleteChild(); return nil })
		statuses := [2]int{paused.pushManifest(), deleteChild()}
		require.Contains(t, [][2]int{{201, 405}, {400, 202}}, statuses)
		require.Equal(t, statuses[0] == 201, image.verifyAndDeleteWithIndex(index))
		return interrupted, statuses[0] == 201
	})
}

func TestIndexPushDuringChildDelete(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		index := image.pushAsChild()
		pushIndex := sync.OnceValue(index.pushManifest)
		paused, interrupted := image.withInterruption(writeIndex, func() error { pushIndex(); return nil })
		statuses := [2]int{paused.deleteManifest(), pushIndex()}
		require.Contains(t, [][2]int{{405, 201}, {202, 400}}, statuses)
		require.Equal(t, statuses[1] == 201, image.verifyAndDeleteWithIndex(index))
		return interrupted, statuses[1] == 201
	})
}

// A delete finds no parent and pauses. It resumes before each write of the push in turn.
func TestDelayedChildDeleteDuringIndexPush(t *testing.T) {
	const unlinkWriteIndex = 2 // after the upgrade marker and the intent
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		index := image.pushAsChild()
		reached, resumed, deleteStatus := make(chan struct{}), make(chan struct{}), make(chan int)
		delayed, _ := image.withInterruption(unlinkWriteIndex, func() error { close(reached); <-resumed; return nil })
		go func() { deleteStatus <- delayed.deleteManifest() }()
		<-reached
		finishDelete := sync.OnceValue(func() int { close(resumed); return <-deleteStatus })
		paused, interrupted := index.withInterruption(writeIndex, func() error { finishDelete(); return nil })
		statuses := [2]int{paused.pushManifest(), finishDelete()}
		require.Contains(t, [][2]int{{201, 405}, {400, 202}}, statuses)
		require.Equal(t, statuses[0] == 201, image.verifyAndDeleteWithIndex(index))
		return interrupted, statuses[0] == 201
	})
}

func TestCrashDuringIndexPush(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		index := image.pushAsChild()
		crashing, interrupted := index.withInterruption(writeIndex, crashNode)
		isAcknowledged := crashing.pushManifest() == 201
		isVisible := image.verifyAndDeleteWithIndex(index)
		require.True(t, isVisible || !isAcknowledged)
		return interrupted, isVisible
	})
}

func TestIndexWithLostChildIsRefused(t *testing.T) {
	image := prepareImage(startCluster(t), "app")
	index := image.pushAsChild()
	for range 2 { // the first push of the index, then a repeated one
		image.deleteReplicas(image.manifest)
		image.requireError(400, "MANIFEST_BLOB_UNKNOWN", "PUT", "/v2/app/manifests/latest", index.manifest)
		require.Equal(t, 201, image.pushManifest())
		require.Equal(t, 201, index.pushManifest())
	}
	index.deleteReplicas(index.manifest)
	assert.Equal(t, 405, image.deleteManifest())
	require.Equal(t, 202, index.deleteManifest())
	require.True(t, image.verifyAndDelete())
}
