package fsm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// If most clocks of a shard run ahead, state.ExpiryFloor follows them and never falls. A key must be refused only if
// its partition has lost a result, so the shard remembers the longest ranges below the floor that have lost none. Once
// the clocks are right again, new keys expire in such a gap. To forget a gap is always safe.

const (
	maxExpiryGapCount = 16
	// minExpiryGapLength is in partitions.
	minExpiryGapLength = uint64(10 * time.Minute / (ExpiryPeriod * time.Millisecond))
)

// isInExpiryGap reports whether command has not expired, and whether any result of its attempts is still recorded.
func (t *Transaction) isInExpiryGap(command *routing.Operation) bool {
	isIntact := func(expires core.Timestamp) bool {
		partition := uint64(expires / ExpiryPeriod)
		return slices.ContainsFunc(t.state.listIntactRanges(), func(gap expiryGap) bool {
			return gap.Start <= partition && partition < gap.End
		})
	}
	return command.Expires > t.time && isIntact(command.Expires) &&
		isIntact(cmp.Or(command.AlternateExpires, command.Expires))
}

// listIntactRanges returns the gaps, and the range from the floor on.
func (s *State) listIntactRanges() []expiryGap {
	return append(slices.Clip(s.ExpiryGaps), expiryGap{Start: s.ExpiryFloor, End: math.MaxUint64})
}

// raiseExpiryFloor divides the intact ranges at each partition from which prune removes a result.
func (t *Transaction) raiseExpiryFloor(prune *PruneRequest) {
	if t.Version() < core.Version4 {
		t.state.setExpiryGaps(prune.ExpiryFloor, nil)
		return
	}
	var gaps []expiryGap
	for _, gap := range t.state.listIntactRanges() {
		for end := min(gap.End, prune.ExpiryFloor); gap.Start < end; {
			used := t.findResultPartition(gap.Start, end)
			if used == end {
				break
			}
			gaps, gap.Start = append(gaps, expiryGap{Start: gap.Start, End: used}), used+1
		}
		gaps = append(gaps, gap)
	}
	t.state.setExpiryGaps(prune.ExpiryFloor, gaps)
}

// findResultPartition returns the first partition from start up to end that has an expiring result, or else end.
func (t *Transaction) findResultPartition(start, end uint64) uint64 {
	first := Row{Table: expiringResultTable, Partition: start}
	for row := range t.ScanUntil(first, Row{Table: expiringResultTable, Partition: end}) {
		return row.Partition
	}
	return end
}

// mergeExpiryFloor keeps the ranges that are intact in both shards.
func (s *State) mergeExpiryFloor(right *State) {
	var gaps []expiryGap
	for _, own := range s.listIntactRanges() {
		for _, other := range right.listIntactRanges() {
			gaps = append(gaps, expiryGap{Start: max(own.Start, other.Start), End: min(own.End, other.End)})
		}
	}
	s.setExpiryGaps(right.ExpiryFloor, gaps)
}

// setExpiryGaps raises the floor to at least minFloor, and keeps the longest parts of candidates below it.
func (s *State) setExpiryGaps(minFloor uint64, candidates []expiryGap) {
	s.ExpiryFloor = max(s.ExpiryFloor, minFloor)
	var gaps []expiryGap
	for _, gap := range candidates {
		if gap.End = min(gap.End, s.ExpiryFloor); gap.Start+minExpiryGapLength <= gap.End {
			gaps = append(gaps, gap)
		}
	}
	slices.SortStableFunc(gaps, func(a, b expiryGap) int { return cmp.Compare(b.End-b.Start, a.End-a.Start) })
	gaps = gaps[:min(len(gaps), maxExpiryGapCount)]
	slices.SortFunc(gaps, func(a, b expiryGap) int { return cmp.Compare(a.Start, b.Start) })
	s.ExpiryGaps = gaps
}
