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

// suspendRetention sets the suspensions that the rules of plan.afterData need, and adds them to plan.existing.
func (r *restorer) suspendRetention(ctx context.Context, plan *policyPlan) error {
	for _, p := range plan.afterData {
		if !plan.needsSuspension(p) {
			continue
		}
		current, err := ruleKind.fetchPolicies(ctx, r.remote)
		if findSamePrefix(current, p.policy) != nil { // It was set since the plan.
			continue
		}
		suspension := newSuspension(p.policy)
		if err == nil {
			err = r.remote.CallJSON(ctx, http.MethodPut, ruleKind.route+"?"+suspension.formatQuery(), nil, nil)
		}
		if err != nil {
			return fmt.Errorf("suspend retention under %q before its data is restored: %w", p.getPrefix(), err)
		}
		plan.existing[ruleKind] = append(plan.existing[ruleKind], suspension)
		slices.SortFunc(plan.existing[ruleKind], comparePrefixes)
	}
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
