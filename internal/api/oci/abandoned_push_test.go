package oci

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPinsOfAKilledPushDoNotRefuseItsRepetition(t *testing.T) {
	for writeIndex, isInterrupted := 0, true; isInterrupted; writeIndex++ {
		runWithImage(t, func(t *testing.T, image testImage) {
			image = image.withLargeLayer(1)
			image.testClient = image.withVolume(image.getVolume())
			image.setQuota(150_000)
			crashing, interrupted := image.withInterruption(writeIndex, crashNode)
			crashing.pushManifest()
			isInterrupted = interrupted.err != nil
			require.Equal(t, 201, image.pushManifest(), "crash at write %d", writeIndex)
			require.NoError(t, image.sweepIntents())
			image.expireFiles("app")
			image.requireContent(formatBlobURL("app", image.layer), image.layer)
			require.Equal(t, 202, image.deleteManifest())
			require.Empty(t, image.listPermanentPaths())
		})
	}
}
