package namespace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/shardstub"
)

func TestUsageCacheCallsOnlyChangedShardsAndAFixedNumberOfOthers(t *testing.T) {
	for _, shardCount := range []int{256, 3000} {
		synctest.Test(t, func(t *testing.T) {
			callCount, bytesByStart, unavailable := 0, map[shard.Key]int64{}, shard.ID(0)
			router := shardstub.NewRouter(t, shard.Namespace, shardCount,
				func(descriptor shard.Descriptor, operation routing.Operation) codec.Message {
					if callCount++; descriptor.ID == unavailable {
						return nil
					}
					response := &usageResponse{ShardEnd: watermarkReport{End: descriptor.End}.getEnd()}
					response.Total.LogicalBytes = bytesByStart[operation.Key]
					return response
				})
			cache, all := NewClient(router).NewUsageCache(), []core.Path{""}
			measureBytes := func(exactPrefixes, changedPaths []core.Path) int64 {
				callCount = 0
				return cache.Measure(t.Context(), all, exactPrefixes, changedPaths)[""].LogicalBytes
			}
			shards := router.Map().List(shard.Namespace)
			bytesByStart[shards[200].Start] = 1
			require.EqualValues(t, 1, measureBytes(nil, nil))
			require.EqualValues(t, 1, measureBytes(nil, nil))
			require.LessOrEqual(t, callCount, refreshPartCount)

			bytesByStart[shards[200].Start], bytesByStart[shards[220].Start] = 10, 100
			require.EqualValues(t, 10, measureBytes(nil, []core.Path{core.Path(shards[200].Start) + "file"}))
			require.LessOrEqual(t, callCount, refreshPartCount+2)
			require.EqualValues(t, 110, measureBytes(all, nil))

			bytesByStart[shards[220].Start] = 0 // which no node reports
			for range shardCount/refreshPartCount + 2 {
				time.Sleep(refreshInterval)
				measureBytes(nil, nil)
				require.LessOrEqual(t, callCount, refreshPartCount)
			}
			require.EqualValues(t, 10, measureBytes(nil, nil))
			for range minActiveRefreshCount {
				time.Sleep(refreshInterval)
				measureBytes(nil, nil)
			}
			require.Equal(t, idleRefreshPartCount, callCount)

			bytesByStart[shards[200].Start], unavailable = 20, shards[200].ID
			require.Empty(t, cache.Measure(t.Context(), all, nil, []core.Path{core.Path(shards[200].Start)}))
			unavailable = 0
			require.EqualValues(t, 20, measureBytes(nil, nil))
		})
	}
}
