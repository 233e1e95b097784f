package control

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The parts of a core.Policy that change independently.
const (
	RetentionPart PolicyParts = 1 << iota
	QuotaPart
	ImmutabilityPart
	TrashPart
	// isFromFormat4 is always set for the release of core.Version4, which alone reads it.
	isFromFormat4
	// HomeSitePart requires core.Version5.
	HomeSitePart

	ProtectionParts = ImmutabilityPart | TrashPart
)

// maxPrefixCount limits the prefixes with a quota, which are all measured in each round, and those with
// a protection, which every namespace shard holds in one row.
const maxPrefixCount = 1000

// maxHomeSiteCount limits the prefixes with a home site, each of which adds up to six shards.
const maxHomeSiteCount = 200

var updatePolicyCommand = fsm.NewCommand[policyUpdate, codec.Empty](shard.Control, 40)

// UpdatePolicy sets parts of the policy of values.Prefix to those of values, and leaves the others. Zero
// values remove the parts, or give core.ErrNotFound if none was set.
func (s *Service) UpdatePolicy(ctx context.Context, parts PolicyParts, values core.Policy) error {
	return submitCommand(ctx, s, updatePolicyCommand, &policyUpdate{Parts: parts | isFromFormat4, Values: values})
}

// ListPolicies returns the policies, which the caller must not modify.
func (m *Mirror) ListPolicies() core.Policies { return m.view.Load().policies }

// GetVersionedPolicies is ListPolicies with the version of the result.
func (m *Mirror) GetVersionedPolicies() (core.Policies, core.PolicyVersion) {
	current := m.view.Load()
	return current.policies, current.policyVersion
}

// PreviewPolicy returns the policy that UpdatePolicy would store at the time now.
func (m *Mirror) PreviewPolicy(parts PolicyParts, values core.Policy, now core.Timestamp) core.Policy {
	update := policyUpdate{Parts: parts, Values: values}
	stored := m.getRecord(policyPrefix + string(values.Prefix)).Policy
	return update.mergeInto(*cmp.Or(stored, &core.Policy{Prefix: values.Prefix}), now)
}

func applyUpdatePolicy(tx *fsm.Transaction, update *policyUpdate) error {
	empty := core.Policy{Prefix: update.Values.Prefix}
	stored, previous := getRecord(tx, policyPrefix+string(empty.Prefix)), empty
	if stored.Policy != nil {
		previous = *stored.Policy
	}
	merged := update.mergeInto(previous, tx.Time())
	if update.Values == empty && merged == previous {
		return fmt.Errorf("%w: prefix %q has no such policy", core.ErrNotFound, empty.Prefix)
	}
	for _, hasPart := range []func(*core.Policy) bool{(*core.Policy).HasQuota, (*core.Policy).HasProtection} {
		if hasPart(&merged) && !hasPart(&previous) && countPolicies(tx, hasPart) >= maxPrefixCount {
			return fmt.Errorf("%w: %d prefixes have such a policy, which is the limit", core.ErrInvalid, maxPrefixCount)
		}
	}
	if merged.HasHomeSite() && !previous.HasHomeSite() && countPolicies(tx, (*core.Policy).HasHomeSite) >= maxHomeSiteCount {
		return fmt.Errorf("%w: %d prefixes have a home site, which is the limit", core.ErrInvalid, maxHomeSiteCount)
	}
	stored.Policy = &merged
	if merged == empty {
		stored.Policy = nil
	}
	isNewRecord := stored.Version == 0 && tx.Version() >= core.Version4
	stored.NeverHadRule = tx.Version() < core.Version5 && (stored.NeverHadRule || isNewRecord) && !merged.HasRetention()
	if tx.Version() >= core.Version4 && previous.HasRetention() && !merged.HasRetention() {
		transferToEnclosingRule(tx, &previous) // first, so that no mirror has the removal without it
	}
	putRecord(tx, stored)
	return nil
}

// transferToEnclosingRule advances ReadsRecordedSince of the rule that takes over the paths of removed, to the time
// since which their reads are known to that rule's resolution.
func transferToEnclosingRule(tx *fsm.Transaction, removed *core.Policy) {
	for length := len(removed.Prefix) - 1; length >= 0; length-- {
		stored := getRecord(tx, policyPrefix+string(removed.Prefix[:length]))
		if stored.Policy == nil || !stored.Policy.HasRetention() {
			continue
		}
		enclosing, since := stored.Policy, computeReadsRecordedSince(removed, stored.Policy, tx.Time())
		if since > enclosing.ReadsRecordedSince {
			enclosing.ReadsRecordedSince = since
			putRecord(tx, stored)
		}
		return
	}
}

// computeReadsRecordedSince returns core.Policy.ReadsRecordedSince for paths that pass from the rule previous to next.
func computeReadsRecordedSince(previous, next *core.Policy, now core.Timestamp) core.Timestamp {
	switch {
	case !next.IsSinceRead:
		return 0
	case !previous.IsSinceRead || next.GetReadResolution() < previous.GetReadResolution():
		return now
	}
	return previous.ReadsRecordedSince
}

func (u *policyUpdate) mergeInto(policy core.Policy, now core.Timestamp) core.Policy {
	values := &u.Values
	if u.Parts&RetentionPart != 0 {
		policy.ReadsRecordedSince = computeReadsRecordedSince(&policy, values, now)
		policy.MaxAge = values.MaxAge
		policy.MaxBytes, policy.KeepReportedAge = values.MaxBytes, values.KeepReportedAge
		policy.IsSinceRead = values.IsSinceRead
		policy.KeepLastCount = values.KeepLastCount
		policy.IsUntaggedOnly, policy.CoversImages = values.IsUntaggedOnly, values.CoversImages
		policy.IsPaused = values.HasRetention() && (policy.IsPaused || values.IsPaused) // Only SetRulePause resumes.
	}
	if u.Parts&HomeSitePart != 0 {
		policy.HomeSite = values.HomeSite
	}
	if u.Parts&QuotaPart != 0 {
		policy.QuotaBytes = values.QuotaBytes
	}
	if u.Parts&ImmutabilityPart != 0 {
		policy.IsImmutable = values.IsImmutable
	}
	if u.Parts&TrashPart != 0 {
		policy.TrashAge = values.TrashAge
	}
	return policy
}

func countPolicies(tx *fsm.Transaction, isCounted func(*core.Policy) bool) (count int) {
	for stored := range scanPolicies(tx) {
		if isCounted(stored.Policy) {
			count++
		}
	}
	return count
}

// scanPolicies yields the records that have a Policy.
func scanPolicies(tx *fsm.Transaction) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		for stored := range scanRecords(&tx.Reader, makeNameRow(policyPrefix)) {
			if !strings.HasPrefix(stored.Name, policyPrefix) || stored.Policy != nil && !yield(stored) {
				return
			}
		}
	}
}
