package maintenance_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const (
	capacityBytes, reserveBytes = 1 << 30, 1 << 20
	spaceBlockSize              = 16 << 10
)

// spaceFS reports a fixed free space for the data directory, and empty disks.
type spaceFS struct {
	vfs.FS
	// freeBytes excludes the reserve, and is negative if that is in use.
	freeBytes   atomic.Int64
	lacksInodes atomic.Bool
	// loggedBytes counts the writes to the write-ahead logs.
	loggedBytes atomic.Int64
}

type countedFile struct {
	vfs.File
	writtenBytes *atomic.Int64
}

func (f countedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.writtenBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (s *spaceFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: capacityBytes}
	if strings.HasPrefix(path, "/data") {
		usage.AvailBytes = uint64(reserveBytes + s.freeBytes.Load())
	}
	usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	return usage, nil
}

func (s *spaceFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if s.lacksInodes.Load() && strings.Contains(path, "uploads") {
		return nil, syscall.ENOSPC
	}
	file, err := s.FS.Create(path, category)
	if err == nil && strings.HasSuffix(path, ".log") {
		file = countedFile{file, &s.loggedBytes}
	}
	return file, err
}

type spaceCluster struct {
	*nodetest.Cluster
	t           *testing.T
	fileSystems []*spaceFS
	random      *rand.ChaCha8
}

func runWithSpace(
	t *testing.T, nodeCount int, diskDirectories []string, test func(*testing.T, *spaceCluster),
	options ...nodetest.Option,
) {
	synctest.Test(t, func(t *testing.T) {
		c := &spaceCluster{t: t, random: rand.NewChaCha8([32]byte{})}
		c.Cluster = nodetest.Start(t, nodeCount, append(options, func(config *node.Config) {
			files := &spaceFS{FS: config.FS}
			files.freeBytes.Store(capacityBytes / 2)
			config.FS, c.fileSystems = files, append(c.fileSystems, files)
			config.EpochInterval, config.DeadTimeout = time.Second, 10*time.Second
			config.Blob.BlockSize, config.Blob.ReserveBytes = spaceBlockSize, reserveBytes
			config.Blob.Disks.Directories = diskDirectories
		})...)
		test(t, c)
	})
}

// setFreeBytes returns once the membership has the new values.
func (c *spaceCluster) setFreeBytes(freeBytes int64, nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		c.fileSystems[nodeIndex].freeBytes.Store(freeBytes)
	}
	time.Sleep(5 * time.Second)
}

func (c *spaceCluster) saveBody(path core.Path, body io.Reader, size int64) (core.Fingerprint, error) {
	request := volume.PutRequest{Target: volume.Target{Path: path}, Body: body, Size: size}
	saved, err := c.Nodes[0].Volume.Put(c.t.Context(), request)
	return saved.File.Fingerprint, err
}

func (c *spaceCluster) saveRandomFiles(fileCount int, size int64) (fingerprints []core.Fingerprint) {
	for range fileCount {
		fingerprint, err := c.saveBody(core.Path(fmt.Sprint(c.random.Uint64())), io.LimitReader(c.random, size), size)
		require.NoError(c.t, err)
		fingerprints = append(fingerprints, fingerprint)
	}
	return fingerprints
}

// findNode returns -1 for a stopped node.
func (c *spaceCluster) findNode(id core.NodeID) int {
	return slices.IndexFunc(c.Nodes, func(n *node.Node) bool { return n != nil && n.ID() == id })
}

// waitForScheme waits until running nodes hold each content under expected, and returns the holders of the last.
func (c *spaceCluster) waitForScheme(expected core.Scheme, fingerprints ...core.Fingerprint) (nodeIndexes []int) {
	c.t.Helper()
	running := c.Nodes[slices.IndexFunc(c.Nodes, func(n *node.Node) bool { return n != nil })]
	for _, fingerprint := range fingerprints {
		c.WaitUntil(func() error {
			stored, _, err := running.LocateContent(c.t.Context(), fingerprint)
			nodeIndexes = nil
			for _, location := range stored.ListLocations() {
				nodeIndexes = append(nodeIndexes, c.findNode(location.Node))
			}
			isComplete := len(nodeIndexes) == expected.CountBlobs() && !slices.Contains(nodeIndexes, -1)
			if err == nil && (stored.GetScheme() != expected || !isComplete) {
				err = fmt.Errorf("scheme %s on the nodes %v, expected %s", stored.GetScheme(), nodeIndexes, expected)
			}
			return err
		})
	}
	return nodeIndexes
}

func (c *spaceCluster) listOtherNodes(nodeIndexes []int) (others []int) {
	for nodeIndex := range c.Nodes {
		if !slices.Contains(nodeIndexes, nodeIndex) {
			others = append(others, nodeIndex)
		}
	}
	return others
}

var sixFragments = core.Scheme{DataCount: 4, ParityCount: 2}

func TestEncodingAvoidsFullDataDirectories(t *testing.T) {
	runWithSpace(t, 9, []string{"/disk"}, func(t *testing.T, c *spaceCluster) {
		c.setFreeBytes(0, 5, 6, 7, 8)
		holders := c.waitForScheme(core.Scheme{DataCount: 3, ParityCount: 2}, c.saveRandomFiles(3, spaceBlockSize)...)
		require.ElementsMatch(t, []int{0, 1, 2, 3, 4}, holders)
	})
}

func TestEncodingNeedsOnlyTheSpaceOfItsFragments(t *testing.T) {
	runWithSpace(t, 8, nil, func(_ *testing.T, c *spaceCluster) {
		c.setFreeBytes(3<<19, c.listOtherNodes([]int{0, 1})...)
		c.waitForScheme(sixFragments, c.saveRandomFiles(1, 4<<20)...)
	})
}

func TestEncodingNeedsOnlyTheStoredSize(t *testing.T) {
	runWithSpace(t, 8, nil, func(t *testing.T, c *spaceCluster) {
		c.setFreeBytes(3<<19, c.listOtherNodes([]int{0, 1})...)
		data := make([]byte, 8<<20)
		_, _ = c.random.Read(data[:8*spaceBlockSize])
		fingerprint, err := c.saveBody("sparse", bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		c.waitForScheme(sixFragments, fingerprint)
	})
}

func TestSmallSavesFindTheLastFreeDataDirectories(t *testing.T) {
	runWithSpace(t, 12, []string{"/disk"}, func(_ *testing.T, c *spaceCluster) {
		c.setFreeBytes(0, c.listOtherNodes(nil)...)
		for range 8 { // Each round outlasts the memory of refusals.
			c.setFreeBytes(spaceBlockSize, 10, 11)
			c.saveRandomFiles(1, 100)
		}
	})
}

func TestRebuildReplacesATargetThatRefuses(t *testing.T) {
	runWithSpace(t, 8, nil, func(_ *testing.T, c *spaceCluster) {
		fingerprints := c.saveRandomFiles(1, 8*spaceBlockSize)
		holders := c.waitForScheme(sixFragments, fingerprints...)
		spares := c.listOtherNodes(holders)
		c.fileSystems[spares[0]].lacksInodes.Store(true)
		c.setFreeBytes(capacityBytes/4, spares[1]) // which makes it the second choice
		c.StopNode(holders[0])
		c.waitForScheme(sixFragments, fingerprints...)
	})
}

func TestRebuildFallsBackToANarrowerCode(t *testing.T) {
	runWithSpace(t, 8, nil, func(_ *testing.T, c *spaceCluster) {
		fingerprints := c.saveRandomFiles(1, spaceBlockSize)
		holders := c.waitForScheme(sixFragments, fingerprints...)
		c.setFreeBytes(0, c.listOtherNodes(holders)...)
		c.StopNode(holders[0])
		c.waitForScheme(core.Scheme{DataCount: 3, ParityCount: 2}, fingerprints...)
	})
}

func TestRepairNeedsOnlyTheStoredSize(t *testing.T) {
	runWithSpace(t, 3, nil, func(t *testing.T, c *spaceCluster) {
		const size = 64 * spaceBlockSize
		fingerprint, err := c.saveBody("zeros", bytes.NewReader(make([]byte, size)), size)
		require.NoError(t, err)
		c.setFreeBytes(size/2, 0, 1, 2)
		c.StopNode(0)
		c.waitForScheme(core.NewReplicaScheme(2), fingerprint)
	})
}

func TestBodyOfUnknownSizeFindsTheHostsWithSpace(t *testing.T) {
	runWithSpace(t, 6, nil, func(t *testing.T, c *spaceCluster) {
		for range 20 { // Each round outlasts the memory of refusals.
			c.setFreeBytes(spaceBlockSize/2, 0, 1, 2, 3)
			_, err := c.saveBody("stream", io.LimitReader(c.random, 2*spaceBlockSize), core.UnknownSize)
			require.NoError(t, err)
		}
	})
}

func TestRebalancingMovesNothingBetweenEquallyFullHosts(t *testing.T) {
	runWithSpace(t, 3, nil, func(t *testing.T, c *spaceCluster) {
		c.setFreeBytes(0, 1)
		c.saveRandomFiles(30, 100)
		c.setFreeBytes(capacityBytes/20, 0, 1)
		time.Sleep(100 * time.Second)
		for _, n := range c.Nodes {
			require.Zero(t, n.Repairer.Progress.CopiedBytes.Load())
		}
	})
}

func TestSavesLeaveTheReserveToDeletes(t *testing.T) {
	runWithSpace(t, 3, nil, func(t *testing.T, c *spaceCluster) {
		saveText := func(path core.Path, text string) error {
			_, err := c.saveBody(path, strings.NewReader(text), int64(len(text)))
			return err
		}
		c.setFreeBytes(-reserveBytes/2, 0)
		require.NoError(t, saveText("original", "text"), "one full host refuses no save")
		c.setFreeBytes(-reserveBytes/2, 1)
		require.ErrorIs(t, saveText("duplicate", "text"), core.ErrNoSpace)
		require.ErrorIs(t, saveText("empty", ""), core.ErrNoSpace)
		require.NoError(t, c.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "original"}))

		c.AddNode()
		c.WaitUntil(func() error { return saveText("new", "text") }) // once the voters have moved
	})
}

func TestRecordedRefusalsLeaveTheReserveToDeletes(t *testing.T) {
	runWithSpace(t, 3, nil, func(t *testing.T, c *spaceCluster) {
		files := c.Nodes[0].Volume
		buildTarget := func(key string) volume.Target {
			expires := core.NewTimestamp(time.Now().Truncate(time.Hour).Add(2 * time.Hour))
			return volume.Target{Path: core.Path(key), Idempotency: volume.Idempotency{Key: key, Expires: expires}}
		}
		_, err := files.Put(t.Context(), volume.PutRequest{Target: buildTarget("saved"), Body: strings.NewReader("")})
		require.NoError(t, err)
		c.setFreeBytes(-reserveBytes/2, 0, 1, 2)
		for batchIndex := range 10 {
			refusals := make([]volume.Refusal, 1000)
			for index := range refusals {
				refusals[index] = volume.Refusal{Target: buildTarget(fmt.Sprint(batchIndex, index)), Err: core.ErrNoSpace}
			}
			files.GetIdempotentResults(t.Context(), refusals)
		}
		for key, expected := range map[string]error{"saved": nil, "0 0": core.ErrNoSpace, "new": core.ErrNoSpace} {
			_, err = files.GetIdempotentResult(t.Context(), buildTarget(key), core.ErrNoSpace)
			require.ErrorIs(t, err, expected, key)
			repeat := buildTarget(key)
			repeat.Idempotency.Attempt = volume.RepeatedAttempt
			if _, err = files.GetIdempotentResult(t.Context(), repeat, core.ErrNoSpace); key == "new" {
				expected = core.ErrUnavailable // An earlier attempt may still apply.
			}
			require.ErrorIs(t, err, expected, key)
		}
		c.setFreeBytes(capacityBytes/2, 0, 1, 2)
		_, err = files.Put(t.Context(), volume.PutRequest{Target: buildTarget("new"), Body: strings.NewReader("")})
		require.NoError(t, err, "the refusal was recorded")
	})
}

func TestNodeWithALowReserveMovesBlobsAway(t *testing.T) {
	runWithSpace(t, 3, nil, func(t *testing.T, c *spaceCluster) {
		c.saveRandomFiles(5, 100)
		c.setFreeBytes(capacityBytes/100, 1, 2)
		c.setFreeBytes(-reserveBytes/2, 0)
		time.Sleep(time.Minute)
		require.Zero(t, c.Nodes[0].Blobs.GetUsage().BlobCount, "its shard replicas cannot move, and keep growing")
	})
}

func TestSingleFullVoterWithoutBlobsGetsNoFurtherMetadata(t *testing.T) {
	var violation error
	runWithSpace(t, 3, nil, func(t *testing.T, c *spaceCluster) {
		const pathCount, pathSize = 100, 1000
		c.setFreeBytes(-reserveBytes*9/10, 2)
		initialBytes := c.fileSystems[2].loggedBytes.Load()
		for index := range pathCount {
			_, err := c.saveBody(core.Path(fmt.Sprintf("%0*d", pathSize, index)), strings.NewReader(""), 0)
			require.NoError(t, err)
		}
		time.Sleep(5 * time.Second) // A voter outside the quorum gets its entries later.
		if loggedBytes := c.fileSystems[2].loggedBytes.Load() - initialBytes; loggedBytes > pathCount*pathSize {
			violation = fmt.Errorf("the full node has logged %d more bytes", loggedBytes)
		}
	})
	knownbug.Expect(t, violation)
}

func TestFailedConversionOfDeletedContentIsForgotten(t *testing.T) {
	runWithSpace(t, 8, nil, func(t *testing.T, c *spaceCluster) {
		const size = 3 * spaceBlockSize // Larger content is coded in its upload.
		isFailing := func(n *node.Node) bool { return n.Repairer.HasFailingRepairs() }
		c.WaitForBalancedLeaders()
		_, err := c.saveBody("deleted", io.LimitReader(c.random, size), size)
		require.NoError(t, err)
		for _, files := range c.fileSystems {
			files.lacksInodes.Store(true)
		}
		time.Sleep(30 * time.Second)
		require.True(t, slices.ContainsFunc(c.Nodes, isFailing))
		require.NoError(t, c.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "deleted"}))
		time.Sleep(2 * time.Second)
		for _, files := range c.fileSystems {
			files.lacksInodes.Store(false)
		}
		for saveCount := range 40 {
			c.saveRandomFiles(1, 100) // gets its third replica in a batch
			time.Sleep(250 * time.Millisecond)
			require.False(t, saveCount > 30 && slices.ContainsFunc(c.Nodes, isFailing))
		}
	})
}

func TestDiskDrainUsesTheDataDirectoryIfNoHostCanTakeABlob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 2, func(config *node.Config) {
			config.FS, config.Blob.SmallLimit, config.EpochInterval = fullDiskFS{config.FS}, fileSize-1, time.Second
			config.Blob.Disks.Directories = []string{drainedDirectory, fullDirectory}
		})
		putFile(t, cluster.Nodes[0], 0)
		time.Sleep(time.Minute)
		blobs := cluster.Nodes[0].Blobs
		drained := blobs.ListDisks()[0]
		require.EqualValues(t, 1, drained.BlobCount)
		require.NoError(t, blobs.SetDiskDraining(drained.ID, true))
		cluster.WaitUntil(func() error { return blobs.RemoveDisk(drained.ID) })
		waitForBlobCount(t, cluster, 2)
	})
}
