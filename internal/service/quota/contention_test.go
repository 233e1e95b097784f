package quota_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/quota"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func listTeamQuota() core.Policies { return core.Policies{{Prefix: "team/", QuotaBytes: 100}} }

func TestLinkedSaveWithAReservationIsCreditedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 3).Nodes[0]
		guard := quota.NewGuard(first.Router, listTeamQuota)
		linked, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/file", Size: 90})
		require.NoError(t, err)
		defer linked.Finish(true)
		require.NoError(t, saveBytes(t, first, "team/file", 90))
		_, err = guard.Reserve(t.Context(), quota.Charge{Path: "team/file", Size: 180})
		require.ErrorIs(t, err, core.ErrQuotaExceeded)
	})
}

func TestOverwritesOfOnePathRefuseNoOtherSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 3).Nodes[0]
		setQuota(t, first, "team/", 100)
		require.NoError(t, saveBytes(t, first, "team/hot", 10))
		time.Sleep(15 * time.Second) // The collector's node learns of the quota.
		guard := quota.NewGuard(first.Router, listTeamQuota)
		firstPoll, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/other", Size: 1})
		require.NoError(t, err)
		firstPoll.Finish(false)
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		for range 2 {
			writers.Go(func() {
				for ctx.Err() == nil {
					reservation, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/hot", Size: 10})
					assert.NoError(t, err)
					time.Sleep(500 * time.Millisecond)
					reservation.Finish(true)
				}
			})
		}
		synctest.Wait()
		reservation, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/other", Size: 85})
		require.NoError(t, err)
		reservation.Finish(false)
	})
}

func TestPartsOfDeletedObjectsCountAgainstFurtherParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 3).Nodes[0]
		setQuota(t, first, "team/", 100)
		require.NoError(t, saveBytes(t, first, "team/first", 90))
		require.NoError(t, savePart(t, first, "team/first", "1", 90))
		require.NoError(t, first.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "team/first"}))
		require.NoError(t, saveBytes(t, first, "team/second", 90))
		require.ErrorIs(t, savePart(t, first, "team/second", "1", 90), core.ErrQuotaExceeded)
	})
}
