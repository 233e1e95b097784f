package backup

import (
	"context"
	"fmt"
	"slices"
)

// The rule that the prefix of a restore inherits also covers other paths, so the restore does not set it.

// findInheritedRule returns the one of rules, which are sorted, that applies to prefix and has a shorter one, or nil.
func findInheritedRule(rules []policy, prefix string) policy {
	if rule := findRule(rules, prefix); rule.getPrefix() != prefix {
		return rule
	}
	return nil
}

func findRule(rules []policy, prefix string) policy {
	return findEnclosing(rules, policy{}.withPrefix(prefix), "max_age")
}

// setInheritance sets inheritedRule and unrecordedPrefix.
func (plan *policyPlan) setInheritance(summary *Summary) {
	inherited, isRecorded := summary.Policies[inheritedRulesKey]
	rules := slices.Concat(inherited, summary.Policies[ruleKind.name])
	plan.inheritedRule = findInheritedRule(rules, plan.scope)
	if !isRecorded && summary.Policies != nil && findRule(rules, plan.scope) == nil {
		plan.unrecordedPrefix = summary.Prefix
	}
}

// checkInheritedRule suspends plan.scope if it needs that for lack of plan.inheritedRule. It reports a suspension,
// also one of an earlier restore, and a rule of the cluster that replaces plan.inheritedRule and may delete more.
func (r *restorer) checkInheritedRule(ctx context.Context, plan *policyPlan) error {
	inherited := plannedPolicy{policy: plan.inheritedRule, kind: ruleKind}
	isReplacement := func(rule policy) bool {
		return rule != nil && len(rule.getPrefix()) >= len(inherited.getPrefix())
	}
	scoped := plannedPolicy{policy: inherited.withPrefix(plan.scope), kind: ruleKind}
	if !isReplacement(findRule(plan.existing[ruleKind], plan.scope)) && plan.needsSuspension(scoped) {
		if err := r.setSuspension(ctx, plan, scoped.policy); err != nil {
			return err
		}
	}
	current, hint := findRule(plan.existing[ruleKind], plan.scope), inherited.formatCommandHint()
	switch {
	case !isReplacement(current), current.isEqual(inherited.policy):
	case current.isSuspension() && current.getPrefix() != plan.scope && !current.hasSamePrefix(inherited.policy):
		r.OnWarning(fmt.Errorf("%q: the suspension of %q, which also covers other paths, applies instead of the "+
			"backup's retention rule of %q%s", plan.scope, current.getPrefix(), inherited.getPrefix(), hint))
	case current.isSuspension():
		if !current.hasSamePrefix(inherited.policy) {
			hint += " && dedupvol retention rm " + formatPrefixArgument(current.getPrefix())
		}
		r.OnWarning(fmt.Errorf("%q: in the backup, this prefix inherits the retention rule of %q%s%s", plan.scope,
			inherited.getPrefix(), plan.formatSuspensionNote(plannedPolicy{policy: current, kind: ruleKind}), hint))
	case current.deletesMoreThan(inherited.policy):
		if !current.hasSamePrefix(inherited.policy) {
			hint = ""
		}
		r.OnWarning(fmt.Errorf("%q: the cluster's retention rule of %q stays, and may delete restored data that "+
			"the backup's rule of %q would keep%s", plan.scope, current.getPrefix(), inherited.getPrefix(), hint))
	}
	return nil
}

// checkUnrecordedRule suspends plan.scope if a rule was removed between the cluster's enclosing rule and
// plan.unrecordedPrefix. The backup may have inherited that rule, and what it kept is unknown.
func (r *restorer) checkUnrecordedRule(ctx context.Context, plan *policyPlan) error {
	enclosing := findRule(plan.listLastingRules(), plan.scope)
	if enclosing == nil {
		return nil
	}
	for length := len(plan.unrecordedPrefix) - 1; length > len(enclosing.getPrefix()); length-- {
		prefix := plan.unrecordedPrefix[:length]
		isRemoved, err := r.fetchRemoval(ctx, prefix)
		if err != nil && !IsRefusal(err) { // A refusal means that prefix ends within a character, or an old release.
			return err
		} else if !isRemoved {
			continue
		}
		scoped := plannedPolicy{policy: policy{}.withPrefix(plan.scope), kind: ruleKind}
		if err := r.setSuspension(ctx, plan, scoped.policy); err != nil {
			return err
		}
		r.OnWarning(fmt.Errorf("%q: this prefix may have inherited a removed retention rule of %q, which the backup "+
			"does not record%s", plan.scope, prefix, plan.formatSuspensionNote(scoped)))
		return nil
	}
	return nil
}
