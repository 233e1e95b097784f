package shard

import (
	"cmp"
	"slices"
)

// Contains reports whether key is in r.
func (r KeyRange) Contains(key Key) bool { return key >= r.Start && key < r.End }

// IsStriped reports whether key is in one of d.StripedRanges.
func (d *Descriptor) IsStriped(key Key) bool {
	return slices.ContainsFunc(d.StripedRanges, func(striped KeyRange) bool { return striped.Contains(key) })
}

// SetStripedRanges sets d.StripedRanges to the shard's part of ranges, which may overlap.
func (d *Descriptor) SetStripedRanges(ranges []KeyRange) {
	d.StripedRanges = JoinRanges(ClipRanges(ranges, d.Start, d.End))
}

// ClipRanges returns the parts of ranges from start up to end, which may be empty for no bound.
func ClipRanges(ranges []KeyRange, start, end Key) (clipped []KeyRange) {
	for _, whole := range ranges {
		if part := (KeyRange{max(whole.Start, start), min(whole.End, cmp.Or(end, whole.End))}); part.Start < part.End {
			clipped = append(clipped, part)
		}
	}
	return clipped
}

// JoinRanges returns the union of ranges, as the fewest ranges in order.
func JoinRanges(ranges []KeyRange) (joined []KeyRange) {
	compareStarts := func(a, b KeyRange) int { return cmp.Compare(a.Start, b.Start) }
	for _, next := range slices.SortedFunc(slices.Values(ranges), compareStarts) {
		if last := len(joined) - 1; last >= 0 && next.Start <= joined[last].End {
			joined[last].End = max(joined[last].End, next.End)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
