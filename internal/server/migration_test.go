//go:build linux

package server

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestMigrationSurvivesCrashAtEveryStep(t *testing.T) {
	directory := extractFixture(t, "testdata/format-1-under-load.zip")
	synctest.Test(t, func(t *testing.T) {
		disks := loadDisks(t, directory)
		originalFiles := map[string]uint32{}
		hashFiles(t, disks[0], "/data", originalFiles)
		images := captureStart(t, cloneDisk(disks[0]))
		require.Greater(t, len(images), 20)
		expected := recoverNode(t, cloneDisk(disks[0]))
		require.Positive(t, expected.pendingRefCount, "the fixture must leave pending refs to resolve")
		isTested := map[string]bool{}
		for step, image := range images {
			files := map[string]uint32{}
			hashFiles(t, image, "/data", files)
			if isTested[fmt.Sprint(files)] {
				continue
			}
			isTested[fmt.Sprint(files)] = true
			if files["/data/FORMAT"] == originalFiles["/data/FORMAT"] {
				require.Equal(t, originalFiles, files, "step %d changed a directory that format 1 accepts", step)
			}
			require.Equal(t, expected, recoverNode(t, image), "step %d", step)
		}

		for index, disk := range disks {
			images := captureStart(t, disk)
			disks[index] = images[len(images)*(index+1)/(len(disks)+1)]
		}
		verifyFixture(t, directory, disks)
	})
}

// startIsolatedNode returns a cluster of one node on disk, which has applied its logs.
func startIsolatedNode(t *testing.T, disk *vfs.MemFS, injector errorfs.InjectorFunc) *nodetest.Cluster {
	defer synctest.Wait()
	return nodetest.StartEmpty(t, 1, func(config *node.Config) { config.FS = errorfs.Wrap(disk, injector) })
}

// captureStart starts a node on disk, and returns what a kill leaves before each of its writes, and
// what a power cut leaves before each of its syncs.
func captureStart(t *testing.T, disk *vfs.MemFS) (images []*vfs.MemFS) {
	var mu sync.Mutex
	startIsolatedNode(t, disk, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData:
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
		case op.Kind == errorfs.OpFileClose || op.Kind == errorfs.OpMkdirAll: // neither changes a file
		case op.Kind.ReadOrWrite() == errorfs.OpIsWrite:
			images = append(images, cloneDisk(disk))
		}
		return nil
	}).StopNode(0)
	return images
}

// pendingRefPrefix starts the keys of the pending refs of format 1.
var pendingRefPrefix = []byte{byte(shard.Index), byte(3 | shard.Partitioned | shard.WithID)}

// nodeContents is what a node has once it has started.
type nodeContents struct {
	id              core.NodeID
	blobs           []blob.Info
	shardRows       map[string]string
	pendingRefCount int
}

func recoverNode(t *testing.T, disk *vfs.MemFS) nodeContents {
	cluster := startIsolatedNode(t, disk, func(errorfs.Op) error { return nil })
	recovered := cluster.Nodes[0]
	report, err := recovered.Blobs.Audit(t.Context(), true)
	require.NoError(t, err)
	require.Zero(t, report)
	contents := nodeContents{id: recovered.ID(), shardRows: map[string]string{}}
	contents.blobs, err = recovered.Blobs.Scan(blob.Key{}, int(recovered.Blobs.GetUsage().BlobCount)+1)
	require.NoError(t, err)
	cluster.StopNode(0)

	db, err := database.Open(database.Config{
		FS: disk, Directory: "/data/metadata", MemTableBytes: 2 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer db.Close()
	err = database.Scan(db, []byte{byte(shard.Control)}, []byte{byte(shard.Index) + 1}, func(key, value []byte) error {
		contents.shardRows[string(key)] = string(value)
		if bytes.HasPrefix(key, pendingRefPrefix) {
			contents.pendingRefCount++
		}
		return nil
	})
	require.NoError(t, err)
	return contents
}

// hashFiles adds the checksums of the files below path, other than the unfinished FORMAT file.
func hashFiles(t *testing.T, disk vfs.FS, path string, checksums map[string]uint32) {
	names, err := disk.List(path)
	if err == nil || path == "/data/FORMAT.tmp" {
		for _, name := range names {
			hashFiles(t, disk, disk.PathJoin(path, name), checksums)
		}
		return
	}
	file, err := disk.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	checksums[path] = crc32.ChecksumIEEE(data)
}
