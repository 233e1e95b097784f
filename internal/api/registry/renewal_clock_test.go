package registry

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestHeadRenewsThroughAFrontEndWithASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		readClusterClock := func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Clock = readClusterClock })
		c := testClient{t: t, cluster: cluster, requestCount: &atomic.Int64{}}
		image := prepareImage(c.withVolume(cluster.Nodes[0].Volume).withToken(auth.AllGrants), "app")
		require.Equal(t, 201, image.pushManifest())
		image.pushBlob("app", []byte("unused layer"))

		offset.Store(int64(time.Hour)) // By time.Now, which the front end has, the links are still new.
		image.requireStatus(200, "HEAD", "/v2/app/manifests/latest", nil)
		image.requireStatus(200, "HEAD", formatBlobURL("app", []byte("unused layer")), nil)
		r := repository{image.getVolume(), "app"}
		for _, path := range []core.Path{r.joinPath("tags", "latest"), r.getLeasePath(digest.FromString("unused layer"))} {
			link, err := r.volume.Stat(t.Context(), path)
			require.NoError(t, err)
			require.WithinDuration(t, readClusterClock(), link.GetLastWrite().Time(), time.Minute, "%q", path)
		}
	})
}

func TestFrontEndWithASlightlySlowClockShortensNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readClusterClock := func() time.Time { return time.Now().Add(10 * time.Minute) }
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Clock = readClusterClock })
		c := testClient{t: t, cluster: cluster, requestCount: &atomic.Int64{}}
		image := prepareImage(c.withVolume(cluster.Nodes[0].Volume).withToken(auth.AllGrants), "app")
		r := repository{image.getVolume(), "app"}
		lease, err := r.volume.Stat(t.Context(), r.getLeasePath(digest.FromBytes(image.layer)))
		require.NoError(t, err)
		require.WithinDuration(t, readClusterClock().Add(leaseLifetime), lease.Attributes.Expires.Time(), time.Second)
	})
}
