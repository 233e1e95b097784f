package registry

import (
	"bytes"
	"sync"
	"testing"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// storeAsFormat1Index writes the only file that disk format 1 has for an index.
func (i testImage) storeAsFormat1Index() {
	indexDigest := digest.FromBytes(i.manifest).String()
	request := volume.PutRequest{Body: bytes.NewReader(i.manifest), Size: int64(len(i.manifest))}
	request.Path = core.Path("\xffoci/1/" + i.name + ":manifests/" + indexDigest)
	request.Attributes = core.Attributes{
		ContentType: imagespec.MediaTypeImageIndex,
		Metadata:    map[string]string{"repository": i.name, "digest": indexDigest, "generation": indexDigest[7:33]},
	}
	_, err := i.getVolume().Put(i.t.Context(), request)
	require.NoError(i.t, err)
}

func TestFormat1IndexesProtectTheirChildren(t *testing.T) {
	image := prepareImage(startCluster(t), "app")
	inner := image.pushAsChild()
	deletedChild := describeItem(imagespec.MediaTypeImageManifest, []byte("deleted"))
	outer := image.newIndex(describeItem(imagespec.MediaTypeImageIndex, inner.manifest), deletedChild)
	inner.storeAsFormat1Index()
	outer.storeAsFormat1Index()
	inner.deleteReplicas(inner.manifest)
	require.Equal(t, 405, inner.deleteManifest())
	require.Equal(t, 201, inner.pushManifest())
	require.Equal(t, 400, outer.pushManifest())
	require.Equal(t, 202, outer.deleteManifest())
	require.True(t, image.verifyAndDeleteWithIndex(inner))
}

func TestCrashDuringUpgrade(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		index := image.pushAsChild()
		index.storeAsFormat1Index()
		crashing, interrupted := index.withInterruption(writeIndex, crashNode)
		crashing.deleteManifest()
		return interrupted, image.verifyAndDeleteWithIndex(index)
	})
}

func TestIndexDeleteDuringUpgrade(t *testing.T) {
	c := startCluster(t)
	for writeIndex, isReached := 0, true; isReached; writeIndex++ {
		image := prepareImage(c, "app")
		index := image.pushAsChild()
		index.storeAsFormat1Index()
		deleteIndex := sync.OnceValue(index.deleteManifest)
		paused, interrupted := image.withInterruption(writeIndex, func() error { deleteIndex(); return nil })
		status := paused.deleteManifest()
		isReached = interrupted.writeCount > writeIndex
		require.Equal(t, map[bool]int{true: 202, false: 405}[isReached], status)
		require.Equal(t, 202, deleteIndex())
		require.False(t, image.verifyAndDeleteWithIndex(index))
		c.expireFiles("app")
	}
}
