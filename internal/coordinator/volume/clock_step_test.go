package volume_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestClockStepsNeitherAgeNorMisrankAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offsets []*atomic.Int64
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			offset := &atomic.Int64{}
			offsets = append(offsets, offset)
			config.Clock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		})
		saveFile := func(path core.Path) core.File {
			files := cluster.Nodes[0].Volume
			_, err := files.Put(t.Context(), volume.PutRequest{Target: volume.Target{Path: path}, Body: strings.NewReader("")})
			require.NoError(t, err)
			file, err := files.Stat(t.Context(), path)
			require.NoError(t, err)
			return file
		}
		for _, offset := range offsets { // One of these is the leader's.
			time.Sleep(time.Minute)
			offset.Store(int64(time.Hour))
			file := saveFile("one fast clock")
			require.WithinDuration(t, time.Now(), file.Modified.Time(), 2*time.Second)
			require.WithinDuration(t, time.Now(), file.GetLastWrite().Time(), 2*time.Second)
			offset.Store(0)
		}
		time.Sleep(time.Minute)
		for _, offset := range offsets {
			offset.Store(int64(time.Hour))
		}
		file := saveFile("all clocks stepped")
		require.WithinDuration(t, time.Now().Add(time.Hour), file.GetLastWrite().Time(), 2*time.Second)
	})
}
