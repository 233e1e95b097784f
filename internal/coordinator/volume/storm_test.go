package volume_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// switchedDelayer is a callDelayer that has no effect until isSlow is set.
type switchedDelayer struct {
	rpc.Transport
	method string
	isSlow *atomic.Bool
}

func (d switchedDelayer) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if d.isSlow.Load() && bytes.Contains(request, []byte(d.method)) {
		core.Sleep(ctx, 1800*time.Millisecond)
	}
	return d.Transport.Call(ctx, address, request)
}

// runStorm saves data saveCount times, one save each interval. It returns the number of failures, and the highest
// number of blobs that the nodes held when one of every 20 saves ended.
func (c testCluster) runStorm(data []byte, saveCount int, interval time.Duration) (failureCount, maxBlobCount int) {
	var mu sync.Mutex
	var savers sync.WaitGroup
	for index := range saveCount {
		savers.Go(func() {
			time.Sleep(time.Duration(index) * interval)
			_, err := c.getVolume(index).Put(c.Context(), newPut(core.Path(fmt.Sprint(index)), data))
			blobCount := 0
			for position := 0; position < len(c.Nodes) && index%20 == 0; position++ {
				infos, _ := c.Nodes[position].Blobs.Scan(blob.Key{}, 2*saveCount)
				blobCount += len(infos)
			}
			mu.Lock()
			defer mu.Unlock()
			if maxBlobCount = max(maxBlobCount, blobCount); err != nil {
				failureCount++
			}
		})
	}
	savers.Wait()
	return failureCount, maxBlobCount
}

func TestStormOfNewContentOnSlowHostsSealsOnceForEachNode(t *testing.T) {
	var isSlow atomic.Bool
	runCluster(t, func(c testCluster) {
		isSlow.Store(true)
		failureCount, maxBlobCount := c.runStorm(generateData(100), 5000, 0)
		require.Zero(c, failureCount)
		require.Positive(c, maxBlobCount)
		require.LessOrEqual(c, maxBlobCount, len(c.Nodes)*len(c.Nodes), "a slow seal may try every host")
	}, func(config *node.Config) {
		config.Transport = switchedDelayer{config.Transport, "content.Put", &isSlow}
	})
}

func TestDuplicatesOfUnconfirmedContentAddFewBlobs(t *testing.T) {
	var isSlow atomic.Bool
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		c.putFile(0, "first", data)
		isSlow.Store(true)
		_, maxBlobCount := c.runStorm(data, 200, 100*time.Millisecond)
		require.Positive(c, maxBlobCount)
		require.LessOrEqual(c, maxBlobCount, 8+2*len(c.Nodes)+8, "the limit, one seal of each node, and repair copies")
		isSlow.Store(false)
		c.waitForConvergence()
		require.True(c, c.putFile(1, "last", data).Deduplicated)
	}, func(config *node.Config) {
		config.Transport = switchedDelayer{config.Transport, "content.Probe", &isSlow}
	})
}

func TestHolderOfAClaimDoesNotWaitForItsWaiters(t *testing.T) {
	runCluster(t, func(c testCluster) {
		time.Sleep(2 * time.Minute) // A leader that moves would forget the claim.
		data := generateData(100)
		fingerprint := core.Fingerprint(sha256.Sum256(data))
		ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
		var background sync.WaitGroup
		defer background.Wait()
		defer cancel()
		background.Go(func() {
			for count := int64(1); core.Sleep(ctx, 50*time.Millisecond); count++ {
				index.NewClient(c.Nodes[0].Router).RenewClaim(ctx, fingerprint, "holder", count*index.ClaimProgressBytes)
			}
		})
		time.Sleep(time.Second)
		waiterErr := make(chan error, 1)
		background.Go(func() {
			_, err := c.getVolume(0).Put(ctx, newPut("waiter", data))
			waiterErr <- err
		})
		time.Sleep(5 * time.Second)
		require.Empty(c, waiterErr)
		request := newPut("holder", data)
		request.HeldClaims = map[core.Fingerprint]string{fingerprint: "holder"}
		_, err := c.getVolume(0).Put(ctx, request)
		require.NoError(c, err)
		require.NoError(c, <-waiterErr)
	})
}
