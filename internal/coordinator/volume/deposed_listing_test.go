package volume_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

// A deposed leader tells a save to wait for a claim. The blobs that its successor lists were corrupt before that save.
func TestMissOnDeposedIndexLeaderMakesNoUnverifiedBlobTrusted(t *testing.T) {
	var isSlow atomic.Bool
	runCluster(t, func(c testCluster) {
		data := generateData(4<<20 + 1000)
		time.Sleep(2 * time.Minute)
		deposed := c.waitForIndexLeader(data, -1)
		linkContent := func(path core.Path) error {
			link := newLink(path, data)
			link.Claimant, link.MaxWait = string(path), 25*time.Second
			_, err := c.getVolume(deposed).Link(c.Context(), link)
			return err
		}
		require.ErrorIs(c, linkContent("first"), core.ErrContentMissing) // sets the route to the leader
		time.Sleep(5 * time.Second)                                      // An idle leader is slow to notice the loss of its quorum.
		c.isolateNode(deposed)
		c.putFile(deposed+1, "original", data)
		require.Equal(c, 2, c.CorruptAllBlobs(data))
		isSlow.Store(true)
		defer isSlow.Store(false)

		require.True(c, leadsContent(c.Nodes[deposed], data), "the deposed leader has stepped down")
		holderErr := make(chan error, 1)
		go func() { holderErr <- linkContent("holder") }()
		time.Sleep(time.Millisecond)
		time.AfterFunc(100*time.Millisecond, c.Network.Heal)
		require.ErrorIs(c, linkContent("waiter"), core.ErrContentMissing)
		require.ErrorIs(c, <-holderErr, core.ErrContentMissing)
	}, disableScrubber, useSmallBlocks, func(config *node.Config) { delayBlobReads(config, 5*time.Second, isSlow.Load) })
}

// The first save seals its bytes after the timeout. The second then needs no verdict, because three hosts have replicas.
func TestSlowlyVerifiedContentIsUploadedOnlyUntilItHasTheMargin(t *testing.T) {
	data := generateData(4 << 20)
	runWithSlowReplicas(t, data, false, 5*time.Second, func(c testCluster, coordinator int) {
		firstErr := make(chan error, 1)
		go func() {
			_, err := c.getVolume(coordinator).Put(c.Context(), newPut("first", data))
			firstErr <- err
		}()
		time.Sleep(5 * time.Second)
		require.True(c, c.putFile(coordinator+1, "second", data).Deduplicated)
		require.NoError(c, <-firstErr)
	}, useSmallBlocks, func(config *node.Config) { config.Maintenance.ReclaimDelay = 2 * time.Minute }) // needs no renewal
}
