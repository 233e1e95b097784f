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
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestMigrationSurvivesCrashAtEveryStep(t *testing.T) {
	directory := extractFixture(t, "testdata/format-1-under-load.zip")
	synctest.Test(t, func(t *testing.T) {
		disks := loadDisks(t, directory)
		originalFiles := map[string]uint32{}
		hashFiles(t, disks[0], "/data", originalFiles)
		// An image takes about 30 MB, so only the distinct ones are kept.
		images, isCaptured := map[int]*vfs.MemFS{}, map[string]bool{}
		stepCount := visitStartSteps(t, cloneDisk(disks[0]), func(step int, captureImage func() *vfs.MemFS) {
			image, files := captureImage(), map[string]uint32{}
			hashFiles(t, image, "/data", files)
			if files["/data/FORMAT"] == originalFiles["/data/FORMAT"] {
				assert.Equal(t, originalFiles, files, "step %d changed a directory that format 1 accepts", step)
			}
			if description := fmt.Sprint(files); !isCaptured[description] {
				images[step], isCaptured[description] = image, true
			}
		})
		require.Greater(t, stepCount, 20)
		expected := recoverNode(t, cloneDisk(disks[0]))
		require.Positive(t, expected.pendingRefCount, "the fixture must leave pending refs to resolve")
		for step, image := range images {
			require.Equal(t, expected, recoverNode(t, image), "step %d", step)
			delete(images, step)
		}

		for index, disk := range disks {
			stepCount := visitStartSteps(t, cloneDisk(disk), func(int, func() *vfs.MemFS) {})
			visitStartSteps(t, disk, func(step int, captureImage func() *vfs.MemFS) {
				if step == stepCount*(index+1)/(len(disks)+1) {
					disks[index] = captureImage()
				}
			})
			require.NotSame(t, disk, disks[index])
		}
		verifyFixture(t, directory, disks, true)
	})
}

// startIsolatedNode returns a cluster of one node on disk, which has applied its logs.
func startIsolatedNode(t *testing.T, disk *vfs.MemFS, injector errorfs.InjectorFunc) *nodetest.Cluster {
	defer synctest.Wait()
	return nodetest.StartEmpty(t, 1, func(config *node.Config) { config.FS = errorfs.Wrap(disk, injector) })
}

// visitStartSteps starts a node on disk, and calls visit before each of its writes and syncs.
// captureImage returns what a kill leaves before a write, and what a power cut leaves before a sync.
func visitStartSteps(
	t *testing.T, disk *vfs.MemFS, visit func(step int, captureImage func() *vfs.MemFS),
) (stepCount int) {
	var mu sync.Mutex
	startIsolatedNode(t, disk, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData:
			visit(stepCount, func() *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) })
			stepCount++
		case op.Kind == errorfs.OpFileClose || op.Kind == errorfs.OpMkdirAll: // neither changes a file
		case op.Kind.ReadOrWrite() == errorfs.OpIsWrite:
			visit(stepCount, func() *vfs.MemFS { return cloneDisk(disk) })
			stepCount++
		}
		return nil
	}).StopNode(0)
	return stepCount
}

// pendingRefPrefix starts the keys of the pending refs of format 1.
var pendingRefPrefix = []byte{byte(shard.Index), byte(3 | fsm.Partitioned | fsm.WithID)}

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
	checksum := crc32.NewIEEE()
	_, err = io.Copy(checksum, file)
	require.NoError(t, err)
	checksums[path] = checksum.Sum32()
}
