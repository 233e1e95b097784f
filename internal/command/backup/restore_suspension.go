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

// listLastingRules returns the cluster's rules without the suspensions. Nothing may rely on the suspension of an
// enclosing prefix, because the operator is told to remove it.
func (plan *policyPlan) listLastingRules() []policy {
	return slices.DeleteFunc(slices.Clone(plan.existing[ruleKind]), policy.isSuspension)
}

// needsSuspension reports whether p is a rule without which another may delete restored data that p keeps.
func (plan *policyPlan) needsSuspension(p plannedPolicy) bool {
	enclosing := findEnclosing(plan.listLastingRules(), p.policy, "max_age")
	if p.kind != ruleKind || findSamePrefix(plan.existing[ruleKind], p.policy) != nil {
		return false
	}
	if enclosing != nil && p.keepsMoreThan(enclosing) {
		return true
	}
	return slices.ContainsFunc(plan.beforeData, func(other plannedPolicy) bool {
		return other.kind == ruleKind && plan.mayEnclose(other.policy, p.policy) && p.keepsMoreThan(other.policy)
	})
}

// mayEnclose reports whether outer, once it is set, is closer to rule than any of listLastingRules.
func (plan *policyPlan) mayEnclose(outer, rule policy) bool {
	enclosing := findEnclosing(plan.listLastingRules(), rule, "max_age")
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
	if plan.inheritedRule != nil {
		return r.checkInheritedRule(ctx, plan)
	}
	return r.checkUnrecordedRule(ctx, plan)
}

// setSuspension adds the suspension of rule to the cluster and to plan.existing, unless that prefix has gained a rule.
func (r *restorer) setSuspension(ctx context.Context, plan *policyPlan, rule policy) error {
	current, err := ruleKind.fetchPolicies(ctx, r.remote)
	if findSamePrefix(current, rule) != nil {
		return nil
	}
	suspension := newSuspension(rule)
	if err == nil {
		// The restore may be killed before it can replace or explain the suspension.
		r.OnWarning(fmt.Errorf("%q: suspending retention under this prefix with a rule of 100y; "+
			`if the restore is interrupted, that rule stays, and "retention ls" shows it`, rule.getPrefix()))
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
