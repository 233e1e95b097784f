package maintenance_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

func TestRefusalBeyondTheBudgetStaysRefused(t *testing.T) {
	var violation error
	runWithSpace(t, 3, nil, func(t *testing.T, c *spaceCluster) {
		files, expires := c.Nodes[0].Volume, core.NewTimestamp(time.Now().Add(2*time.Hour))
		buildTarget := func(key string) volume.Target {
			return volume.Target{Path: core.Path(key), Idempotency: volume.Idempotency{Key: key, Expires: expires}}
		}
		c.setFreeBytes(-reserveBytes/2, 0, 1, 2)
		for batchIndex := range 10 {
			refusals := make([]volume.Refusal, 1000)
			for index := range refusals {
				refusals[index] = volume.Refusal{Target: buildTarget(fmt.Sprint(batchIndex, index)), Err: core.ErrNoSpace}
			}
			files.RecallAll(t.Context(), refusals)
		}
		_, err := files.RecallSave(t.Context(), buildTarget("late"), core.ErrNoSpace)
		require.ErrorIs(t, err, core.ErrNoSpace)
		c.setFreeBytes(capacityBytes/2, 0, 1, 2)
		_, err = files.Put(t.Context(), volume.PutRequest{Target: buildTarget("late"), Body: strings.NewReader("")})
		if err == nil {
			violation = errors.New("the repeat of a refused save succeeded")
		} else {
			require.ErrorIs(t, err, core.ErrNoSpace)
		}
	})
	knownbug.Expect(t, violation)
}
