package core

import (
	"math"
	"slices"
	"time"
)

//msgp:ignore RetentionItem

const (
	// MaxKeepLastCount limits Policy.KeepLastCount.
	MaxKeepLastCount = 1000
	// MaxCreationSkew is how far in the future a creation may be dated, and still count for Policy.KeepLastCount. A later
	// one is from clocks that ran ahead, and would raise the cutoff above every write until that date.
	MaxCreationSkew = time.Minute
	// DefaultKeepReportedAge is the time for which Bazel, by default, relies on a blob that a cache has reported.
	DefaultKeepReportedAge = 3 * time.Hour

	// A file's reads are recorded about readRecordsPerMaxAge times within Policy.MaxAge, and at least
	// once per maxReadResolution.
	readRecordsPerMaxAge = 10
	maxReadResolution    = time.Hour
	// Under Policy.MaxBytes, the recorded use of a file is off by at most a useResolutionDivisor-th of the time since its
	// write, and by at most maxUseResolution.
	useResolutionDivisor = 10
	maxUseResolution     = time.Second
)

// RetentionItem holds the times of what a rule keeps or deletes: a file, a directory, a tag or an untagged image. Each
// may err only toward keeping more.
type RetentionItem struct {
	// Created is at most the time at which a client created the item. It is zero if a restore has written the item, or
	// if that is uncertain.
	Created Timestamp
	// LastWrite is at least the time of the last write, restore or renewal.
	LastWrite Timestamp
	// LastRead is the time of the last recorded read, or zero.
	LastRead Timestamp
	// KeptUntil is File.KeptUntil. A directory has none.
	KeptUntil Timestamp
}

// Merge returns the item that consists of both parts, as a directory does of its files.
func (i RetentionItem) Merge(other RetentionItem) RetentionItem {
	return RetentionItem{
		Created: min(i.Created, other.Created), LastWrite: max(i.LastWrite, other.LastWrite),
		LastRead: max(i.LastRead, other.LastRead),
	}
}

// IsDeletable is the retention rule: item has reached MaxAge at the time now, and KeepLastCount others were created
// after its last write. cutoff is the result of ComputeCutoff for the siblings of item, or any lower time.
func (p *Policy) IsDeletable(item RetentionItem, cutoff, now Timestamp) bool {
	return item.LastWrite < cutoff && p.ComputeExpiry(item) <= now
}

// NoCutoff is the cutoff of the items that Policy.KeepLastCount does not keep.
const NoCutoff Timestamp = math.MaxInt64

// ComputeCutoff returns the KeepLastCount-th highest of creations, or zero if there are fewer. creations has the
// RetentionItem.Created of distinct siblings. The omission of a sibling cannot raise the result.
func (p *Policy) ComputeCutoff(creations []Timestamp, now Timestamp) Timestamp {
	if p.KeepLastCount == 0 {
		return NoCutoff
	}
	counted := slices.DeleteFunc(slices.Clone(creations), func(created Timestamp) bool {
		return created > now.Add(MaxCreationSkew)
	})
	if slices.Sort(counted); len(counted) < p.KeepLastCount {
		return 0
	}
	return counted[len(counted)-p.KeepLastCount]
}

// ComputeExpiry returns the time at which item reaches MaxAge.
func (p *Policy) ComputeExpiry(item RetentionItem) Timestamp {
	if p.MaxAge == 0 {
		return math.MaxInt64
	}
	if !p.IsSinceRead {
		return max(item.LastWrite.Add(p.MaxAge), item.KeptUntil)
	}
	lastUse := max(item.LastWrite, item.LastRead, p.ReadsRecordedSince)
	return max(lastUse.Add(p.GetReadResolution()).Add(p.MaxAge), item.KeptUntil)
}

// GetKeepReportedAge returns how long a file stays after a build cache has stored it or reported it present. p is the
// rule of the file, or nil.
func (p *Policy) GetKeepReportedAge() time.Duration {
	if p == nil || p.KeepReportedAge == 0 {
		return DefaultKeepReportedAge
	}
	return p.KeepReportedAge
}

// GetReadResolution returns the time after a file's last use during which a read is not recorded.
func (p *Policy) GetReadResolution() time.Duration {
	return min(p.MaxAge/readRecordsPerMaxAge, maxReadResolution)
}

// NeedsReadRecord reports whether the rule must learn of a read of file, by the clock of its shard.
func (p *Policy) NeedsReadRecord(file *File) bool {
	unusedTime := file.MeasureAge(file.GetLastUse())
	if p.IsSinceRead && unusedTime >= p.GetReadResolution() {
		return true
	}
	// An existence check precedes most reads of a kept file, and would not be recorded either.
	if p.MaxBytes == 0 || file.Path.IsHidden() || p.IsKeptLongEnough(file.KeptUntil, file.Clock) {
		return false
	}
	return unusedTime >= min(file.MeasureAge(file.GetLastWrite())/useResolutionDivisor, maxUseResolution)
}

// IsKeptLongEnough reports whether keptUntil covers GetKeepReportedAge from this instant. p and clock may be nil.
func (p *Policy) IsKeptLongEnough(keptUntil Timestamp, clock *ShardClock) bool {
	return clock != nil && keptUntil >= clock.ReadLatest().Add(p.GetKeepReportedAge())
}

// CheckVersion returns ErrVersionInactive if the rule of p cannot be evaluated at the version active. The nodes of
// Version4 neither record nor report RetentionItem.Created.
func (p *Policy) CheckVersion(active ClusterVersion) error {
	if p.KeepLastCount == 0 {
		return nil
	}
	return active.Require(Version5, "--keep-last")
}

// IsRuleActive reports whether p has a retention rule that deletes at the version active.
func (p *Policy) IsRuleActive(active ClusterVersion) bool {
	return p.HasRetention() && !p.IsPaused && p.CheckVersion(active) == nil
}
