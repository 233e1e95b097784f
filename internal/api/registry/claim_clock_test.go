package registry

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestTagClaimFromAFastClockBlocksNoLaterPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Clock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		})
		r := repository{cluster.Nodes[0].Volume, "app"}
		offset.Store(int64(24 * time.Hour))
		abandoned, _, err := r.claimTag(t.Context(), "v1")
		require.NoError(t, err)
		_, _, err = r.claimTag(t.Context(), "v1")
		require.ErrorContains(t, err, "another push")

		offset.Store(0)
		time.Sleep(tagClaimLifetime)
		claim, _, err := r.claimTag(t.Context(), "v1")
		require.NoError(t, err)
		require.NotZero(t, claim.Ref)
		require.NotEqual(t, abandoned.Ref, claim.Ref)
	})
}

func TestClaimMarkerFromAFastClockHidesNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Clock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		})
		c := &Call{repository: repository{cluster.Nodes[0].Volume, "app"}, token: &cluster.RootToken}
		saveMarker := func(name core.Path, clockLead time.Duration) {
			offset.Store(int64(clockLead))
			time.Sleep(5 * time.Second)
			target := volume.Target{Path: c.getClaimPrefix() + name, Lifetime: claimMarkerLifetime}
			_, err := access.SaveMarker(t.Context(), c.volume, target)
			require.NoError(t, err)
		}
		saveMarker("outdated", 24*time.Hour)
		saveMarker("recent", 0)
		claims, err := c.listRecentClaims(t.Context())
		require.NoError(t, err)
		require.Equal(t, map[string]string{"recent": ""}, claims)
	})
}
