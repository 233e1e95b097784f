package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func (c testClient) sumLogicalBytes() (total int) {
	for file, err := range walkFiles(c.t.Context(), c.getVolume(), core.ListRequest{Prefix: core.HiddenPrefix}) {
		require.NoError(c.t, err)
		total += int(file.GetLogicalSize())
	}
	return total
}

func TestImageCountsOnceInLogicalBytes(t *testing.T) {
	image := prepareImage(startCluster(t), "app")
	image.requireStatus(202, "PATCH", image.startUpload("app"), []byte("unfinished upload"))
	require.Zero(t, image.sumLogicalBytes())

	require.Equal(t, 201, image.pushManifest())
	require.Equal(t, len(image.manifest)+len(image.config)+len(image.layer), image.sumLogicalBytes())

	require.Equal(t, 202, image.deleteManifest())
	require.Zero(t, image.sumLogicalBytes())
}
