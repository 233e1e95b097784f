package volume_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// useSmallBlocks makes a verification take 16 reads for each MiB.
func useSmallBlocks(config *node.Config) { config.Blob.BlockSize = 64 << 10 }

func (c testCluster) lookUpReplicas(data []byte) []core.Location {
	entry, err := index.NewClient(c.Nodes[0].Router).Lookup(c.Context(), sha256.Sum256(data))
	require.NoError(c, err)
	return entry.Replicas
}

// listEightReplicas saves the stored data again, while its verification is too slow for a link or a trim.
func (c testCluster) listEightReplicas(coordinator int, data []byte) {
	for count := range 3 {
		_, err := c.putVerified(coordinator, core.Path(fmt.Sprint("surplus/", count)), data)
		require.NoError(c, err)
	}
	require.Len(c, c.lookUpReplicas(data), 8)
}

func TestUploadIsKeptIfEightUnverifiedReplicasAreCorrupt(t *testing.T) {
	data := generateData(2<<20 + 1000)
	var isSlow atomic.Bool
	runCluster(t, func(c testCluster) {
		c.putFile(0, "old", data)
		isSlow.Store(true)
		defer isSlow.Store(false)
		c.listEightReplicas(0, data)
		require.Equal(c, 8, c.CorruptAllBlobs(data))

		time.AfterFunc(20*time.Second, func() { isSlow.Store(false) })
		_, err := c.putVerified(1, "new", data)
		require.ErrorIs(c, err, core.ErrUnavailable)
		result, err := c.putVerified(1, "new", data)
		require.NoError(c, err)
		require.False(c, result.Deduplicated)
		c.requireContent(2, "new", data)
	}, disableScrubber, useSmallBlocks, func(config *node.Config) { delayBlobReads(config, 5*time.Second, isSlow.Load) })
}

func TestUploadBesideEightUnverifiedReplicasAddsNone(t *testing.T) {
	data := generateData(2 << 20)
	runWithSlowReplicas(t, data, false, 5*time.Second, func(c testCluster, coordinator int) {
		c.listEightReplicas(coordinator, data)
		request := newPut("new", data)
		request.Fingerprint, request.MaySkipBody = sha256.Sum256(data), true
		_, err := c.getVolume(coordinator).Put(volume.VerifyDuplicates(c.Context()), request)
		require.ErrorIs(c, err, core.ErrUnavailable)
		require.ErrorContains(c, err, "8 replicas")
		require.Len(c, c.lookUpReplicas(data), 8)
	}, useSmallBlocks)
}

// Two saves time out on corrupt replicas. One seals, and the other waits for it, but cannot confirm the new replicas.
func TestWaiterOfASealDoesNotLinkToOlderUnverifiedReplicas(t *testing.T) {
	var mu sync.Mutex
	var oldReplicas []core.Location
	var unreadablePaths []string
	var isSealSlow atomic.Bool
	injectFaults := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink && strings.Contains(op.Path, "/blobs/") && isSealSlow.Load() {
			time.Sleep(time.Second)
		}
		if op.Kind != errorfs.OpFileReadAt || !strings.Contains(op.Path, "/blobs/") {
			return nil
		}
		mu.Lock()
		isOld := slices.ContainsFunc(oldReplicas, func(replica core.Location) bool {
			return strings.Contains(op.Path, replica.Blob.String())
		})
		if oldReplicas != nil && !isOld && len(unreadablePaths) < 2 && !slices.Contains(unreadablePaths, op.Path) {
			unreadablePaths = append(unreadablePaths, op.Path)
		}
		isUnreadable := slices.Contains(unreadablePaths, op.Path)
		mu.Unlock()
		if isOld {
			time.Sleep(5 * time.Second)
		} else if isUnreadable {
			return syscall.EIO
		}
		return nil
	})
	runCluster(t, func(c testCluster) {
		data := generateData(4<<20 + 1000)
		c.putFile(0, "old", data)
		holders, others := c.splitByReplica(data)
		c.corruptReplicas(data, holders)
		replicas := c.lookUpReplicas(data)
		mu.Lock()
		oldReplicas = replicas
		mu.Unlock()

		outcomes := make(chan volume.SaveOutcome, 2)
		for _, path := range []core.Path{"first", "second"} {
			go func() {
				result, err := c.putVerified(others[0], path, data)
				outcomes <- volume.SaveOutcome{SaveResult: result, Err: err}
			}()
			time.Sleep(500 * time.Millisecond)
		}
		isSealSlow.Store(true)
		for _, outcome := range []volume.SaveOutcome{<-outcomes, <-outcomes} {
			require.NoError(c, outcome.Err)
			require.False(c, outcome.Deduplicated)
		}
		time.Sleep(2 * time.Minute)
		c.requireContent(others[1], "second", data)
	}, disableScrubber, func(config *node.Config) { config.FS = errorfs.Wrap(config.FS, injectFaults) })
}

func TestWaiterOfAClaimLinksToTheUnverifiedUpload(t *testing.T) {
	var isSlow atomic.Bool
	runCluster(t, func(c testCluster) {
		time.Sleep(2 * time.Minute) // A leader that moves would forget the claim.
		data := generateData(4<<20 + 1000)
		isSlow.Store(true)
		defer isSlow.Store(false)
		linkContent := func(path core.Path) error {
			link := newLink(path, data)
			link.Claimant, link.MaxWait = string(path), 25*time.Second
			_, err := c.getVolume(0).Link(c.Context(), link)
			return err
		}
		require.ErrorIs(c, linkContent("holder"), core.ErrContentMissing)
		waiterErr := make(chan error, 1)
		go func() { waiterErr <- linkContent("waiter") }()
		time.Sleep(500 * time.Millisecond)
		c.putFile(1, "holder", data)
		require.NoError(c, <-waiterErr)
	}, disableScrubber, func(config *node.Config) { delayBlobReads(config, 5*time.Second, isSlow.Load) })
}
