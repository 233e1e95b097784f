package quota_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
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
