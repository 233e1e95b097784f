package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// A restore may have to leave out a nested rule, or set it only after the data. An enclosing rule could then delete
// what the nested one keeps. A suspension prevents that: it is a rule of the same prefix that deletes nothing.

func newSuspension(rule policy) policy {
	return policy{"prefix": rule["prefix"], "max_age": json.RawMessage(`"100y"`), "files_only": json.RawMessage("true")}
}

func (p policy) isSuspension() bool { return p != nil && p.isEqual(newSuspension(p)) }

// isSuspended reports whether p is a rule whose prefix has a suspension.
func (plan *policyPlan) isSuspended(p plannedPolicy) bool {
	return p.kind == ruleKind && findSamePrefix(plan.existing[ruleKind], p.policy).isSuspension()
}

// needsSuspension reports whether p is a rule without which another may delete restored data that p keeps.
func (plan *policyPlan) needsSuspension(p plannedPolicy) bool {
	enclosing := findEnclosing(plan.existing[ruleKind], p.policy, "max_age")
	if p.kind != ruleKind || enclosing == nil || p.hasSamePrefix(enclosing) {
		return false
	}
	return p.keepsMoreThan(enclosing) || slices.ContainsFunc(plan.beforeData, func(other plannedPolicy) bool {
		return other.kind == ruleKind && plan.mayEnclose(other.policy, p.policy) && p.keepsMoreThan(other.policy)
	})
}

// mayEnclose reports whether outer, once it is set, is closer to rule than any enclosing rule of the cluster.
func (plan *policyPlan) mayEnclose(outer, rule policy) bool {
	enclosing := findEnclosing(plan.existing[ruleKind], rule, "max_age")
	return !rule.hasSamePrefix(outer) && strings.HasPrefix(rule.getPrefix(), outer.getPrefix()) &&
		strings.HasPrefix(outer.getPrefix(), enclosing.getPrefix())
}

// suspendRetention sets the suspensions that the rules of plan.afterData and plan.inheritedRule need.
func (r *restorer) suspendRetention(ctx context.Context, plan *policyPlan) error {
	for _, p := range plan.afterData {
		if !plan.needsSuspension(p) {
			continue
		}
		if err := r.setSuspension(ctx, plan, p.policy); err != nil {
			return err
		}
	}
	if plan.inheritedRule == nil {
		return nil
	}
	scoped := plannedPolicy{policy: plan.inheritedRule.withPrefix(plan.scope), kind: ruleKind}
	enclosing := findEnclosing(plan.existing[ruleKind], scoped.policy, "max_age")
	if len(enclosing.getPrefix()) >= len(plan.inheritedRule.getPrefix()) || !plan.needsSuspension(scoped) {
		return nil
	}
	if err := r.setSuspension(ctx, plan, scoped.policy); err != nil {
		return err
	}
	r.OnWarning(fmt.Errorf("%q: the cluster lacks the retention rule that this prefix inherits in the backup%s%s",
		plan.scope, plan.formatSuspensionNote(scoped),
		plannedPolicy{policy: plan.inheritedRule, kind: ruleKind}.formatCommandHint()))
	return nil
}

// setSuspension adds the suspension of rule to the cluster and to plan.existing, unless that prefix has gained a rule.
func (r *restorer) setSuspension(ctx context.Context, plan *policyPlan, rule policy) error {
	current, err := ruleKind.fetchPolicies(ctx, r.remote)
	if findSamePrefix(current, rule) != nil {
		return nil
	}
	suspension := newSuspension(rule)
	if err == nil {
		err = r.remote.CallJSON(ctx, http.MethodPut, ruleKind.route+"?"+suspension.formatQuery(), nil, nil)
	}
	if err != nil {
		return fmt.Errorf("suspend retention under %q before its data is restored: %w", rule.getPrefix(), err)
	}
	plan.existing[ruleKind] = append(plan.existing[ruleKind], suspension)
	slices.SortFunc(plan.existing[ruleKind], comparePrefixes)
	return nil
}

// formatSuspensionNote returns the part of a message about the omitted p that reports its suspension, if any.
func (plan *policyPlan) formatSuspensionNote(p plannedPolicy) string {
	if !plan.isSuspended(p) {
		return ""
	}
	return "; so that no enclosing rule deletes what it would keep, retention is suspended under this prefix by a " +
		`rule of 100y, which "retention rm" removes`
}
