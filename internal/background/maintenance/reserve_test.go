package maintenance_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

func TestFailedDeletesLeaveTheReserveToOtherDeletes(t *testing.T) {
	runWithSpace(t, 3, nil, func(t *testing.T, c *spaceCluster) {
		files, expires := c.Nodes[0].Volume, core.NewTimestamp(time.Now().Add(time.Hour))
		buildDelete := func(path core.Path, attempt volume.Attempt) volume.DeleteRequest {
			return volume.DeleteRequest{
				Path: path, Idempotency: volume.Idempotency{Key: "key", Expires: expires, Attempt: attempt},
			}
		}
		saveFiles := func(paths ...core.Path) {
			for _, path := range paths {
				_, err := c.saveBody(path, strings.NewReader(""), 0)
				require.NoError(t, err)
			}
		}
		saveFiles("stored", "conditional")
		c.setFreeBytes(-reserveBytes/2, 0, 1, 2)
		requests := make([]volume.DeleteRequest, 33<<10)
		for index := range requests {
			requests[index] = buildDelete(core.Path(fmt.Sprint(index)), volume.UnknownAttempt)
		}
		require.ErrorIs(t, files.DeleteAll(t.Context(), requests[:32<<10])[0], core.ErrNotFound)
		files.DeleteAll(t.Context(), requests[32<<10:])

		shortKey := volume.Idempotency{Key: "short", Expires: core.NewTimestamp(time.Now().Add(2 * time.Minute))}
		conditional := buildDelete("conditional", volume.UnknownAttempt)
		conditional.Precondition.MustNotExist = true
		for _, test := range []struct {
			request  volume.DeleteRequest
			expected error
		}{
			{requests[0], core.ErrNotFound},
			{buildDelete("stored", volume.UnknownAttempt), nil},
			{buildDelete("stored", volume.RepeatedAttempt), nil},
			{buildDelete("absent", volume.UnknownAttempt), core.ErrUnavailable},
			{buildDelete("absent", volume.FirstAttempt), core.ErrNotFound},
			{volume.DeleteRequest{Path: "absent"}, core.ErrNotFound},
			{volume.DeleteRequest{Path: "absent", Idempotency: shortKey}, core.ErrNotFound},
			{conditional, core.ErrUnavailable},
		} {
			require.ErrorIs(t, files.Delete(t.Context(), test.request), test.expected, "%+v", test.request)
		}
		c.setFreeBytes(capacityBytes/2, 0, 1, 2)
		saveFiles("absent")
		err := files.Delete(t.Context(), buildDelete("absent", volume.UnknownAttempt))
		require.NoError(t, err, "the failure was recorded")
	})
}
