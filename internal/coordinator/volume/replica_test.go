package volume_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// splitByReplica returns the indexes of the nodes that the entry of data lists, and those of the others.
func (c testCluster) splitByReplica(data []byte) (holders, others []int) {
	return c.splitByReplicaOn(0, data)
}

func (c testCluster) splitByReplicaOn(caller int, data []byte) (holders, others []int) {
	entry, err := index.NewClient(c.Nodes[caller].Router).Lookup(c.Context(), sha256.Sum256(data))
	require.NoError(c, err)
	for position, member := range c.Nodes {
		if slices.ContainsFunc(entry.Replicas, func(replica core.Location) bool {
			return replica.Node == member.ID()
		}) {
			holders = append(holders, position)
		} else {
			others = append(others, position)
		}
	}
	return holders, others
}

// contentBlocker fails streams and the calls of package content to some nodes, but not shard calls.
type contentBlocker struct {
	rpc.Transport
	isBlocked func(address string) bool
}

func (b contentBlocker) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if b.isBlocked(address) && bytes.Contains(request, []byte("content.")) {
		return nil, rpc.ErrNotSent
	}
	return b.Transport.Call(ctx, address, request)
}

func (b contentBlocker) OpenStream(ctx context.Context, address string) (rpc.FrameStream, error) {
	if b.isBlocked(address) {
		return nil, rpc.ErrNotSent
	}
	return b.Transport.OpenStream(ctx, address)
}

func runClusterWithBlocker(t *testing.T, test func(c testCluster, setBlocked func(positions ...int))) {
	var blocked atomic.Value
	blocked.Store(map[string]bool{})
	runCluster(t, func(c testCluster) {
		test(c, func(positions ...int) {
			addresses := map[string]bool{}
			for _, position := range positions {
				addresses[c.Addresses[position]] = true
			}
			blocked.Store(addresses)
		})
	}, func(config *node.Config) {
		config.Blob.ScrubInterval = 24 * time.Hour
		config.Transport = contentBlocker{
			config.Transport, func(address string) bool { return blocked.Load().(map[string]bool)[address] },
		}
	})
}

func TestUnreachableContentIsMissingOnlyForCallerThatCanUpload(t *testing.T) {
	runClusterWithBlocker(t, func(c testCluster, setBlocked func(...int)) {
		time.Sleep(2 * time.Minute)
		var data []byte
		var holders, others []int
		// An index leader with a replica of its own could repair the content.
		for size := 100; data == nil || slices.Contains(holders, c.waitForIndexLeader(data, -1)); size++ {
			data = generateData(size)
			c.putFile(size, "a", data)
			holders, others = c.splitByReplica(data)
		}
		setBlocked(holders...)
		coordinator, link := c.getVolume(others[0]), newLink("b", data)
		_, err := coordinator.Link(c.Context(), link)
		require.ErrorIs(c, err, core.ErrUnavailable)
		require.NotErrorIs(c, err, core.ErrContentMissing)
		_, err = coordinator.Copy(c.Context(), "a", func(core.File) (volume.Target, error) { return link.Target, nil })
		require.ErrorIs(c, err, core.ErrUnavailable)
		link.Claimant = "b"
		_, err = coordinator.Link(c.Context(), link)
		require.ErrorIs(c, err, core.ErrContentMissing)
		c.putFile(others[0], "b", data)
		c.requireContent(others[1], "a", data)
	})
}

func TestContentIsLostOnlyOnceItsHostsAreRemoved(t *testing.T) {
	runClusterWithBlocker(t, func(c testCluster, setBlocked func(...int)) {
		data := generateData(100)
		c.putFile(0, "a", data)
		time.Sleep(2 * time.Minute)
		holders, others := c.splitByReplica(data)
		checkContent := func() error { return c.getVolume(others[0]).CheckContent(c.Context(), sha256.Sum256(data)) }
		setBlocked(holders[0])
		require.NoError(c, checkContent())
		setBlocked(holders...)
		require.ErrorIs(c, checkContent(), core.ErrUnavailable)

		lost := []core.NodeID{c.Nodes[holders[0]].ID(), c.Nodes[holders[1]].ID()}
		c.StopNode(holders[0])
		c.StopNode(holders[1])
		_, err := c.Nodes[others[0]].ForceRecovery(c.Context(), lost)
		require.NoError(c, err)
		time.Sleep(10 * time.Second)
		require.ErrorContains(c, checkContent(), "every replica")
	})
}

// visitCopies calls visit with the file and the offset of each intact copy of data below path.
func visitCopies(t *testing.T, disk vfs.FS, path string, data []byte, visit func(vfs.File, int64)) {
	info, err := disk.Stat(path)
	require.NoError(t, err)
	if info.IsDir() {
		names, err := disk.List(path)
		require.NoError(t, err)
		for _, name := range names {
			visitCopies(t, disk, disk.PathJoin(path, name), data, visit)
		}
		return
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	stored, err := io.ReadAll(file)
	require.NoError(t, err)
	if offset := bytes.Index(stored, data); offset >= 0 {
		visit(file, int64(offset))
	}
}

func (c testCluster) countIntactCopies(data []byte) (count int) {
	for _, disk := range c.Disks {
		visitCopies(c.T, disk, "/data/blobs", data, func(vfs.File, int64) { count++ })
	}
	return count
}

func TestReadAloneRepairsCorruptReplica(t *testing.T) {
	for _, size := range []int{5000, 3 << 20} {
		for _, isLocal := range []bool{true, false} {
			t.Run(fmt.Sprintf("size=%d,local=%t", size, isLocal), func(t *testing.T) {
				runClusterWithBlocker(t, func(c testCluster, setBlocked func(...int)) {
					data := generateData(size)
					c.putFile(0, "a", data)
					holders, others := c.splitByReplica(data)
					visitCopies(c.T, c.Disks[holders[0]], "/data/blobs", data, func(file vfs.File, offset int64) {
						_, err := file.WriteAt([]byte{^data[size-1]}, offset+int64(size-1))
						require.NoError(c, err)
					})
					time.Sleep(15 * time.Second)
					require.Equal(c, 1, c.countIntactCopies(data), "the replica was repaired before the read")

					// Without access to the intact replica, the read must meet the corrupt block.
					setBlocked(holders[1])
					coordinator := others[0]
					if isLocal {
						coordinator = holders[0]
					}
					_, reader, err := c.getVolume(coordinator).Get(c.Context(), "a", nil)
					if err == nil {
						_, err = io.ReadAll(reader)
						require.NoError(c, reader.Close())
					}
					require.ErrorIs(c, err, core.ErrUnavailable)
					setBlocked()
					time.Sleep(15 * time.Second)
					require.Equal(c, 2, c.countIntactCopies(data))
					c.requireContent(coordinator, "a", data)
				})
			})
		}
	}
}
