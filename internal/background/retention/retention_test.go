package retention_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func savePaths(t *testing.T, through *node.Node, prefix string, count int) {
	for index := range count {
		require.NoError(t, savePath(t.Context(), through, volume.Target{
			Path: core.Path(fmt.Sprintf("%s%03d", prefix, index)),
		}))
	}
}

func savePath(ctx context.Context, through *node.Node, target volume.Target) error {
	_, err := through.Volume.Put(ctx, volume.PutRequest{Target: target, Body: strings.NewReader("x"), Size: 1})
	return err
}

func countPaths(t *testing.T, through *node.Node, prefix core.Path) int {
	listing, err := through.Volume.List(t.Context(), core.ListRequest{Prefix: prefix})
	require.NoError(t, err)
	return len(listing.Files)
}

func TestLongestPrefixAppliesAcrossShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRows = 16 }).Nodes[1]
		for _, prefix := range []string{"a/", "ci/", "ci/release/", "z/"} {
			savePaths(t, member, prefix, 20)
		}
		for prefix, maxAge := range map[core.Path]time.Duration{
			"ci/": time.Minute, "ci/release/": 2 * time.Minute, "z/": 2 * time.Minute,
		} {
			require.NoError(t, member.Control.UpdatePolicy(t.Context(), control.RetentionPart,
				core.Policy{Prefix: prefix, MaxAge: maxAge}))
		}
		time.Sleep(55 * time.Second)
		require.Greater(t, len(member.Router.Map().List(shard.Namespace)), 4)
		require.Equal(t, 80, countPaths(t, member, ""))
		time.Sleep(20 * time.Second)
		require.Equal(t, 20, countPaths(t, member, "ci/"))
		require.Equal(t, 20, countPaths(t, member, "ci/release/"))
		require.NoError(t, member.Control.UpdatePolicy(t.Context(), control.RetentionPart, core.Policy{Prefix: "z/"}))
		time.Sleep(90 * time.Second)
		require.Zero(t, countPaths(t, member, "ci/"))
		require.Equal(t, 40, countPaths(t, member, ""))
	})
}

func TestPathOverwrittenBetweenScanAndDeleteStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3).Nodes[1]
		savePaths(t, member, "", 900)
		time.Sleep(time.Minute)
		require.NoError(t, member.Control.UpdatePolicy(t.Context(), control.RetentionPart,
			core.Policy{MaxAge: time.Minute}))
		// All paths are on one page, whose paced deletion takes most of a second.
		for start := time.Now(); countPaths(t, member, "000") > 0; time.Sleep(10 * time.Millisecond) {
			require.Less(t, time.Since(start), time.Minute)
		}
		require.NoError(t, savePath(t.Context(), member, volume.Target{
			Path: "899", Precondition: core.Precondition{MustExist: true},
		}))
		time.Sleep(30 * time.Second)
		require.Equal(t, 1, countPaths(t, member, ""))
		require.Equal(t, 1, countPaths(t, member, "899"))
	})
}

func TestOneClockAheadExpiresNothing(t *testing.T) {
	for index := range 3 {
		synctest.Test(t, func(t *testing.T) {
			jumpTime := time.Now().Add(30 * time.Second)
			member := nodetest.Start(t, 3, func(config *node.Config) {
				isJumping := config.Address == nodetest.FormatAddress(index)
				config.Clock = func() time.Time {
					if isJumping && time.Now().After(jumpTime) {
						return time.Now().AddDate(1, 0, 0)
					}
					return time.Now()
				}
			}).Nodes[1]
			savePaths(t, member, "", 5)
			require.NoError(t, member.Control.UpdatePolicy(t.Context(), control.RetentionPart,
				core.Policy{MaxAge: time.Hour}))
			time.Sleep(2 * time.Minute)
			require.Equal(t, 5, countPaths(t, member, ""))
		})
	}
}
