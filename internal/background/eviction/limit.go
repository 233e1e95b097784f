// Package eviction deletes the least recently used files of a retention rule that has a core.Policy.MaxBytes.
//
// A file is evicted only if it and the rule's files that were used after it exceed a limit. Whatever is unknown, such as
// an unavailable shard, counts as less or as older, and so evicts less. Each delete is conditional on the last use that
// was ranked, and the shard refuses it for a kept file.
package eviction

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// headroomDivisor gives the part of a quota's room that eviction keeps free, for the saves until the next round.
const headroomDivisor = 10

// limit bounds the logical bytes of some files of a rule.
type limit struct {
	ranges   []shard.KeyRange
	maxBytes int64
	// quota, if not nil, is the policy whose QuotaBytes is maxBytes. Its other files and images are in otherRanges.
	quota       *core.Policy
	otherRanges []shard.KeyRange
}

// listLimits returns the limit of rule, and then one for each quota that covers any of its files.
func listLimits(policies core.Policies, rule *core.Policy) []limit {
	ranges := listRuleRanges(policies, rule)
	limits := []limit{{ranges: ranges, maxBytes: rule.MaxBytes}}
	for _, quota := range policies.Select((*core.Policy).HasQuota) {
		keys := namespace.GetFileRange(quota.Prefix)
		if shared := shard.ClipRanges(ranges, keys.Start, keys.End); len(shared) > 0 {
			limits = append(limits, limit{
				ranges: shared, maxBytes: quota.QuotaBytes, quota: &quota,
				otherRanges: subtractRanges(shard.JoinRanges(namespace.ListUsageRanges(quota.Prefix)), shared),
			})
		}
	}
	return limits
}

// listRuleRanges returns the paths that count for rule: those under its prefix, without the immutable ones and those
// of longer rules.
func listRuleRanges(policies core.Policies, rule *core.Policy) []shard.KeyRange {
	var excluded []shard.KeyRange
	for _, other := range policies {
		isNested := other.HasRetention() && other.Prefix != rule.Prefix && other.Prefix.HasPrefix(rule.Prefix)
		if isNested || other.IsImmutable {
			excluded = append(excluded, namespace.GetFileRange(other.Prefix))
		}
	}
	return subtractRanges([]shard.KeyRange{namespace.GetFileRange(rule.Prefix)}, shard.JoinRanges(excluded))
}

// subtractRanges requires that excluded is in order.
func subtractRanges(ranges, excluded []shard.KeyRange) (remaining []shard.KeyRange) {
	for _, keys := range ranges {
		for _, gap := range shard.ClipRanges(excluded, keys.Start, keys.End) {
			remaining, keys.Start = append(remaining, shard.KeyRange{Start: keys.Start, End: gap.Start}), gap.End
		}
		remaining = append(remaining, keys)
	}
	return slices.DeleteFunc(remaining, func(keys shard.KeyRange) bool { return keys.Start >= keys.End })
}

func (l *limit) contains(path core.Path) bool {
	return slices.ContainsFunc(l.ranges, func(keys shard.KeyRange) bool { return keys.Contains(shard.Key(path)) })
}

// computeTarget returns the size to which the files are reduced, given that of otherRanges. There is none if those fill
// the quota by themselves, since no eviction would then make room.
func (l *limit) computeTarget(otherBytes int64) (targetBytes int64, exists bool) {
	if l.quota == nil {
		return l.maxBytes, true
	}
	room := l.maxBytes - otherBytes
	return room - room/headroomDivisor, room > 0
}
