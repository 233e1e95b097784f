package quota_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/quota"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// The prefixes have so many parts that the collector's periodic refresh reaches "team/" only once in about a minute.
func TestQuotaIsExactAmongManyPrefixes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := nodetest.Start(t, 3).Nodes
		for number := range 300 {
			setQuota(t, nodes[0], core.Path(fmt.Sprintf("other-%d/", number)), 1)
		}
		setQuota(t, nodes[0], "team/", 100)
		time.Sleep(5 * time.Second)
		for round := range 3 {
			require.NoError(t, saveBytes(t, nodes[1], "team/first", 60))
			time.Sleep(2500 * time.Millisecond)
			for _, member := range nodes {
				require.ErrorIs(t, saveBytes(t, member, "team/second", 41), core.ErrQuotaExceeded, "round %d", round)
			}
			require.NoError(t, nodes[1].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "team/first"}))
			require.NoError(t, saveBytes(t, nodes[2], "team/second", 100))
			require.NoError(t, nodes[1].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "team/second"}))
		}
	})
}

// The collector limits the rate of its rounds. A poll that waited for one would have the followers check their leader.
func TestPollsWithoutChangesWaitForNoRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := nodetest.Start(t, 3).Nodes
		setQuota(t, nodes[0], "team/", 100)
		require.NoError(t, saveBytes(t, nodes[1], "team/first", 60))
		time.Sleep(5 * time.Second)
		guard, start := quota.NewGuard(nodes[2].Router, nodes[2].Mirror.ListPolicies), time.Now()
		for range 20 {
			require.EqualValues(t, 60, guard.PollWithoutChanges(t.Context())["team/"])
		}
		require.Less(t, time.Since(start), 20*time.Millisecond)

		require.NoError(t, nodes[1].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "team/first"}))
		time.Sleep(5 * time.Second)
		require.Equal(t, map[string]int64{"team/": 0}, guard.PollWithoutChanges(t.Context()))
	})
}
