package admin_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/node"
)

func TestStatusReportsTheAgeOfTheEncodingBacklog(t *testing.T) {
	const stallDuration = 150 * time.Second
	var stallsReads atomic.Bool
	runWithCluster(t, 8, func(t *testing.T, f *fixture) {
		f.saveSamples()
		stallsReads.Store(true)
		time.Sleep(stallDuration)
		status := fetchJSON[schema.Status](f, "GET /v1/status")
		stallsReads.Store(false)
		require.InDelta(t, stallDuration.Seconds(), status.EncodingBacklogSeconds, 20)
		require.Contains(t, fmt.Sprint(status.Summary), "the oldest was saved 2 min ago")

		f.waitForConvergence()
		require.Zero(t, f.fetchRedundancy().EncodingBacklogSeconds)
	}, func(config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			for op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/blobs/") && stallsReads.Load() {
				time.Sleep(time.Second)
			}
			return nil
		}))
	})
}
