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
					require.NoError(t, f.client.UnlinkAll(t.Context(), []namespace.UnlinkCall{{
						Header: fsm.Header{Key: shard.Key(file.Path)}, Request: core.Precondition{DirectoryLength: len(directory)},
					}})[0])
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
