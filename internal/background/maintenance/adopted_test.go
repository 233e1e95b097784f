package maintenance_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const metadataDirectory = "/data/metadata"

func removeMetadata(t *testing.T, disk, _ vfs.FS) {
	require.NoError(t, disk.RemoveAll(metadataDirectory))
}

func restoreMetadata(t *testing.T, disk, oldDisk vfs.FS) {
	removeMetadata(t, disk, oldDisk)
	_, err := vfs.Clone(oldDisk, disk, metadataDirectory, metadataDirectory)
	require.NoError(t, err)
}

// truncateNewestLog cuts the write-ahead log to the length that it has on oldDisk.
func truncateNewestLog(t *testing.T, disk, oldDisk vfs.FS) {
	names, err := disk.List(metadataDirectory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	path := disk.PathJoin(metadataDirectory, slices.Max(names))
	oldFile, err := oldDisk.Open(path)
	require.NoError(t, err)
	defer oldFile.Close()
	padded, err := io.ReadAll(oldFile)
	require.NoError(t, err)
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(bytes.TrimRight(padded, "\x00"))
	require.NoError(t, err)
}

// Node 0 has the last copies of two files, and the blobs of two deleted ones, when it loses their rows.
func TestBlobsWithoutCatalogRowsAreRestoredOrRemoved(t *testing.T) {
	for name, damageMetadata := range map[string]func(t *testing.T, disk, oldDisk vfs.FS){
		"removed": removeMetadata, "rolled back": restoreMetadata, "truncated": truncateNewestLog,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := nodetest.Start(t, 4, func(config *node.Config) {
					config.Blob.BlockSize, config.EpochInterval, config.DeadTimeout = 4096, time.Second, time.Minute
				})
				time.Sleep(10 * time.Second) // The initial moves install snapshots, which start new logs.
				oldDisk := cluster.Disks[0].CrashClone(vfs.CrashCloneCfg{})
				for _, size := range []int64{1000, 1001, 10_000, 10_001} {
					target, body := volume.Target{Path: core.Path(fmt.Sprint(size))}, bytes.Repeat([]byte{1}, int(size))
					request := volume.PutRequest{Target: target, Body: bytes.NewReader(body), Size: size}
					_, err := cluster.Nodes[0].Volume.Put(t.Context(), request)
					require.NoError(t, err)
				}
				waitForBlobCount(t, cluster, 8)
				require.EqualValues(t, 4, cluster.Nodes[0].Blobs.GetUsage().BlobCount)

				cluster.StopNode(0)
				for _, other := range cluster.Nodes[1:] {
					infos, err := other.Blobs.Scan(blob.Key{}, 4)
					require.NoError(t, err)
					for _, info := range infos {
						require.NoError(t, other.Blobs.Delete([]blob.Key{info.Key}))
					}
				}
				for _, path := range []core.Path{"1001", "10001"} {
					require.NoError(t, cluster.Nodes[1].Volume.Delete(t.Context(), volume.DeleteRequest{Path: path}))
				}
				damageMetadata(t, cluster.Disks[0], oldDisk)
				require.NoError(t, cluster.StartNode(0))
				waitForBlobCount(t, cluster, 4)
			})
		})
	}
}

// A node that is removed for the loss of its address gets no deletions, so only its audit removes the blob.
func TestAdoptedBlobIsRemovedByALaterAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 4, func(config *node.Config) {
			config.Blob.BlockSize, config.EpochInterval = 4096, time.Second
		})
		oldDisk := cluster.Disks[0].CrashClone(vfs.CrashCloneCfg{})
		request := volume.PutRequest{
			Target: volume.Target{Path: "a"}, Body: bytes.NewReader(make([]byte, 10_000)), Size: 10_000,
		}
		_, err := cluster.Nodes[0].Volume.Put(t.Context(), request)
		require.NoError(t, err)
		cluster.StopNode(0)
		restoreMetadata(t, cluster.Disks[0], oldDisk)
		require.NoError(t, cluster.StartNode(0))
		time.Sleep(30 * time.Second)
		usage := cluster.Nodes[0].Blobs.GetUsage()
		require.Equal(t, []int64{1, 0}, []int64{usage.BlobCount, usage.PendingCount})

		cluster.StopNode(0)
		replacement := cluster.AddDisk(vfs.NewCrashableMem())
		cluster.Addresses[replacement], cluster.Addresses[0] = cluster.Addresses[0], cluster.Addresses[replacement]
		joinsSecondNode := func(config *node.Config) { config.JoinAddresses = cluster.Addresses[1:2] }
		require.NoError(t, cluster.StartNode(replacement, joinsSecondNode))
		time.Sleep(30 * time.Second)
		require.NoError(t, cluster.StartNode(0))
		time.Sleep(30 * time.Second)
		require.Zero(t, cluster.Nodes[0].Blobs.GetUsage().BlobCount)
	})
}

func TestAdoptedBlobsOfMisplacedContentAreConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 30
		cluster := nodetest.Start(t, 4, func(config *node.Config) {
			config.Blob.BlockSize, config.EpochInterval = 4096, time.Second
		})
		time.Sleep(10 * time.Second)
		oldDisk := cluster.CopyDisk(0)
		for fileIndex := range fileCount {
			putFile(t, cluster.Nodes[0], fileIndex)
		}
		waitForBlobCount(t, cluster, 2*fileCount)

		// Without space on the other hosts, the content stays misplaced during the adoption.
		restartOthers := func(options ...nodetest.Option) {
			for _, nodeIndex := range []int{2, 3} {
				cluster.StopNode(nodeIndex)
				require.NoError(t, cluster.StartNode(nodeIndex, options...))
				time.Sleep(10 * time.Second)
			}
		}
		restartOthers(func(config *node.Config) {
			config.FS, config.Blob.ReserveBytes = fullDiskFS{config.FS}, 1<<40
		})
		cluster.StopNode(0)
		restoreMetadata(t, cluster.Disks[0], oldDisk)
		require.NoError(t, cluster.StartNode(0, func(config *node.Config) { config.Host = "host-1" }))
		time.Sleep(time.Minute)
		restartOthers(func(config *node.Config) { config.FS = fullDiskFS{config.FS} })
		waitForBlobCount(t, cluster, 2*fileCount)
	})
}
