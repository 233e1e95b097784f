package volume_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestSlowCoordinatorClockShortensNoLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowClock, nodeCount := func() time.Time { return time.Now().Add(-25 * time.Hour) }, 0
		slow := nodetest.Start(t, 3, func(config *node.Config) {
			if nodeCount++; nodeCount == 3 {
				config.Clock = slowClock
			}
		}).Nodes[2]
		request := volume.PutRequest{Body: strings.NewReader("")}
		request.Path, request.Attributes.Expires = core.HiddenPrefix+"lease", core.NewTimestamp(slowClock().Add(time.Hour))
		saved, err := slow.Volume.Put(t.Context(), request)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(time.Hour), saved.File.Attributes.Expires.Time(), time.Minute)
		time.Sleep(10 * time.Second)
		stored, err := slow.Volume.Stat(t.Context(), request.Path)
		require.NoError(t, err)
		require.Equal(t, saved.File.Attributes.Expires, stored.Attributes.Expires)
	})
}
