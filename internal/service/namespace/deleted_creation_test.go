package namespace_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestDirectoryKeepsItsCreationUntilItIsEmpty(t *testing.T) {
	runStripeTest(t, 20, func(t *testing.T, f stripeFixture) {
		_, err := f.client.StripeRange(t.Context(), buildRange)
		require.NoError(t, err)
		// The first is striped, and the second has files in two shards.
		for _, directory := range []core.Path{"ci/7/", "x/"} {
			measureCreation := func() core.Timestamp {
				times, err := f.client.MeasureTimes(t.Context(), namespace.Siblings{}, []core.Path{directory})
				require.NoError(t, err)
				return times[directory].Created
			}
			deleteFiles := func(keptCount int) {
				listing, err := f.Nodes[0].Volume.List(t.Context(), core.ListRequest{Prefix: directory})
				require.NoError(t, err)
				for _, file := range listing.Files[:len(listing.Files)-keptCount] {
					require.NoError(t, f.client.UnlinkAll(t.Context(), []namespace.UnlinkCall{{Header: fsm.Header{Key: shard.Key(file.Path)}}})[0])
				}
				time.Sleep(3 * time.Minute)
			}
			for index := range 8 {
				require.NoError(t, f.client.LinkFiles(t.Context(), []core.File{{Path: directory + core.Path(fmt.Sprint("z", index))}}))
				time.Sleep(time.Second)
			}
			created := measureCreation()
			require.NotZero(t, created)
			deleteFiles(1)
			require.Equal(t, created, measureCreation(), directory)

			deleteFiles(0)
			hasRows, err := f.client.HasDeletedCreation(t.Context(), directory)
			require.NoError(t, err)
			require.False(t, hasRows, directory)
		}
	})
}

// linkLater returns the creation of path, which follows all earlier times.
func (f stripeFixture) linkLater(path core.Path) core.Timestamp {
	time.Sleep(time.Second)
	require.NoError(f.T, f.client.LinkFiles(f.Context(), []core.File{{Path: path}}))
	return core.NewTimestamp(time.Now())
}

func (f stripeFixture) unlinkLater(path core.Path) {
	time.Sleep(time.Second)
	require.NoError(f.T, f.client.UnlinkPaths(f.Context(), []core.Path{path}))
}

func (f stripeFixture) requireCreation(directory core.Path, expected core.Timestamp) {
	times, err := f.newStaleClient().MeasureTimes(f.Context(), namespace.Siblings{}, []core.Path{directory})
	require.NoError(f.T, err)
	require.Equal(f.T, expected, times[directory].Created, directory)
}

func TestDeletesInEmptiedSubdirectoriesDateOnlyTheirAncestors(t *testing.T) {
	runStripeTest(t, 20, func(t *testing.T, f stripeFixture) {
		first := f.linkLater("a/b/c/d/1")
		f.linkLater("a/report")
		f.unlinkLater("a/b/c/d/1")
		second := f.linkLater("a/b/2")
		f.linkLater("a/b/3")
		f.unlinkLater("a/b/2")
		for _, hasEmptiedRow := range []bool{true, false} {
			hasRows, err := f.client.HasDeletedCreation(t.Context(), "a/b/c/")
			require.NoError(t, err)
			require.Equal(t, hasEmptiedRow, hasRows)
			f.requireCreation("a/", first)
			f.requireCreation("a/b/", second)
			time.Sleep(3 * time.Minute)
		}
		f.unlinkLater("a/b/3")
		f.unlinkLater("a/report")
		time.Sleep(3 * time.Minute)
		hasRows, err := f.client.HasDeletedCreation(t.Context(), "a/")
		require.NoError(t, err)
		require.False(t, hasRows)
	})
}

// The rows of both directories precede the striped range in their stripe.
func TestDeleteInARangeThatIsStripedFromWithinItsDirectory(t *testing.T) {
	runStripeTest(t, 20, func(_ *testing.T, f stripeFixture) {
		f.stripeRange(shard.KeyRange{Start: "ci/3/m", End: buildRange.End})
		created := f.linkLater("ci/3/y")
		f.linkLater("ci/3/z")
		f.unlinkLater("ci/3/y")
		f.requireCreation("ci/3/", created)

		f.linkLater("ci/4/a")
		f.unlinkLater("ci/3/z")
		time.Sleep(3 * time.Minute) // The rows are lifted to "ci/".
		f.requireCreation("ci/", created)
	})
}
