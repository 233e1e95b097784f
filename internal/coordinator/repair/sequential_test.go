package repair_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const (
	pageSize      = 4096
	diskDirectory = "/disk"
)

// cachingFS counts the reads of a disk's files that a page cache could not answer.
type cachingFS struct {
	vfs.FS
	missCount   *atomic.Int64
	cachedPages sync.Map
	isUnmounted atomic.Bool
}

type cachedFile struct {
	vfs.File
	fs   *cachingFS
	path string
}

func (f *cachingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.isUnmounted.Load() && strings.HasPrefix(path, diskDirectory) {
		return nil, fs.ErrNotExist
	}
	file, err := f.FS.Open(path, options...)
	if err != nil || !strings.HasPrefix(path, diskDirectory) {
		return file, err
	}
	return cachedFile{File: file, fs: f, path: path}, nil
}

func (f cachedFile) ReadAt(destination []byte, offset int64) (int, error) {
	isMiss := false
	for page := offset / pageSize; page*pageSize < offset+int64(len(destination)); page++ {
		_, isCached := f.fs.cachedPages.LoadOrStore(fmt.Sprint(f.path, page), nil)
		isMiss = isMiss || !isCached
	}
	if isMiss {
		f.fs.missCount.Add(1)
	}
	return f.File.ReadAt(destination, offset)
}

// saveFilesInFirstShard saves count random files of size bytes, whose entries share one index shard.
func saveFilesInFirstShard(t *testing.T, n *node.Node, count, size int) (fingerprints []core.Fingerprint) {
	random, body := rand.NewChaCha8([32]byte{}), make([]byte, size)
	for len(fingerprints) < count {
		_, _ = random.Read(body)
		if fingerprint := sha256.Sum256(body); fingerprint[0] < 16 {
			target := volume.Target{Path: core.Path(fmt.Sprint(len(fingerprints)))}
			_, err := n.Volume.Put(t.Context(), volume.PutRequest{
				Target: target, Body: bytes.NewReader(body), Size: int64(size),
			})
			require.NoError(t, err)
			fingerprints = append(fingerprints, fingerprint)
		}
	}
	return fingerprints
}

func TestRepairReadsSeveralFragmentsForEachSeek(t *testing.T) {
	t.Run("dead node", func(t *testing.T) { checkRepairSeeks(t, false) })
	t.Run("failed disk", func(t *testing.T) { checkRepairSeeks(t, true) })
}

func checkRepairSeeks(t *testing.T, isDiskFailure bool) {
	synctest.Test(t, func(t *testing.T) {
		const blockSize, fileCount, dataCount = 32 << 10, 100, 4
		var missCount atomic.Int64
		var lastFS *cachingFS
		c := nodetest.Start(t, 8, func(config *node.Config) {
			config.FS.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40})
			lastFS = &cachingFS{FS: config.FS, missCount: &missCount}
			config.FS = lastFS
			config.EpochInterval, config.DeadTimeout = time.Second, 10*time.Second
			config.Blob.BlockSize, config.Blob.Disks.Directories = blockSize, []string{diskDirectory}
		})
		fingerprints := saveFilesInFirstShard(t, c.Nodes[0], fileCount, blockSize+1)
		listBlobsOnNode := func(lost core.NodeID) (locations []core.Location, err error) {
			for _, answer := range index.NewClient(c.Nodes[0].Router).LookupEach(t.Context(), fingerprints) {
				if answer.Err != nil {
					return nil, answer.Err
				}
				require.NotNil(t, answer.Entry.Encoding)
				locations = append(locations, answer.Entry.ListLocations()...)
			}
			return slices.DeleteFunc(locations, func(location core.Location) bool { return location.Node != lost }), nil
		}
		lost := c.Nodes[7].ID()
		time.Sleep(30 * time.Second) // for the encodings and the moves
		lostBlobs, err := listBlobsOnNode(lost)
		require.NoError(t, err)
		lostCount := len(lostBlobs)

		missCount.Store(0)
		if isDiskFailure {
			lastFS.isUnmounted.Store(true)
		} else {
			c.StopNode(7)
		}
		c.WaitUntil(func() error {
			listed, err := listBlobsOnNode(lost)
			if replacedCount := len(core.SubtractLocations(lostBlobs, listed)); replacedCount < lostCount {
				time.Sleep(time.Second)
				return fmt.Errorf("%d of %d blobs of node %s are replaced", replacedCount, lostCount, lost)
			}
			return err
		})
		t.Logf("%d seeks for %d fragments", missCount.Load(), dataCount*lostCount)
		require.Positive(t, missCount.Load())
		require.Less(t, missCount.Load(), int64(dataCount*lostCount/2))
	})
}
