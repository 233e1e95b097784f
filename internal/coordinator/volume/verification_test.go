package volume_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

func disableScrubber(config *node.Config) { config.Blob.ScrubInterval = 24 * time.Hour }

// corruptFiles flips one bit in each copy of data under path, and returns the number of copies.
func (c testCluster) corruptFiles(disk vfs.FS, path string, data []byte) (count int) {
	info, err := disk.Stat(path)
	require.NoError(c, err)
	if info.IsDir() {
		names, err := disk.List(path)
		require.NoError(c, err)
		for _, name := range names {
			count += c.corruptFiles(disk, disk.PathJoin(path, name), data)
		}
		return count
	}
	if info.Size() < int64(len(data)) {
		return 0
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(c, err)
	defer file.Close()
	stored, tail := make([]byte, info.Size()), data[len(data)-32:]
	_, err = file.ReadAt(stored, 0)
	require.NoError(c, err)
	offset := bytes.Index(stored, tail)
	if offset < 0 {
		return 0
	}
	_, err = file.WriteAt([]byte{tail[0] ^ 1}, int64(offset))
	require.NoError(c, errors.Join(err, file.Sync()))
	return 1
}

func (c testCluster) corruptReplicas(data []byte, holders []int) {
	for _, holder := range holders {
		require.Equal(c, 1, c.corruptFiles(c.Disks[holder], "/data/blobs", data))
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
