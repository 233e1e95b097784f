package control

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The parts of a core.Policy that change independently.
const (
	RetentionPart PolicyParts = 1 << iota
	QuotaPart
	ImmutabilityPart
	TrashPart

	ProtectionParts = ImmutabilityPart | TrashPart
)

// maxPrefixCount limits the prefixes with a quota, which are all measured in each round, and those with
// a protection, which every namespace shard holds in one row.
const maxPrefixCount = 1000

var updatePolicyCommand = shard.NewCommand[policyUpdate, codec.Empty](shard.Control, 40)

// UpdatePolicy sets parts of the policy of values.Prefix to those of values, and leaves the others. Zero
// values remove the parts, or give core.ErrNotFound if none was set.
func (s *Service) UpdatePolicy(ctx context.Context, parts PolicyParts, values core.Policy) error {
	return submitCommand(ctx, s, updatePolicyCommand, &policyUpdate{Parts: parts, Values: values})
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

func applyUpdatePolicy(tx *shard.Transaction, update *policyUpdate) error {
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
	stored.Policy = &merged
	if merged == empty {
		stored.Policy = nil
	}
	putRecord(tx, stored)
	return nil
}

func (u *policyUpdate) mergeInto(policy core.Policy, now core.Timestamp) core.Policy {
	values := &u.Values
	if u.Parts&RetentionPart != 0 {
		switch {
		case !values.IsSinceRead:
			policy.ReadsRecordedSince = 0
		case !policy.IsSinceRead || values.GetReadResolution() < policy.GetReadResolution():
			policy.ReadsRecordedSince = now
		}
		policy.MaxAge = values.MaxAge
		policy.IsSinceRead = values.IsSinceRead
		policy.KeepLastCount = values.KeepLastCount
		policy.IsUntaggedOnly, policy.CoversImages = values.IsUntaggedOnly, values.CoversImages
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

func countPolicies(tx *shard.Transaction, isCounted func(*core.Policy) bool) (count int) {
	for stored := range scanRecords(&tx.Reader, makeNameRow(policyPrefix)) {
		if !strings.HasPrefix(stored.Name, policyPrefix) {
			break
		}
		if stored.Policy != nil && isCounted(stored.Policy) {
			count++
		}
	}
	return count
}
