package index

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/shardstub"
)

type emptyCatalog struct{ Catalog }

func (emptyCatalog) SumKeys(_, _ blob.Bucket) (blob.KeySums, error) { return blob.KeySums{}, nil }

func TestInventoryCallsThousandsOfShardsOnceAndInParallel(t *testing.T) {
	const shardCount, unavailableShard = 3000, 2500
	for _, outage := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			start, answerCount := time.Now(), 0
			router := shardstub.NewRouter(t, shard.Index, shardCount,
				func(descriptor shard.Descriptor, _ routing.Operation) codec.Message {
					if descriptor.ID == unavailableShard && time.Since(start) < outage {
						return nil
					}
					answerCount++
					sum := bucketSum{Bucket: uint32(blob.FindBucket(DecodeKey(descriptor.Start))), Sum: 1}
					return &sumsResponse{Sums: []bucketSum{sum}, End: descriptor.End, RowCount: 1}
				})
			inventory := Inventory{Router: router, Catalog: emptyCatalog{}, Pause: 20 * time.Millisecond}
			buckets, err := inventory.findDifferingBuckets(t.Context())
			require.NoError(t, err)
			t.Log("duration:", time.Since(start))
			require.Less(t, time.Since(start), outage+15*time.Second)
			require.Len(t, buckets, shardCount)
			require.Equal(t, shardCount, answerCount)
			require.EqualValues(t, shardCount, inventory.RowCount)
		})
	}
}
