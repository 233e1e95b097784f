package fsm

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Each kind of shard has one sum, to which its commands add. An addend is dated with an epoch. Two kinds that date
// an event alike therefore agree on the sum up to a past epoch, even while events are on their way between them.
//
// A shard's part is in its state, so it costs no write. Only the total has a meaning: a split leaves the whole part
// with the left shard, and a merge adds the parts.

// SumPeriodEpochs is the resolution of the dates.
const SumPeriodEpochs = 8

func newSumQuery(kind shard.Kind) Query[core.Epoch, sumReport] {
	return NewQuery[core.Epoch, sumReport](kind, codeSum)
}

// AddToSum adds delta, dated with epoch, to the sum of the shard's kind. It ignores the commands of older formats,
// which other replicas may have applied before their upgrade.
func (t *Transaction) AddToSum(epoch core.Epoch, delta uint64) {
	switch {
	case t.Version() < core.Version3:
	case epoch == 0: // precedes every period
		t.state.Sum.Settled += delta
	default:
		t.state.Sum.addDelta(uint64(epoch/SumPeriodEpochs), delta)
	}
}

// CollectSum returns the sum of kind, without the addends from the period that contains epoch onward. It fails if
// epoch is more than 24 epochs old, and may fail during a merge.
func CollectSum(ctx context.Context, router *routing.Router, kind shard.Kind, epoch core.Epoch) (sum uint64, _ error) {
	calls, err := newSumQuery(
		kind,
	).CallAllShards(
		ctx,
		router,
		epoch,
		func(report sumReport) shard.Key { return report.End },
	)
	if err != nil {
		return 0, err
	}
	reports := map[shard.Key]sumReport{}
	for _, call := range calls {
		reports[call.Response.Start] = call.Response
	}
	for start, hasNext := shard.Key(""), true; hasNext; hasNext = start != "" {
		report, exists := reports[start]
		if !exists {
			return 0, fmt.Errorf("%w: the %s shard at key %q was merged during the read",
				core.ErrUnavailable, kind, start)
		}
		sum, start = sum+report.Sum, report.End
	}
	return sum, nil
}

func serveSum(_ context.Context, reader *Reader, _ shard.Key, epoch *core.Epoch) (sumReport, error) {
	sum, period := reader.state.Sum, uint64(*epoch/SumPeriodEpochs)
	if period < sum.FirstPeriod {
		return sumReport{}, fmt.Errorf("%w: the sum before epoch %d is no longer kept", core.ErrFenced, *epoch)
	}
	sum.settlePeriods(period)
	return sumReport{Start: reader.descriptor.Start, End: reader.descriptor.End, Sum: sum.Settled}, nil
}

// settlePeriods raises FirstPeriod to end.
func (s *datedSum) settlePeriods(end uint64) {
	if end <= s.FirstPeriod {
		return
	}
	previous := *s
	*s = datedSum{FirstPeriod: end}
	s.addSum(&previous)
}

func (s *datedSum) addDelta(period, delta uint64) {
	const count = uint64(len(s.Recent))
	if s.settlePeriods(max(period+1, count) - count); period < s.FirstPeriod {
		s.Settled += delta
	} else {
		s.Recent[period-s.FirstPeriod] += delta
	}
}

func (s *datedSum) addSum(other *datedSum) {
	s.settlePeriods(other.FirstPeriod)
	s.Settled += other.Settled
	for offset, delta := range other.Recent {
		s.addDelta(other.FirstPeriod+uint64(offset), delta)
	}
}
