package registry

import (
	"sync"
	"testing"
	"time"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
)

// trashIndex deletes a tagged index and its two children of 100 kB.
func (i testImage) trashIndex() (index, first, second testImage) {
	i.setProtection(core.Policy{TrashAge: time.Hour})
	first, second = i.withLargeLayer(1), i.withLargeLayer(2)
	index = i.newIndex(describeItem(imagespec.MediaTypeImageManifest, first.manifest),
		describeItem(imagespec.MediaTypeImageManifest, second.manifest))
	first.pushUntagged()
	second.pushUntagged()
	index.pushTag("latest")
	for _, deleted := range []testImage{index, first, second} {
		require.Equal(i.t, 202, deleted.deleteManifest())
	}
	return index, first, second
}

// restoreDuringPush pushes another 100 kB before the restore commits its first manifest.
func (i testImage) restoreDuringPush() error {
	paused := i
	paused.testClient = i.withVolume(&commitPausingVolume{i.getVolume(), sync.OnceFunc(func() {
		i.withLargeLayer(3).pushUntagged()
		time.Sleep(2 * time.Second) // Each node then has the new usage.
	})})
	return paused.restoreTag("latest", core.Precondition{})
}

func TestIndexRestoreThatLosesItsQuotaToAPushStoresNoChild(t *testing.T) {
	for _, trashAge := range []time.Duration{time.Hour, 0} {
		runWithImage(t, func(t *testing.T, image testImage) {
			index, first, second := image.trashIndex()
			image.setProtection(core.Policy{TrashAge: trashAge})
			image.setQuota(250_000)
			trashedBytes := image.sumTrashedBytes()
			require.ErrorIs(t, index.restoreDuringPush(), core.ErrQuotaExceeded)
			require.False(t, first.isStored() || second.isStored())
			require.Equal(t, trashedBytes, image.sumTrashedBytes())

			image.setQuota(400_000)
			image.expireFiles("app")
			require.NoError(t, index.restoreTag("latest", core.Precondition{}))
			require.Zero(t, image.sumTrashedBytes())
			image.requireContent(formatBlobURL("app", first.layer), first.layer)
		})
	}
}

func TestRefusedIndexRestoreKeepsAChildThatAnotherRequestHasStored(t *testing.T) {
	skipPush := func(child testImage) { child.requireStatus(200, "HEAD", formatManifestURL("app", child.manifest), nil) }
	for _, push := range []func(testImage){testImage.pushUntagged, skipPush} {
		runWithImage(t, func(t *testing.T, image testImage) {
			index, first, _ := image.trashIndex()
			image.setQuota(250_000)
			pushOthers := sync.OnceFunc(func() {
				push(first)
				image.withLargeLayer(3).pushUntagged()
				time.Sleep(2 * time.Second)
			})
			index.testClient = image.withVolume(&commitPausingVolume{image.getVolume(), func() {
				if first.isStored() {
					pushOthers()
				}
			}})
			require.ErrorIs(t, index.restoreTag("latest", core.Precondition{}), core.ErrQuotaExceeded)
			require.True(t, first.isStored())
		})
	}
}

// Otherwise the rollback of another restore could delete a manifest that this one has taken out of the trash.
func TestRestoreOfAStoredManifestWritesItsOwnVersion(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.pushUntagged()
		r, manifestDigest := repository{image.getVolume(), "app"}, describeContent(image.manifest).Digest
		var concurrent core.File
		paused, _ := image.withInterruption(0, func() (err error) {
			if _, err = r.newRestoration().restoreManifest(t.Context(), manifestDigest); err == nil {
				concurrent, err = r.statManifest(t.Context(), manifestDigest)
			}
			return err
		})
		_, err := repository{paused.getVolume(), "app"}.newRestoration().restoreManifest(t.Context(), manifestDigest)
		require.NoError(t, err)
		require.ErrorIs(t, r.deleteManifestVersion(t.Context(), concurrent), core.ErrPrecondition)
	})
}

// A refusal promises that nothing has changed, and an immutable repository permits no rollback.
func TestIndexRestoreThatCannotRollBackIsNoRefusal(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		index, first, _ := image.trashIndex()
		image.setProtection(core.Policy{IsImmutable: true})
		image.setQuota(250_000)
		err := index.restoreDuringPush()
		require.True(t, first.isStored())
		require.ErrorIs(t, err, core.ErrOutcomeUnknown)
		require.NotErrorIs(t, err, core.ErrQuotaExceeded)
		require.ErrorContains(t, err, describeContent(first.manifest).Digest.String())

		require.ErrorIs(t, index.restoreTag("latest", core.Precondition{}), core.ErrQuotaExceeded)
		image.setQuota(400_000)
		require.NoError(t, index.restoreTag("latest", core.Precondition{}))
	})
}

func TestIndexRestoreThatFindsALostLayerStoresNoChild(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		index, first, second := image.trashIndex()
		image.deleteReplicas(second.layer)
		err := index.restoreTag("latest", core.Precondition{})
		require.Equal(t, 4, api.ClassifyError(err).Status/100, err)
		require.False(t, first.isStored())
	})
}

func TestRestoreThatLosesItsTagToAPushIsNoRefusal(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		index, _, _ := image.trashIndex()
		index.testClient = image.withVolume(&commitPausingVolume{image.getVolume(), sync.OnceFunc(func() {
			image.pushTag("latest")
		})})
		require.ErrorIs(t, index.restoreTag("latest", core.Precondition{MustNotExist: true}), core.ErrOutcomeUnknown)
		require.True(t, index.isStored())
	})
}
