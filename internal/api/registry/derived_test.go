package registry

import (
	"math"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func TestDerivedTokenHasGrantsForEachRepository(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job, layer := startCluster(t), []byte("layer")
		job.pushBlob("builds/app", layer)
		scopes, err := auth.ParseScopes([]string{"read:builds/", "write:releases/", "write,link:cache/"})
		require.NoError(t, err)
		job.token, err = job.token.Derive(auth.Terms{Name: "job", Scopes: scopes, Expires: math.MaxInt64})
		require.NoError(t, err)

		job.requireStatus(200, "HEAD", formatBlobURL("builds/app", layer), nil)
		job.requireStatus(403, "POST", "/v2/builds/app/blobs/uploads/", nil)
		job.requireStatus(404, "HEAD", formatBlobURL("releases/app", layer), nil)
		job.requireStatus(200, "HEAD", formatBlobURL("cache/app", layer), nil)
		mountURL := "/v2/releases/app/blobs/uploads/?mount=" + describeContent(layer).Digest.String()
		job.requireStatus(202, "POST", mountURL+"&from=cache/app", nil)
		job.requireStatus(201, "POST", mountURL+"&from=builds/app", nil)
		job.requireStatus(403, "GET", formatBlobURL("releases/app", layer), nil)
	})
}
