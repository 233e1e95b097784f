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

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// listingTimeout is far below the time after which a conversion adds a third replica.
const listingTimeout = 2 * time.Second

func runLargeCluster(t *testing.T, test func(c testCluster), options ...nodetest.Option) {
	synctest.Test(t, func(t *testing.T) {
		c := testCluster{t, nodetest.Start(t, 8, options...)}
		c.WaitForBalancedLeaders()
		test(c)
	})
}

// delayBlobSyncs adds getDelay to each fsync of the blob store of a host.
func delayBlobSyncs(getDelay func(config *node.Config) time.Duration) nodetest.Option {
	return func(config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
			if isSync && strings.Contains(op.Path, "/blobs/") {
				time.Sleep(getDelay(config))
			}
			return nil
		}))
	}
}

func TestNewContentSurvivesTwoLostHostsSoonAfterItsSave(t *testing.T) {
	for name, test := range map[string]struct {
		size          int
		isDigestFirst bool
	}{"small": {1000, false}, "streamed to three hosts": {3 << 20, true}, "pulled by a third host": {3 << 20, false}} {
		t.Run(name, func(t *testing.T) {
			runLargeCluster(t, func(c testCluster) {
				data := generateData(test.size)
				request := newPut("file", data)
				request.Fingerprint, request.MaySkipBody = sha256.Sum256(data), test.isDigestFirst
				_, err := c.getVolume(0).Put(c.Context(), request)
				require.NoError(c, err)
				time.Sleep(listingTimeout)
				holders, others := c.splitByReplica(data)
				require.Len(c, holders, 3)
				c.StopNode(holders[0])
				c.StopNode(holders[1])
				c.requireContent(others[0], "file", data)
			})
		})
	}
}

func TestSaveDoesNotWaitForOneSlowBlobHost(t *testing.T) {
	var slowHost atomic.Value
	var delayedCount atomic.Int64
	runLargeCluster(t, func(c testCluster) {
		slowHost.Store("host-0") // Its coordinator prefers it.
		defer time.Sleep(time.Minute)
		defer slowHost.Store("")
		data, start := generateData(100<<10), time.Now() // too large for an offer
		c.putFile(0, "file", data)
		require.Less(c, time.Since(start), hedge.MinDelay)

		time.Sleep(listingTimeout)
		require.NotZero(c, delayedCount.Load())
		holders, _ := c.splitByReplica(data)
		require.Len(c, holders, 3)
		require.NotContains(c, holders, 0, "a hedge must replace the slow host")
	}, delayBlobSyncs(func(config *node.Config) time.Duration {
		if slowHost.Load() != config.Host {
			return 0
		}
		delayedCount.Add(1)
		return 5 * time.Second
	}))
}

// Only the two hosts of the second zone are slow, and less so than the delay of a hedge.
func TestSaveWaitsForASecondZone(t *testing.T) {
	const syncDelay = 10 * time.Millisecond
	assignZone := func(config *node.Config) {
		config.Zone = fmt.Sprint("zone-", slices.Contains([]string{"host-6", "host-7"}, config.Host))
	}
	runLargeCluster(t, func(c testCluster) {
		for count := range 16 {
			start := time.Now()
			c.putFile(0, "file", generateData(1000+count))
			require.GreaterOrEqual(c, time.Since(start), syncDelay)
		}
	}, assignZone, delayBlobSyncs(func(config *node.Config) time.Duration {
		if config.Zone == "zone-true" {
			return syncDelay
		}
		return 0
	}))
}

func TestDuplicateOfFreshLargeContentReadsNoBlob(t *testing.T) {
	var readCount atomic.Int64
	runLargeCluster(t, func(c testCluster) {
		data := generateData(3 << 20)
		c.putFile(0, "old", data) // caches an entry with two replicas
		time.Sleep(listingTimeout)
		readCount.Store(0)
		require.True(c, c.putFile(0, "new", data).Deduplicated)
		require.Zero(c, readCount.Load())
	}, disableScrubber, countBlobReads(&readCount))
}
