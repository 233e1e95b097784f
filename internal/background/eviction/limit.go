// Package eviction deletes the least recently used files of a retention rule that has a core.Policy.MaxBytes.
//
// A file is evicted only if it and the files of a limit that were used after it exceed that limit. Under a quota, kept
// files count as used last. Whatever is unknown, such as an unavailable shard, counts as less or as older, and so evicts
// less. Each delete is conditional on the last use that was ranked, and the shard refuses it for a kept file.
package eviction

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// headroomDivisor gives the part of a quota's room that eviction keeps free, for the saves until the next round.
const headroomDivisor = 10

// limit bounds the logical bytes of the files of one rule, or of all rules with a size under one quota.
type limit struct {
	// prefixes are those of the rules, in order. The first one's leader enforces the limit.
	prefixes []core.Path
	ranges   []shard.KeyRange
	maxBytes int64
	// quota, if not nil, is the policy whose QuotaBytes is maxBytes. Its other files and images are in otherRanges.
	quota       *core.Policy
	otherRanges []shard.KeyRange
}

// listLimits returns the limit of rule, and then one for each quota that covers any of its files.
func listLimits(policies core.Policies, rule *core.Policy) []limit {
	ranges := listRuleRanges(policies, rule)
	limits := []limit{{prefixes: []core.Path{rule.Prefix}, ranges: ranges, maxBytes: rule.MaxBytes}}
	for _, quota := range policies.Select((*core.Policy).HasQuota) {
		if shared := (limit{maxBytes: quota.QuotaBytes, quota: &quota}); shared.addRule(rule.Prefix, ranges) {
			limits = append(limits, shared)
		}
	}
	return limits
}

// addRule adds the part of ranges that the quota covers, and reports whether there is one.
func (l *limit) addRule(prefix core.Path, ranges []shard.KeyRange) bool {
	keys := namespace.GetFileRange(l.quota.Prefix)
	if ranges = shard.ClipRanges(ranges, keys.Start, keys.End); len(ranges) > 0 {
		l.prefixes, l.ranges = append(l.prefixes, prefix), append(l.ranges, ranges...)
	}
	return len(ranges) > 0
}

// addOtherRules completes a quota's limit from listLimits with the other unpaused rules that have a size.
func (l *limit) addOtherRules(policies core.Policies) {
	if l.quota == nil {
		return
	}
	for index := range policies {
		other := &policies[index]
		overlaps := other.Prefix.HasPrefix(l.quota.Prefix) || l.quota.Prefix.HasPrefix(other.Prefix)
		if overlaps && other.MaxBytes > 0 && !other.IsPaused && other.Prefix != l.prefixes[0] {
			l.addRule(other.Prefix, listRuleRanges(policies, other))
		}
	}
	slices.Sort(l.prefixes)
	l.ranges = shard.JoinRanges(l.ranges)
	l.otherRanges = subtractRanges(shard.JoinRanges(namespace.ListUsageRanges(l.quota.Prefix)), l.ranges)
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
