package quota_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/quota"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestGrowingOverwritesStarveNoSaveThatFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 3).Nodes[0]
		setQuota(t, first, "team/", 100)
		require.NoError(t, saveBytes(t, first, "team/hot", 10))
		time.Sleep(15 * time.Second) // The collector's node learns of the quota.
		guard := quota.NewGuard(first.Router, listTeamQuota)
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		for range 4 {
			writers.Go(func() {
				for ctx.Err() == nil {
					reservation, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/hot", Size: 14})
					assert.NoError(t, err)
					time.Sleep(150 * time.Millisecond)
					reservation.Finish(true)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		for range 3 {
			reservation, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/other", Size: 85})
			require.NoError(t, err, "the save fits beside either version of the other path")
			reservation.Finish(false)
			time.Sleep(time.Second)
		}
		_, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/other", Size: 91})
		require.ErrorIs(t, err, core.ErrQuotaExceeded)
	})
}

func TestWaiterDelaysNoSaveThatLeavesRoomForIt(t *testing.T) {
	for name, waitingSize := range map[string]int64{"the waiter fits": 60, "the waiter never fits": 95} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first := nodetest.Start(t, 3).Nodes[0]
				require.NoError(t, saveBytes(t, first, "team/old", 10))
				guard := quota.NewGuard(first.Router, listTeamQuota)
				unfinished, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/unfinished", Size: 40})
				require.NoError(t, err)
				defer unfinished.Finish(false)
				for range 10 { // These use up the burst of the polls' rate limit.
					_, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/large", Size: 200})
					require.ErrorIs(t, err, core.ErrQuotaExceeded)
				}
				var waiter sync.WaitGroup
				defer waiter.Wait()
				waiter.Go(func() {
					_, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/hot", Size: waitingSize})
					assert.Error(t, err)
				})
				for range 20 {
					require.NoError(t, saveBytes(t, first, "team/hot", 0)) // A changing path keeps the waiter undecided.
					start := time.Now()
					small, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/small", Size: 1})
					require.NoError(t, err)
					require.Less(t, time.Since(start), 100*time.Millisecond)
					small.Finish(false)
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}
