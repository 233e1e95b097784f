package volume_test

import (
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// The removal of an unlisted blob raises the watermark while one host hashes for 5 s, and the other for 10 s.
func TestFencedDuplicateIsVerifiedOnce(t *testing.T) {
	var isSlow atomic.Bool
	var slowerHost atomic.Value
	runCluster(t, func(c testCluster) {
		data := generateData(4<<20 + 1000)
		c.putFile(0, "old", data)
		holders, others := c.splitByReplica(data)
		slowerHost.Store(fmt.Sprint("host-", holders[0]))
		isSlow.Store(true)
		defer isSlow.Store(false)
		start, outcome := time.Now(), make(chan error, 1)
		go func() {
			_, err := c.getVolume(others[0]).Put(c.Context(), newPut("new", data))
			outcome <- err
		}()
		time.Sleep(time.Second)
		blobs, unlisted := c.Nodes[others[1]].Blobs, generateData(100)
		key := blob.Key{Fingerprint: sha256.Sum256(unlisted), ID: core.NewID[core.BlobID]()}
		_, err := blobs.PutBlock(key, blob.NewRawBlock(unlisted))
		require.NoError(c, err)
		time.Sleep(6 * time.Second)
		require.ErrorIs(c, blobs.CheckPresence(key), core.ErrContentMissing)
		require.NoError(c, <-outcome)
		require.InDelta(c, 10, time.Since(start).Seconds(), 2)
	}, disableScrubber, func(config *node.Config) {
		delayBlobReads(config, 500*time.Millisecond, isSlow.Load)
		delayBlobReads(config, 500*time.Millisecond, func() bool { return isSlow.Load() && slowerHost.Load() == config.Host })
	})
}
