package fsm

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const deliveryPollInterval = 50 * time.Millisecond

// undeliveredRows has the IDs of outbox rows, and the key ranges that contain them.
type undeliveredRows struct {
	ids    map[[16]byte]bool
	ranges []shard.Descriptor
}

// PendingSelector returns those of rows that their receivers are not known to have.
type PendingSelector[Payload any] func(ctx context.Context, rows []Record[Payload]) []Record[Payload]

// WaitForDelivery returns nil once the rows that were in the outbox of any shard at the call are gone. It scans all shards
// once, and then for up to timeout only the ranges that still have such rows. A row outlasts its delivery by the gathering of
// its acknowledgement, so it also counts as gone if selectPending omits it.
func (o Outbox[Payload]) WaitForDelivery(
	ctx context.Context, router *routing.Router, timeout time.Duration, selectPending PendingSelector[Payload],
) error {
	rows, err := o.scanRanges(ctx, router, undeliveredRows{ranges: router.Map().ListRanges(o.kind)}, selectPending)
	for deadline := time.Now().Add(timeout); err == nil && len(rows.ids) > 0; {
		if time.Now().After(deadline) || !core.Sleep(ctx, deliveryPollInterval) {
			return fmt.Errorf("%w: %d outbox rows are undelivered", core.ErrUnavailable, len(rows.ids))
		}
		rows, err = o.scanRanges(ctx, router, rows, selectPending)
	}
	return err
}

// scanRanges reads awaited.ranges in parallel. Unless awaited.ids is nil, it returns only rows that are in it.
func (o Outbox[Payload]) scanRanges(
	ctx context.Context, router *routing.Router, awaited undeliveredRows, selectPending PendingSelector[Payload],
) (undeliveredRows, error) {
	bounds, idsByRange := GetSpan(&shard.Descriptor{Kind: o.kind}, o.Table, 0), make([][][16]byte, len(awaited.ranges))
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(routing.ComputeParallelism(len(awaited.ranges)))
	for position, keys := range awaited.ranges {
		scans.Go(func() error {
			for records, err := range scanRange[Payload](ctx, router, keys, bounds) {
				if err != nil {
					return err
				}
				records = slices.DeleteFunc(records, func(record Record[Payload]) bool {
					return awaited.ids != nil && !awaited.ids[record.ID]
				})
				for _, record := range selectPending(ctx, records) {
					idsByRange[position] = append(idsByRange[position], record.ID)
				}
			}
			return nil
		})
	}
	err, remaining := scans.Wait(), undeliveredRows{ids: map[[16]byte]bool{}}
	for position, ids := range idsByRange {
		if len(ids) > 0 {
			remaining.ranges = append(remaining.ranges, awaited.ranges[position])
		}
		for _, id := range ids {
			remaining.ids[id] = true
		}
	}
	return remaining, err
}
