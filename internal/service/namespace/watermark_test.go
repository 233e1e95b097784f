package namespace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/shardstub"
)

func TestWatermarkOfThousandsOfShardsRisesWithinThreeSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, target core.Epoch = 3000, 7
		raiseCode := raiseFloorCommand.EncodeCall(fsm.Header{}, new(target)).Operation.Code
		floors := map[shard.ID]core.Epoch{}
		router := shardstub.NewRouter(t, shard.Namespace, int(shardCount),
			func(descriptor shard.Descriptor, operation routing.Operation) codec.Message {
				if operation.Code == raiseCode {
					floors[descriptor.ID] = target
					return &codec.Empty{}
				}
				return &watermarkReport{Floor: floors[descriptor.ID], Watermark: floors[descriptor.ID], End: descriptor.End}
			})
		collector, start := newWatermarkCollector(), time.Now()
		collector.raiseShards(t.Context(), router, target)
		t.Log("duration:", time.Since(start))
		require.Less(t, time.Since(start), 3*time.Second)
		require.Len(t, floors, int(shardCount))
		require.Equal(t, target, collector.watermark)
	})
}
