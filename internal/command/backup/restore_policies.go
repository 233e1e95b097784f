package backup

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// policyPlan is the order in which a restore sets policies. No retention rule may run without the protections and
// the nested rules that limit it, so protections precede rules, and longer prefixes precede shorter ones.
type policyPlan struct {
	// beforeData holds the policies that limit a rule which the cluster already has. All others are in afterData,
	// so that no quota or retention rule acts on a partial restore.
	beforeData, afterData []plannedPolicy
}

type plannedPolicy struct {
	policy
	kind policyKind
}

// planPolicies reports the policies that cannot be restored, and orders the others.
func (r *restorer) planPolicies(ctx context.Context, summary *Summary) (plan policyPlan, err error) {
	scope := max(r.Prefix, summary.Prefix) // one starts with the other
	selected, existing := map[policyKind][]policy{}, map[policyKind][]policy{}
	for _, kind := range policyKinds {
		policies := kind.selectPolicies(summary.Policies[kind.name], scope)
		switch {
		case r.mode.SkipsPolicies || len(policies) == 0:
		case r.isAdmin:
			selected[kind] = policies
		default:
			r.OnWarning(fmt.Errorf("%d %s are left out, because the token lacks the admin grant",
				len(policies), kind.name))
		}
	}
	if len(selected) == 0 {
		return plan, nil
	}
	for _, kind := range policyKinds {
		if existing[kind], err = kind.fetchPolicies(ctx, r.remote); err != nil {
			return plan, err
		}
	}

	var omittedProtections []policy
	for _, kind := range policyKinds {
		effective := kind.selectPolicies(existing[kind], scope)
		slices.SortFunc(selected[kind], func(a, b policy) int { return strings.Compare(b.getPrefix(), a.getPrefix()) })
		for _, p := range selected[kind] {
			isSet := slices.ContainsFunc(existing[kind], p.isEqual)
			omittedIndex := slices.IndexFunc(omittedProtections, p.overlaps)
			switch planned := (plannedPolicy{p, kind}); {
			case !isSet && slices.ContainsFunc(effective, p.isEqual): // inherited from a shorter prefix
				r.result.PolicyCount++
			case !isSet && !r.mode.Overwrites && slices.ContainsFunc(existing[kind], p.hasSamePrefix):
				r.reportFailure(p.getPrefix(), fmt.Errorf("%s: %w", kind.name, errDiffers))
				if kind == protectionKind {
					omittedProtections = append(omittedProtections, p)
				}
			case !isSet && kind == ruleKind && omittedIndex >= 0:
				r.reportFailure(p.getPrefix(), fmt.Errorf("the retention rule is left out, as the protection of %q is",
					omittedProtections[omittedIndex].getPrefix()))
			case !isSet && slices.ContainsFunc(existing[ruleKind], planned.limitsRule):
				plan.beforeData = append(plan.beforeData, planned)
			default:
				plan.afterData = append(plan.afterData, planned)
			}
		}
	}
	return plan, nil
}

// limitsRule reports whether p decides the fate of some paths that rule alone would delete. A rule does so for
// the one that it replaces, too.
func (p plannedPolicy) limitsRule(rule policy) bool {
	isNested := strings.HasPrefix(p.getPrefix(), rule.getPrefix())
	return p.kind == protectionKind && p.overlaps(rule) || p.kind == ruleKind && isNested
}

func (r *restorer) setPolicies(ctx context.Context, policies []plannedPolicy) error {
	for _, p := range policies {
		if err := r.remote.CallJSON(ctx, http.MethodPut, p.kind.route+"?"+p.formatQuery(), nil, nil); err != nil {
			return err
		}
		r.result.PolicyCount++
	}
	return nil
}
