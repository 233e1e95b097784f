package volume_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// saveCalls counts the calls of a cluster that precede a link.
type saveCalls struct {
	offerCount, otherCount atomic.Int64
	// isOfferLost holds a func(address string) bool, if some offers get no answer.
	isOfferLost atomic.Value
}

type saveCallTransport struct {
	rpc.Transport
	calls *saveCalls
}

func (t saveCallTransport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	switch {
	case upload.IsOfferRequest(request):
		t.calls.offerCount.Add(1)
		if isLost, _ := t.calls.isOfferLost.Load().(func(string) bool); isLost != nil && isLost(address) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
	case index.IsClaimRequest(request), probe.IsProbeRequest(request), upload.IsPutRequest(request):
		t.calls.otherCount.Add(1)
	}
	return t.Transport.Call(ctx, address, request)
}

// runOfferCluster calls test once the shards of eight nodes have all their voters.
func runOfferCluster(t *testing.T, test func(testCluster, *saveCalls), options ...nodetest.Option) {
	calls := &saveCalls{}
	runLargeCluster(t, func(c testCluster) {
		time.Sleep(2 * time.Minute)
		// Without a delay, a Commit can overtake the third offer of its save.
		c.Network.SetFaults(rpctest.Faults{MinDelay: 100 * time.Microsecond, MaxDelay: 100 * time.Microsecond})
		test(c, calls)
	}, append(options, disableScrubber, func(config *node.Config) {
		config.Transport = saveCallTransport{config.Transport, calls}
		config.Maintenance.ReclaimDelay = 2 * time.Minute
	})...)
}

func (c testCluster) countBlobs() (count int64) {
	for _, member := range c.Nodes {
		count += member.Blobs.GetUsage().BlobCount
	}
	return count
}

func TestOfferReplacesTheLookupTheSealAndTheProbe(t *testing.T) {
	runOfferCluster(t, func(c testCluster, calls *saveCalls) {
		data := generateData(1000)
		require.False(c, c.putFile(0, "new", data).Deduplicated)
		_, err := c.getVolume(1).Link(c.Context(), newLink("by-hash", data))
		require.NoError(c, err)
		time.Sleep(35 * time.Second) // The followers apply the last entry.
		calls.otherCount.Store(0)
		for coordinator := 2; coordinator < len(c.Nodes); coordinator++ {
			require.True(c, c.putFile(coordinator, "duplicate", data).Deduplicated)
			require.False(c, c.putFile(coordinator, "other", generateData(coordinator)).Deduplicated)
		}
		require.Zero(c, calls.otherCount.Load())
		time.Sleep(listingTimeout)
		require.EqualValues(c, 3*(len(c.Nodes)-1), c.countBlobs())
		c.waitForConvergence()
		c.requireContent(1, "duplicate", data)
	})
}

func TestOnlySmallBodiesOfVersion5AreOffered(t *testing.T) {
	runOfferCluster(t, func(c testCluster, calls *saveCalls) {
		c.putFile(0, "file", generateData(1000))
		c.RaiseVersion()
		c.putFile(0, "file", generateData(64<<10+1))
		require.Zero(c, calls.offerCount.Load())
		c.putFile(0, "file", generateData(64<<10))
		require.NotZero(c, calls.offerCount.Load())
	}, nodetest.WithVersion(core.Version4))
}

func TestOfferOfContentOnOtherHostsSealsNothing(t *testing.T) {
	runOfferCluster(t, func(c testCluster, calls *saveCalls) {
		puts := make([]volume.BufferedPut, 8)
		for position := range puts {
			puts[position].Path, puts[position].Data = core.Path(fmt.Sprint(position)), generateData(100+position)
		}
		c.requireSaved(c.getVolume(0).PutAll(c.Context(), puts))
		time.Sleep(5 * time.Second)
		for _, put := range puts {
			require.True(c, c.putFile(1, "duplicate", put.Data).Deduplicated)
		}
		require.NotZero(c, calls.offerCount.Load())
		require.EqualValues(c, 3*len(puts), c.countBlobs())
	})
}

func TestConcurrentOffersOfOneContentListOneUpload(t *testing.T) {
	runOfferCluster(t, func(c testCluster, _ *saveCalls) {
		c.Network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: 3 * time.Millisecond})
		for round := range 12 {
			var uploadCount atomic.Int64
			var savers sync.WaitGroup
			data, start := generateData(100+round), time.Now()
			for saver := range 3 * len(c.Nodes) {
				savers.Go(func() {
					result, err := c.getVolume(saver).Put(c.Context(), newPut(core.Path(fmt.Sprint(saver)), data))
					if assert.NoError(c, err) && !result.Deduplicated {
						uploadCount.Add(1)
					}
				})
			}
			savers.Wait()
			require.EqualValues(c, 1, uploadCount.Load(), "round %d", round)
			require.Less(c, time.Since(start), 400*time.Millisecond, "round %d", round)
		}
		c.waitForConvergence()
	})
}

func TestOfferHealsDamagedReplicas(t *testing.T) {
	runOfferCluster(t, func(c testCluster, _ *saveCalls) {
		data := generateData(1000)
		c.putFile(0, "old", data)
		time.Sleep(5 * time.Second)
		require.Equal(c, 3, c.CorruptAllBlobs(data))
		require.False(c, c.putFile(1, "new", data).Deduplicated)
		c.requireContent(2, "old", data)
	})
}

func TestOfferDoesNotRelyOnOneIntactReplica(t *testing.T) {
	runOfferCluster(t, func(c testCluster, calls *saveCalls) {
		data := generateData(1000)
		c.putFile(0, "old", data)
		time.Sleep(5 * time.Second)
		holders, others := c.splitByReplica(data)
		c.corruptReplicas(data, holders[1:])
		calls.offerCount.Store(0)
		c.putFile(others[len(others)-1], "new", data)
		require.GreaterOrEqual(c, c.countIntactCopies(data), 2)
		require.NotZero(c, calls.offerCount.Load())
	})
}

func TestSaveContinuesAfterLostOffers(t *testing.T) {
	for lostCount, maxDuration := range map[int]time.Duration{1: 10 * time.Millisecond, 2: 200 * time.Millisecond, 3: 1100 * time.Millisecond} {
		t.Run(fmt.Sprint(lostCount), func(t *testing.T) {
			runOfferCluster(t, func(c testCluster, calls *saveCalls) {
				known := generateData(1000)
				c.putFile(0, "known", known)
				time.Sleep(5 * time.Second)
				holders, others := c.splitByReplica(known)
				calls.isOfferLost.Store(func(address string) bool {
					return slices.ContainsFunc(holders[:lostCount], func(holder int) bool { return c.Addresses[holder] == address })
				})
				coordinator, data := others[len(others)-1], findContentOfSameGroup(known)
				require.Less(c, measureDuration(func() { require.True(c, c.putFile(coordinator, "duplicate", known).Deduplicated) }), maxDuration)
				require.Less(c, measureDuration(func() { c.putFile(coordinator, "new", data) }), maxDuration)
				time.Sleep(listingTimeout)
				newHolders, _ := c.splitByReplica(data)
				require.Len(c, newHolders, 3)
				c.waitForConvergence()
			})
		})
	}
}

// findContentOfSameGroup returns new content that is offered to the hosts of known.
func findContentOfSameGroup(known []byte) []byte {
	expected := sha256.Sum256(known)
	for count := 0; ; count++ {
		data := fmt.Append(nil, "content ", count)
		if actual := sha256.Sum256(data); actual[0] == expected[0] && actual[sha256.Size-1] == expected[sha256.Size-1] {
			return data
		}
	}
}
