package content

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

func TestSlowVerificationOutlivesTheFenceOfItsBlobs(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		c.preferSecondNode()
		content, target := c.saveData(c.generateData(largeSize)), c.nodes[4]
		c.readDelay.Store(int64(50 * time.Millisecond))
		const laterEpoch = 100
		go func() {
			for target.readCount.Load() < 5 {
				time.Sleep(time.Millisecond)
			}
			pending, _ := target.Store.ListPending(blob.Key{}, 1)
			_ = target.Store.Delete([]blob.Key{pending[0].Key})
			c.getEncoder(content).Endpoint.Epochs().Observe(laterEpoch)
		}()
		encoding, epoch, err := c.nodes[0].Encode(t.Context(), content, testScheme, listTargets(testScheme))
		require.NoError(t, err)
		require.EqualValues(t, laterEpoch, epoch)
		key := blob.Key{Fingerprint: content.Fingerprint, ID: encoding.Fragments[3].Blob}
		require.NoError(t, target.Store.CheckPresence(key))
		time.Sleep(blobrpc.IdleTimeout)
	})
}

func TestEncodingReadsNothingOverTheNetwork(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		content := c.saveData(c.generateData(largeSize))
		c.countSentBytes()
		c.encodeContent(content, testScheme)
		require.Less(t, c.countSentBytes(), int64(testBlockSize))
	})
}

func TestEncodingAvoidsAndMarksADamagedLocalReplica(t *testing.T) {
	for _, isCompressible := range []bool{false, true} {
		runWithEachSize(t, 10, func(t *testing.T, c *testCluster, data []byte) {
			if isCompressible {
				data = c.generateCompressibleData(len(data))
			}
			content := c.saveData(data)
			encoder := c.getEncoder(content)
			encoder.corruptFiles(t, int64(len(data)/2))
			encoding, _, err := c.nodes[9].Encode(t.Context(), content, testScheme, listTargets(testScheme))
			require.NoError(t, err)
			require.EqualValues(t, 1, encoder.Store.GetUsage().CorruptCount)
			content.Replicas, content.Encoding = nil, &encoding
			require.NoError(t, c.nodes[9].verifyRead(content))
		})
	}
}

func TestEncodingOfDamagedReplicasReportsTheLoss(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		content := c.saveData(c.generateData(largeSize))
		for _, replica := range content.Replicas {
			c.nodes[replica.Node-1].corruptFiles(t, largeSize/2)
		}
		_, _, err := c.nodes[9].Encode(t.Context(), content, testScheme, listTargets(testScheme))
		require.ErrorIs(t, err, core.ErrContentMissing)
	})
}

func TestEncodingFailsIfAHostStoresOtherBytes(t *testing.T) {
	for _, index := range []int{1, testScheme.CountBlobs() - 1} {
		runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
			c.preferSecondNode()
			content, target := c.saveData(c.generateData(largeSize)), c.nodes[index+1]
			c.readDelay.Store(int64(10 * time.Millisecond))
			var corruption sync.WaitGroup
			defer corruption.Wait()
			corruption.Go(func() {
				for target.readCount.Load() == 0 {
					time.Sleep(time.Millisecond)
				}
				target.corruptFiles(t, 5*testBlockSize)
			})
			_, _, err := c.nodes[9].Encode(t.Context(), content, testScheme, listTargets(testScheme))
			require.ErrorIs(t, err, core.ErrUnavailable)
			require.False(t, core.IsLost(err))
			require.ErrorContains(t, err, "does not match its hash")
		})
	}
}

func TestSecondSealOfSmallFragmentIsReadBack(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
		c.preferSecondNode()
		content, target := c.saveData(c.generateData(smallSize)), c.nodes[4]
		if target.Self == c.thirdHost { // The test needs an unused store.
			target = c.nodes[5]
		}
		c.readDelay.Store(int64(target.Endpoint.Epochs().Interval() / 3))
		go func() {
			for target.Store.GetUsage().BlobCount < 2 {
				time.Sleep(time.Millisecond)
			}
			sealed, _ := target.Store.Scan(blob.Key{}, 2)
			first, _ := target.Store.GetPosition(sealed[0].Key)
			second, _ := target.Store.GetPosition(sealed[1].Key)
			target.corruptFiles(t, max(first.Offset, second.Offset))
		}()
		_, _, err := c.nodes[9].Encode(t.Context(), content, testScheme, listTargets(testScheme))
		require.ErrorContains(t, err, "does not match its hash")
	})
}
