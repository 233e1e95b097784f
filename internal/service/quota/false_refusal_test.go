package quota_test

import (
	"fmt"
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

// The collector omits a quota that it does not know, as it does one that it cannot measure in time.
func TestMeasurementBeforeADeleteRefusesNoSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 3).Nodes[0]
		require.NoError(t, saveBytes(t, first, "team/old", 90))
		guard := quota.NewGuard(first.Router, listTeamQuota)
		measuring, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/small", Size: 1})
		require.NoError(t, err)
		measuring.Finish(false)
		require.NoError(t, first.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "team/old"}))
		_, err = guard.Reserve(t.Context(), quota.Charge{Path: "team/new", Size: 20})
		require.NoError(t, err)
	})
}

func TestSlowSaveThatHasLinkedRefusesNoOtherSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 3).Nodes[0]
		setQuota(t, first, "team/", 100)
		time.Sleep(15 * time.Second) // The collector's node learns of the quota.
		guard := quota.NewGuard(first.Router, listTeamQuota)
		slow, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/slow", Size: 60})
		require.NoError(t, err)
		require.NoError(t, saveBytes(t, first, "team/slow", 60))
		_, err = guard.Reserve(t.Context(), quota.Charge{Path: "team/large", Size: 41}) // It causes a measurement.
		require.ErrorIs(t, err, core.ErrQuotaExceeded)
		time.AfterFunc(5*time.Second, func() { slow.Finish(true) })
		_, err = guard.Reserve(t.Context(), quota.Charge{Path: "team/new", Size: 40})
		require.NoError(t, err)
	})
}

func TestQueuedSavesThatFitAreAllAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := quota.NewGuard(nodetest.Start(t, 3).Nodes[0].Router, listTeamQuota)
		var savers sync.WaitGroup
		for index := range 20 {
			savers.Go(func() {
				reservation, err := guard.Reserve(t.Context(), quota.Charge{Path: core.Path(fmt.Sprint("team/", index)), Size: 60})
				assert.NoError(t, err)
				time.Sleep(300 * time.Millisecond)
				reservation.Finish(true) // The next measurement finds no file, as after a delete.
			})
		}
		savers.Wait()
	})
}
