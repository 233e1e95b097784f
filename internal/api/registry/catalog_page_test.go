package registry

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

func TestCatalogContinuesAfterAPageThatEndsWithTheSharedPaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		var names []string
		for index := range core.MaxListLimit - 1 {
			names = append(names, fmt.Sprintf("%03d", index))
		}
		names = append(names, "app")
		requests := make([]volume.LinkRequest, len(names))
		for index, name := range names {
			requests[index].Path = repository{name: name}.getManifestPath("sha256:0")
			requests[index].Fingerprint = core.EmptyFingerprint
		}
		for _, outcome := range c.getVolume().LinkAll(t.Context(), requests) {
			require.NoError(t, outcome.Err)
		}
		c.startUpload("app")
		require.Equal(t, names, c.listCatalog("/v2/_catalog"))
	})
}
