package namespace

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The paths of a striped range are stored under core.Path.AddStripe, in ordinary shards. The state machine treats such a
// key as any other path, so core.File.Path has the stripe in all rows, and so has the path of a ref in the index. Clients
// get paths without it.
//
// Only a range without rows is striped, so nothing moves. The shards of the stripes first inherit what else the range's
// shard remembers, as in a merge: its floors and its protections.

//go:generate go tool msgp -file stripe.go -o stripe_gen.go -io=false -tests=false -unexported
//msgp:vartuple stripePlan

const (
	// maxStripedRangeCount keeps a descriptor small.
	maxStripedRangeCount = 32
	// maxPlanScanRows and maxStripeScanRows bound the rows that stripePlanQuery and stripeCommand read.
	maxPlanScanRows   = 1 << 20
	maxStripeScanRows = 16 << 10
)

var (
	// inheritCommand returns the end of the shard.
	inheritCommand = fsm.NewCommand[stripePlan, shard.Key](shard.Namespace, 80).RequireVersion(core.Version5)
	// stripePlanQuery covers the keys from the operation's up to that of the request.
	stripePlanQuery = fsm.NewQuery[shard.Key, stripePlan](shard.Namespace, 81).RequireVersion(core.Version5)
	stripeCommand   = fsm.NewCommand[stripePlan, shard.KeyRange](shard.Namespace, fsm.CodeStripe).RequireVersion(core.Version5)
)

// stripePlan is a range without rows, and what its stripes inherit.
type stripePlan struct {
	Keys        shard.KeyRange
	Floors      fsm.Floors
	Protections protectionSet
}

// StripeRange stripes the paths of keys that follow the last row which the shard of keys.Start has there, and returns their
// range. It fails with core.ErrPrecondition if there are none, or if the shard changes meanwhile.
func (c Client) StripeRange(ctx context.Context, keys shard.KeyRange) (shard.KeyRange, error) {
	plan, err := c.prepareStripes(ctx, keys)
	if err != nil {
		return shard.KeyRange{}, err
	}
	return c.commitStripes(ctx, &plan)
}

func (c Client) prepareStripes(ctx context.Context, keys shard.KeyRange) (stripePlan, error) {
	plan, err := stripePlanQuery.Call(ctx, c.router, fsm.Header{Key: keys.Start}, &keys.End)
	if err != nil {
		return plan, err
	}
	_, errs := rangeOperation[stripePlan, shard.Key]{
		callBatch:   inheritCommand.CallBatch,
		newRequest:  func(shard.Key) stripePlan { return plan },
		getShardEnd: func(end shard.Key) shard.Key { return end },
	}.callRanges(ctx, c.router, listStripeRanges(keyRange{plan.Keys.Start, plan.Keys.End}))
	return plan, cmp.Or(errs...)
}

func (c Client) commitStripes(ctx context.Context, plan *stripePlan) (shard.KeyRange, error) {
	return stripeCommand.Call(ctx, c.router, fsm.Header{Key: plan.Keys.Start}, plan)
}

// serveStripePlan reads the rows outside the log, so that stripeCommand reads only those that are added meanwhile.
func serveStripePlan(_ context.Context, reader *fsm.Reader, start shard.Key, end *shard.Key) (stripePlan, error) {
	var setting shardSetting
	reader.GetSetting(&setting)
	keys, err := findEmptyRange(reader, shard.KeyRange{Start: start, End: *end}, maxPlanScanRows)
	return stripePlan{Keys: keys, Floors: reader.GetFloors(), Protections: protectionSet{setting.Version, setting.Policies}}, err
}

// findEmptyRange returns the part of keys after its last row, and before the next striped range or shard.
func findEmptyRange(reader *fsm.Reader, keys shard.KeyRange, maxRowCount int) (shard.KeyRange, error) {
	descriptor := reader.Descriptor()
	empty := shard.KeyRange{Start: keys.Start, End: min(keys.End, getShardEnd(reader), shard.Key(core.StripesPrefix))}
	if striped := shard.ClipRanges(descriptor.StripedRanges, empty.Start, empty.End); len(striped) > 0 {
		empty.End = striped[0].Start
	}
	isPossible := descriptor.Contains(empty.Start) && len(descriptor.StripedRanges) < maxStripedRangeCount
	if isPossible && empty.Start < empty.End {
		for row := range reader.ScanKeys(empty) {
			if maxRowCount--; maxRowCount < 0 {
				break
			}
			empty.Start = max(empty.Start, row.Key+"\x01") // No path contains a NUL byte.
		}
	}
	if !isPossible || maxRowCount < 0 || empty.Start >= empty.End {
		return empty, fmt.Errorf("%w: shard %s cannot stripe a part of the paths from %q to before %q",
			core.ErrPrecondition, descriptor.ID, keys.Start, keys.End)
	}
	return empty, nil
}

func applyInherit(tx *fsm.Transaction, key shard.Key, inherited *stripePlan) (shard.Key, error) {
	tx.RaiseFloors(inherited.Floors)
	return applyProtect(tx, key, &inherited.Protections)
}

func applyStripe(tx *fsm.Transaction, _ shard.Key, plan *stripePlan) (shard.KeyRange, error) {
	var setting shardSetting
	if tx.GetSetting(&setting); !tx.GetFloors().Equal(plan.Floors) || setting.Version != plan.Protections.Version {
		return shard.KeyRange{}, fmt.Errorf("%w: the floors or the protections of shard %s have changed",
			core.ErrPrecondition, tx.Descriptor().ID)
	}
	keys, err := findEmptyRange(&tx.Reader, plan.Keys, maxStripeScanRows)
	if err == nil {
		coverage.Mark("range striped")
		tx.AddStripedRange(keys)
	}
	return keys, err
}

// listStripeRanges returns the range of each stripe that stores the paths in keys.
func listStripeRanges(keys keyRange) []keyRange {
	ranges := make([]keyRange, core.StripeCount)
	for index := range ranges {
		stripe := shard.Key(core.FormatStripe(index))
		ranges[index] = keyRange{stripe + keys.start, stripe + keys.end}
	}
	return ranges
}

// listStripedParts returns the stored ranges of the striped paths in keys. They are complete once the shards of keys
// have answered an operation, since each answer brings the shard's descriptor.
func (c Client) listStripedParts(keys keyRange) (parts []keyRange) {
	if keys.start >= keys.end {
		return nil
	}
	for _, striped := range c.router.Map().ListStripedRanges(keys.start, keys.end) {
		parts = append(parts, listStripeRanges(keyRange{striped.Start, striped.End})...)
	}
	slices.SortFunc(parts, func(a, b keyRange) int { return cmp.Compare(a.start, b.start) })
	return parts
}
