package volume_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

func disableScrubber(config *node.Config) { config.Blob.ScrubInterval = 24 * time.Hour }

func (c testCluster) corruptReplicas(data []byte, holders []int) {
	for _, holder := range holders {
		require.Equal(c, 1, c.CorruptBlobs(holder, data))
	}
}

func TestDuplicateUploadReplacesCorruptReplicas(t *testing.T) {
	for _, size := range []int{1000, 2<<20 + 1000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runCluster(t, func(c testCluster) {
				for corruptCount := 1; corruptCount <= 2; corruptCount++ {
					data := generateData(size + 100*corruptCount)
					c.putFile(0, "old", data)
					holders, others := c.splitByReplica(data)
					c.corruptReplicas(data, holders[:corruptCount])
					require.False(c, c.putFile(others[0], "new", data).Deduplicated)
					c.waitForConvergence()
					c.requireContent(others[1], "old", data)
				}
			}, disableScrubber)
		})
	}
}

func TestSaveByHashRequestsTheBytesOfCorruptContent(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(1000)
		c.putFile(0, "old", data)
		holders, others := c.splitByReplica(data)
		c.corruptReplicas(data, holders)
		link := newLink("new", data)
		link.CanUpload = true
		_, err := c.getVolume(others[0]).Link(c.Context(), link)
		require.ErrorIs(c, err, core.ErrContentMissing)
	}, disableScrubber)
}

func TestUploadOutlastsASlowVerificationOfCorruptReplicas(t *testing.T) {
	var isSlow atomic.Bool
	delayBlobReads := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSlow.Load() && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/blobs/") {
			time.Sleep(6 * time.Second)
		}
		return nil
	})
	runCluster(t, func(c testCluster) {
		data := generateData(4<<20 + 1000)
		c.putFile(0, "old", data)
		holders, others := c.splitByReplica(data)
		c.corruptReplicas(data, holders)
		isSlow.Store(true)
		start := time.Now()
		require.False(c, c.putFile(others[0], "new", data).Deduplicated)
		require.InDelta(c, 15, time.Since(start).Seconds(), 3, "the save must end before the verification")
		time.Sleep(time.Minute)
		isSlow.Store(false)
		c.waitForConvergence()
		c.requireContent(others[1], "old", data)
	}, disableScrubber, func(config *node.Config) { config.FS = errorfs.Wrap(config.FS, delayBlobReads) })
}
