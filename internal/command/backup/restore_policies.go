package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

var errPolicyOmitted = errors.New("the policy is left out")

// policyPlan is the order in which a restore sets policies. No retention rule may run without the protections and
// the nested rules that limit it, so protections precede rules, and longer prefixes precede shorter ones.
type policyPlan struct {
	// beforeData holds the policies that limit a rule which the cluster already has. All others are in afterData,
	// so that no quota or retention rule acts on a partial restore.
	beforeData, afterData []plannedPolicy
	// existing holds the cluster's policies at the time of the plan, and the suspensions that the restore has set.
	existing map[policyKind][]policy
	// scope is the prefix of the restore, and selected holds the backup's policies for it.
	scope    string
	selected map[policyKind][]policy
	// inheritedRule is the backup's rule for scope if that has a shorter prefix, and so is not restored.
	inheritedRule policy
	// unrecordedPrefix is the prefix of an old backup that does not record which rule scope inherits.
	unrecordedPrefix string
	// omitted holds the policies without which the rules that they limit must not be set.
	omitted []plannedPolicy
}

type plannedPolicy struct {
	policy
	kind policyKind
	// mayDelete means that retention may delete more with the policy than without it.
	mayDelete bool
	// coversExistingData means that the prefix was not empty at the start of the restore.
	coversExistingData bool
	// wasRemoved means that the rule mayDelete, and that it was removed from this cluster.
	wasRemoved bool
}

// planPolicies reports the policies that cannot be restored, and orders the others.
func (r *restorer) planPolicies(ctx context.Context, summary *Summary) (plan *policyPlan, err error) {
	scope := max(r.Prefix, summary.Prefix) // one starts with the other
	selected, existing := map[policyKind][]policy{}, map[policyKind][]policy{}
	plan = &policyPlan{existing: existing, scope: scope, selected: selected}
	if r.isAdmin && !r.mode.SkipsPolicies {
		plan.setInheritance(summary)
	}
	for _, kind := range policyKinds {
		policies := kind.selectPolicies(removeUsage(summary.Policies[kind.name]), scope)
		switch {
		case r.mode.SkipsPolicies || len(policies) == 0:
		case r.isAdmin:
			selected[kind] = policies
		default:
			r.OnWarning(fmt.Errorf("%d %s are left out, because the token lacks the admin grant",
				len(policies), kind.name))
		}
	}
	if len(selected) == 0 && plan.inheritedRule == nil && plan.unrecordedPrefix == "" {
		return plan, nil
	}
	for _, kind := range policyKinds {
		if existing[kind], err = kind.fetchPolicies(ctx, r.remote); err != nil {
			return plan, err
		}
	}

	// A protection that scope inherits is restored under another prefix, but it is compared with that of its own.
	inheritsDifference := slices.ContainsFunc(summary.Policies[protectionKind.name], func(p policy) bool {
		current := findSamePrefix(existing[protectionKind], p)
		return strings.HasPrefix(scope, p.getPrefix()) && current != nil && !current.isEqual(p)
	})
	for _, kind := range policyKinds {
		effective := kind.selectPolicies(existing[kind], scope)
		slices.SortFunc(selected[kind], func(a, b policy) int { return comparePrefixes(b, a) })
		for _, p := range selected[kind] {
			planned := plannedPolicy{policy: p, kind: kind}
			overrides := findSamePrefix(existing[kind], p) != nil && !plan.isSuspended(planned) ||
				plan.shortensTrash(planned) || kind == protectionKind && p.getPrefix() == scope && inheritsDifference
			switch {
			case slices.ContainsFunc(existing[kind], p.isEqual):
				plan.afterData = append(plan.afterData, planned)
			case slices.ContainsFunc(effective, p.isEqual): // inherited from a shorter prefix
				r.result.PolicyCount++
			case overrides && !r.mode.Overwrites:
				r.omitPolicy(plan, planned, errDiffers)
			default:
				if err := r.planChange(ctx, plan, planned); err != nil {
					return nil, err
				}
			}
		}
	}
	return plan, nil
}

// checkRemoval reports whether p is a rule that this cluster may have had, and has no longer. A release before disk
// format 4 cannot tell, and so may have had any. Nor can a prefix with a suspension.
func (r *restorer) checkRemoval(ctx context.Context, plan *policyPlan, p plannedPolicy) (bool, error) {
	if p.kind != ruleKind || plan.isSuspended(p) {
		return p.kind == ruleKind, nil
	}
	isRemoved, err := r.fetchRemoval(ctx, p.getPrefix())
	if IsRefusal(err) {
		return findSamePrefix(plan.existing[ruleKind], p.policy) == nil, nil
	}
	return isRemoved, err
}

func (r *restorer) fetchRemoval(ctx context.Context, prefix string) (bool, error) {
	var removal schema.RuleRemoval
	route := ruleKind.route + "/removed?prefix=" + url.QueryEscape(prefix)
	err := r.remote.CallJSON(ctx, http.MethodGet, route, nil, &removal)
	return removal.Removed, err
}

// findSamePrefix returns nil if no policy has the prefix of p.
func findSamePrefix(policies []policy, p policy) policy {
	if index := slices.IndexFunc(policies, p.hasSamePrefix); index >= 0 {
		return policies[index]
	}
	return nil
}

// planChange adds p, which the cluster lacks, to plan.
func (r *restorer) planChange(ctx context.Context, plan *policyPlan, p plannedPolicy) (err error) {
	if p.mayDelete = plan.mayDelete(p); p.mayDelete || r.deletesMoreThanRestoredRule(plan, p) {
		if p.wasRemoved, err = r.checkRemoval(ctx, plan, p); err != nil {
			return err
		}
	}
	if p.mayDelete = p.mayDelete || p.wasRemoved; p.mayDelete {
		r.restoredUsage[p.getPrefix()] = &restoredUsage{}
		usage, err := r.fetchUsage(ctx, p.getPrefix())
		if err != nil {
			return err
		}
		p.coversExistingData = usage.FileCount+usage.LogicalBytes > 0
	}
	// The trash must take what the restore overwrites. A check that fails now is repeated after the data.
	if slices.ContainsFunc(plan.existing[ruleKind], p.limitsRule) && !plan.shortensTrash(p) &&
		!p.wasRemoved && r.checkDeletes(ctx, p) == nil {
		plan.beforeData = append(plan.beforeData, p)
	} else {
		plan.afterData = append(plan.afterData, p)
	}
	return nil
}

func (r *restorer) omitPolicy(plan *policyPlan, p plannedPolicy, reason error) {
	r.reportFailure(p.getPrefix(),
		fmt.Errorf("%s: %w%s%s", p.kind.name, reason, plan.formatSuspensionNote(p), p.formatCommandHint()))
	plan.addOmitted(p)
}

// keepRemoval leaves out the removed rule p, which is no failure.
func (r *restorer) keepRemoval(plan *policyPlan, p plannedPolicy) {
	r.OnWarning(fmt.Errorf("%q: the retention rule stays removed%s%s",
		p.getPrefix(), plan.formatSuspensionNote(p), p.formatCommandHint()))
	plan.addOmitted(p)
}

func (plan *policyPlan) addOmitted(p plannedPolicy) {
	// Another version of a nested rule also keeps the enclosing ones from its paths.
	if p.kind != ruleKind || findSamePrefix(plan.existing[ruleKind], p.policy) == nil {
		plan.omitted = append(plan.omitted, p)
	}
}

// limitsRule reports whether p decides the fate of some paths that rule alone would delete. A rule does so for
// the one that it replaces, too.
func (p plannedPolicy) limitsRule(rule policy) bool {
	isNested := strings.HasPrefix(p.getPrefix(), rule.getPrefix())
	return p.kind == protectionKind && p.overlaps(rule) || p.kind == ruleKind && isNested
}

func (r *restorer) setPolicies(ctx context.Context, plan *policyPlan, policies []plannedPolicy) error {
	current := map[policyKind][]policy{}
	for _, p := range policies {
		if p.wasRemoved && (!r.mode.Overwrites || r.restoredUsage[p.getPrefix()].mayHaveReached(p)) {
			r.keepRemoval(plan, p)
			continue
		}
		var err error
		if _, isFetched := current[p.kind]; !isFetched {
			if current[p.kind], err = p.kind.fetchPolicies(ctx, r.remote); err != nil {
				return err
			}
		}
		switch err = r.setPolicy(ctx, plan, p, findSamePrefix(current[p.kind], p.policy)); {
		case err == nil:
			r.result.PolicyCount++
		case errors.Is(err, errPolicyOmitted), IsRefusal(err):
			r.omitPolicy(plan, p, err)
		default:
			return err
		}
	}
	return nil
}

// setPolicy replaces current, which may be nil, with p.
func (r *restorer) setPolicy(ctx context.Context, plan *policyPlan, p plannedPolicy, current policy) error {
	query := p.formatQuery()
	omittedIndex := slices.IndexFunc(plan.omitted, func(other plannedPolicy) bool { return other.limitsRule(p.policy) })
	switch {
	case current.formatQuery() == query:
	case current.formatQuery() != findSamePrefix(plan.existing[p.kind], p.policy).formatQuery():
		return fmt.Errorf("%w, because the cluster's was changed during the restore", errPolicyOmitted)
	case p.kind == ruleKind && omittedIndex >= 0:
		omitted := plan.omitted[omittedIndex]
		return fmt.Errorf("%w, as the %s of %q is",
			errPolicyOmitted, strings.TrimSuffix(omitted.kind.name, "s"), omitted.getPrefix())
	default:
		if err := r.checkDeletes(ctx, p); err != nil {
			return err
		}
	}
	if p.kind == protectionKind && p.policy["trash_age"] == nil {
		query += "&trash_age=0" // The PUT changes only the parts that it names.
	}
	return r.remote.CallJSON(ctx, http.MethodPut, p.kind.route+"?"+query, nil, nil)
}
