package core

import (
	"cmp"
	"iter"
	"sort"
	"time"
)

//msgp:vartuple Policy PolicyVersion
//msgp:ignore Protection

// Policy holds the retention rule, the quota and the protection of the files and repositories under
// Prefix. A zero field sets nothing.
type Policy struct {
	Prefix Path

	// MaxAge is the age at which retention deletes a file or an image. A rule with MaxBytes may have none.
	MaxAge time.Duration
	// IsSinceRead measures the age from the last read or write, instead of the last write.
	IsSinceRead bool
	// KeepLastCount keeps each item until that many of its siblings were created after its last write (retention.go).
	KeepLastCount int
	// IsUntaggedOnly limits the rule to images without a tag.
	IsUntaggedOnly bool
	// CoversImages is false in the rules of disk format 1, which were set for files alone.
	CoversImages bool
	// ReadsRecordedSince is when IsSinceRead took effect. Any file may have been read just before.
	ReadsRecordedSince Timestamp

	// QuotaBytes limits the logical bytes.
	QuotaBytes int64

	// IsImmutable lets paths and tags be created, but not changed or deleted.
	IsImmutable bool
	// TrashAge is how long a deleted or overwritten link can be restored.
	TrashAge time.Duration

	// IsPaused keeps the retention rule from deleting. It still takes precedence over the rules of shorter prefixes,
	// and reads are still recorded.
	IsPaused bool
	// KeepReportedAge is the input of GetKeepReportedAge. It requires Version5.
	KeepReportedAge time.Duration
	// MaxBytes is the logical size beyond which the rule evicts its least recently used files. It requires Version5.
	MaxBytes int64

	// HomeSite gets the leaders of the paths. It requires Version5.
	HomeSite string
}

// HasRetention reports whether p has a retention rule.
func (p *Policy) HasRetention() bool { return p.MaxAge > 0 || p.MaxBytes > 0 }

// HasQuota reports whether p has a quota.
func (p *Policy) HasQuota() bool { return p.QuotaBytes > 0 }

// HasHomeSite reports whether p has a home site.
func (p *Policy) HasHomeSite() bool { return p.HomeSite != "" }

// HasProtection reports whether p makes its prefix immutable or gives it a trash.
func (p *Policy) HasProtection() bool { return p.IsImmutable || p.TrashAge > 0 }

// Policies is a set of policies, sorted by their distinct prefixes.
type Policies []Policy

// Match yields the policies that cover path, longest prefix first. path may be hidden.
func (p Policies) Match(path Path) iter.Seq[*Policy] {
	return func(yield func(*Policy) bool) {
		// Each remaining match is a prefix of rest, and so sorts at or before it.
		rest, isCovered := path.GetPolicyPath()
		for end := len(p); isCovered; {
			end = sort.Search(end, func(index int) bool { return p[index].Prefix > rest }) - 1
			if end < 0 || rest.HasPrefix(p[end].Prefix) && !yield(&p[end]) {
				return
			}
			rest = findCommonPrefix(rest, p[end].Prefix)
		}
	}
}

func findCommonPrefix(a, b Path) Path {
	length := 0
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return a[:length]
}

// Select returns the policies that isSelected accepts.
func (p Policies) Select(isSelected func(*Policy) bool) (selected Policies) {
	for index := range p {
		if isSelected(&p[index]) {
			selected = append(selected, p[index])
		}
	}
	return selected
}

// FindRetention returns the one retention rule that applies to path, that of the longest prefix, or nil.
func (p Policies) FindRetention(path Path) *Policy {
	for policy := range p.Match(path) {
		if policy.HasRetention() {
			return policy
		}
	}
	return nil
}

// Protection is what the policies of all its prefixes mean for a delete or an overwrite of one path.
type Protection struct {
	// ImmutablePolicy is any policy that makes the path immutable, or nil.
	ImmutablePolicy *Policy
	// TrashAge is that of the longest prefix with a trash, or zero.
	TrashAge time.Duration
}

// FindProtection returns the protection of path.
func (p Policies) FindProtection(path Path) (protection Protection) {
	for policy := range p.Match(path) {
		if policy.IsImmutable {
			protection.ImmutablePolicy = policy
		}
		protection.TrashAge = cmp.Or(protection.TrashAge, policy.TrashAge)
	}
	return protection
}

// PolicyVersion orders the states of the cluster's policies.
type PolicyVersion struct {
	// Lineage grows with each forced recovery of the control shard, which may reuse a Sequence.
	Lineage  uint64
	Sequence uint64
}

// IsAfter reports whether v is newer than other.
func (v PolicyVersion) IsAfter(other PolicyVersion) bool {
	return cmp.Or(cmp.Compare(v.Lineage, other.Lineage), cmp.Compare(v.Sequence, other.Sequence)) > 0
}
