package maintenance_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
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
		requireRefusal := func(key, expectedCode string) {
			_, err := files.GetIdempotentResult(t.Context(), buildTarget(key), core.ErrNoSpace)
			require.ErrorIs(t, err, core.ErrNoSpace)
			require.Equal(t, api.ErrorClass{Status: 507, Code: expectedCode}, api.ClassifyError(err), key)
		}
		c.setFreeBytes(-reserveBytes/2, 0, 1, 2)
		requireRefusal("early", "no_space")
		for batchIndex := range 10 {
			refusals := make([]volume.Refusal, 1000)
			for index := range refusals {
				refusals[index] = volume.Refusal{Target: buildTarget(fmt.Sprint(batchIndex, index)), Err: core.ErrNoSpace}
			}
			files.GetIdempotentResults(t.Context(), refusals)
		}
		requireRefusal("early", "no_space")
		requireRefusal("late", "no_space_unrecorded")

		c.setFreeBytes(capacityBytes/2, 0, 1, 2)
		repeatSave := func(key string) error {
			_, err := files.Put(t.Context(), volume.PutRequest{Target: buildTarget(key), Body: strings.NewReader("")})
			return err
		}
		require.ErrorIs(t, repeatSave("early"), core.ErrNoSpace)
		if err := repeatSave("late"); err == nil {
			violation = errors.New("the repeat of a refused save succeeded")
		} else {
			require.ErrorIs(t, err, core.ErrNoSpace)
		}
	})
	knownbug.Expect(t, violation)
}
