package oci

import (
	"errors"
	"sync"
	"testing"
	"time"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

func TestIndexRestoreThatLosesItsQuotaToAPushStoresNoChild(t *testing.T) {
	var violation error
	runWithImage(t, func(t *testing.T, image testImage) {
		image.setProtection(core.Policy{TrashAge: time.Hour})
		first, second := image.withLargeLayer(1), image.withLargeLayer(2)
		index := image.newIndex(describeItem(imagespec.MediaTypeImageManifest, first.manifest),
			describeItem(imagespec.MediaTypeImageManifest, second.manifest))
		first.pushUntagged()
		second.pushUntagged()
		index.pushTag("latest")
		for _, deleted := range []testImage{index, first, second} {
			require.Equal(t, 202, deleted.deleteManifest())
		}
		image.setQuota(250_000)
		index.testClient = image.withVolume(&commitPausingVolume{image.getVolume(), sync.OnceFunc(func() {
			image.withLargeLayer(3).pushUntagged()
			time.Sleep(2 * time.Second) // Each node then has the new usage.
		})})
		if err := index.restoreTag("latest", core.Precondition{}); err != nil && first.isStored() {
			require.ErrorIs(t, err, core.ErrQuotaExceeded)
			violation = errors.New("the refused restore of an index left its first child stored")
		}
	})
	knownbug.Expect(t, violation)
}
