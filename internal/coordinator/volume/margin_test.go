package volume_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// redundantContent is stored on more hosts than a link needs.
type redundantContent struct {
	testCluster
	data []byte
	// holders has the index of the node of each of locations, and coordinator has no blob.
	locations   []core.Location
	holders     []int
	coordinator int
	// readCount counts the reads of blobs on all nodes.
	readCount *atomic.Int64
}

func countBlobReads(readCount *atomic.Int64) nodetest.Option {
	return func(config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/blobs/") {
				readCount.Add(1)
			}
			return nil
		}))
	}
}

// runWithMargin stores content of size bytes as three replicas on 4 hosts, or as rs(4,2) on 8.
func runWithMargin(t *testing.T, hostCount, size int, test func(c redundantContent)) {
	synctest.Test(t, func(t *testing.T) {
		c := redundantContent{data: generateData(size), readCount: new(atomic.Int64)}
		c.testCluster = testCluster{t, nodetest.Start(t, hostCount, disableScrubber, countBlobReads(c.readCount))}
		c.putFile(0, "old", c.data)
		links := make([]volume.LinkRequest, redundancy.SharedRefCount)
		for position := range links {
			links[position] = newLink(core.Path(fmt.Sprint("shared/", position)), c.data)
		}
		for _, outcome := range c.getVolume(0).LinkAll(t.Context(), links) {
			require.NoError(t, outcome.Err)
		}
		time.Sleep(time.Minute)
		entry, err := index.NewClient(c.Nodes[0].Router).Lookup(t.Context(), sha256.Sum256(c.data))
		require.NoError(t, err)
		c.locations = entry.ListLocations()
		require.Len(t, c.locations, map[int]int{4: 3, 8: 6}[hostCount])
		for _, location := range c.locations {
			c.holders = append(c.holders, slices.IndexFunc(c.Nodes, func(n *node.Node) bool { return n.ID() == location.Node }))
		}
		for c.coordinator = hostCount - 1; slices.Contains(c.holders, c.coordinator); {
			c.coordinator--
		}
		c.readCount.Store(0)
		test(c)
	})
}

func (c redundantContent) linkContent() error {
	link := newLink("new", c.data)
	link.Claimant = "new"
	_, err := c.getVolume(c.coordinator).Link(c.Context(), link)
	return err
}

func (c testCluster) putVerified(index int, path core.Path, data []byte) (volume.SaveResult, error) {
	return c.getVolume(index).Put(volume.VerifyDuplicates(c.Context()), newPut(path, data))
}

func TestDuplicateWithTheMarginReadsNoBlob(t *testing.T) {
	for _, hostCount := range []int{4, 8} {
		runWithMargin(t, hostCount, 2<<20, func(c redundantContent) {
			require.NoError(c, c.linkContent())
			require.NoError(c, c.getVolume(c.coordinator).VerifyContent(c.Context(), sha256.Sum256(c.data)))
			require.True(c, c.putFile(c.coordinator, "uploaded", c.data).Deduplicated)
			require.Zero(c, c.readCount.Load())
		})
	}
}

func TestDuplicateIsHashedIfAHostOfItsMarginIsSilent(t *testing.T) {
	for _, hostCount := range []int{4, 8} {
		runWithMargin(t, hostCount, 2<<20, func(c redundantContent) {
			c.isolateNode(c.holders[0])
			defer c.Network.Heal()
			require.NoError(c, c.linkContent())
			require.NotZero(c, c.readCount.Load())
		})
	}
}

// The second replica is damaged silently, and the third is the only intact one.
func TestKnownDamageRemovesTheMargin(t *testing.T) {
	runWithMargin(t, 4, 2<<20, func(c redundantContent) {
		c.corruptReplicas(c.data, c.holders[:2])
		key := blob.Key{Fingerprint: sha256.Sum256(c.data), ID: c.locations[0].Blob}
		require.ErrorIs(c, c.Nodes[c.holders[0]].Blobs.VerifyBlob(c.Context(), key, func(int64) {}), core.ErrCorrupt)
		require.NoError(c, c.linkContent())
		c.StopNode(c.holders[2])
		c.requireContent(c.coordinator, "new", c.data)
	})
}

func TestRequiredVerificationReplacesCorruptReplicasThatHaveTheMargin(t *testing.T) {
	runWithMargin(t, 4, 2<<20, func(c redundantContent) {
		c.corruptReplicas(c.data, c.holders)
		result, err := c.putVerified(c.coordinator, "new", c.data)
		require.NoError(c, err)
		require.False(c, result.Deduplicated)
		c.requireContent(c.coordinator, "old", c.data)
	})
}

func TestRequiredVerificationRefusesACopyOfCorruptContent(t *testing.T) {
	runWithMargin(t, 4, 2<<20, func(c redundantContent) {
		c.corruptReplicas(c.data, c.holders)
		_, err := c.getVolume(c.coordinator).Copy(volume.VerifyDuplicates(c.Context()), "old",
			func(core.File) (volume.Target, error) { return volume.Target{Path: "new"}, nil })
		require.ErrorIs(c, err, core.ErrCorrupt)
	})
}

func TestSmallDuplicateDoesNotWaitForAThirdHost(t *testing.T) {
	runWithMargin(t, 4, 16<<10, func(c redundantContent) {
		require.NoError(c, c.linkContent()) // caches the entry
		c.Network.SetBlocked(c.Addresses[c.holders[0]], c.Addresses[c.coordinator], true)
		defer c.Network.Heal()
		start := time.Now()
		require.NoError(c, c.getVolume(c.coordinator).VerifyContent(c.Context(), sha256.Sum256(c.data)))
		require.Less(c, time.Since(start), rpc.SuspicionDelay)
	})
}

func TestBatchOfSmallDuplicatesWithTheMarginReadsNoBlob(t *testing.T) {
	t.Run("fast calls", func(t *testing.T) { requireBatchWithoutReads(t, func(redundantContent) {}) })
	t.Run("slow calls", func(t *testing.T) {
		requireBatchWithoutReads(t, func(c redundantContent) { c.simulateSlowCalls(c.coordinator, 30*time.Millisecond) })
	})
}

func requireBatchWithoutReads(t *testing.T, prepare func(c redundantContent)) {
	runWithMargin(t, 4, 16<<10, func(c redundantContent) {
		prepare(c)
		links := make([]volume.LinkRequest, 64)
		for position := range links {
			links[position] = newLink(core.Path(fmt.Sprint("new/", position)), c.data)
			links[position].CanUpload = true // A copy has no bytes to discard, and hashes nothing.
		}
		c.requireSaved(c.getVolume(c.coordinator).LinkAll(c.Context(), links))
		synctest.Wait()
		require.Zero(c, c.readCount.Load())
	})
}
