package fsm

import (
	"context"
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

func TestWaitForDeliveryRescansOnlyTheRangesWithEarlierRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, busyShard, deliveryDelay = 3000, 2000, time.Second
		outbox, start := NewOutbox[core.RefID](shard.Namespace, OutboxTable), time.Now()
		callCounts := map[shard.ID]int{}
		router := shardstub.NewRouter(t, shard.Namespace, shardCount,
			func(descriptor shard.Descriptor, _ routing.Operation) codec.Message {
				callCounts[descriptor.ID]++
				page := &scanResponse{End: descriptor.End}
				if descriptor.ID == busyShard {
					// A later row replaces the first one.
					row := Row{Table: OutboxTable, Key: descriptor.Start, ID: [16]byte{byte(min(time.Since(start)/deliveryDelay, 1))}}
					page.Rows = []RawRow{{Key: row.AppendKey(nil, shard.Namespace), Value: codec.Encode(&core.RefID{})}}
				}
				return page
			})
		selectAll := func(_ context.Context, rows []Record[core.RefID]) []Record[core.RefID] { return rows }
		require.NoError(t, outbox.WaitForDelivery(t.Context(), router, 10*time.Second, selectAll))
		t.Log("duration:", time.Since(start))
		require.GreaterOrEqual(t, time.Since(start), deliveryDelay)
		require.Less(t, time.Since(start), deliveryDelay+4*shardstub.RoundTripTime)
		require.Len(t, callCounts, shardCount)
		for id, callCount := range callCounts {
			require.Equal(t, id == busyShard, callCount > 1, "shard %d", id)
		}
		require.ErrorIs(t, outbox.WaitForDelivery(t.Context(), router, time.Second, selectAll), core.ErrUnavailable)
		selectNone := func(context.Context, []Record[core.RefID]) []Record[core.RefID] { return nil }
		require.NoError(t, outbox.WaitForDelivery(t.Context(), router, time.Second, selectNone))
	})
}
