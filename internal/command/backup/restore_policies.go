package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// No retention rule runs on restored data until an operator resumes it. A restore pauses the cluster's rules and adds
// the backup's as paused ones before the data, so that an interrupted restore leaves no nested rule out. Protections and
// quotas follow the data, which they could refuse.

var errPolicyChanged = errors.New("the cluster's was changed during the restore, and stays")

// getScope returns the prefix of the restore.
func (r *restorer) getScope() string { return max(r.Prefix, r.summary.Prefix) } // One starts with the other.

// prepareRetention precedes the data.
func (r *restorer) prepareRetention(ctx context.Context) (err error) {
	if !r.isAdmin {
		return r.restorePolicies(ctx, ruleKind)
	}
	var paused schema.RuleList
	route := ruleKind.route + "/pause?prefix=" + url.QueryEscape(r.getScope())
	if err := r.remote.CallJSON(ctx, http.MethodPost, route, nil, &paused); err != nil {
		return fmt.Errorf("pause retention under %q before the restore: %w", r.getScope(), err)
	}
	for _, rule := range paused.Rules {
		r.result.PausedRules = append(r.result.PausedRules, rule.Prefix)
	}
	defer r.reportPausedRules()
	r.initialPolicies = map[policyKind][]policy{}
	for _, kind := range policyKinds {
		if len(r.listSelectedPolicies(kind)) == 0 {
			continue
		}
		if r.initialPolicies[kind], err = kind.fetchPolicies(ctx, r.remote); err != nil {
			return err
		}
	}
	return r.restorePolicies(ctx, ruleKind)
}

func (r *restorer) reportPausedRules() {
	paused := slices.Compact(slices.Sorted(slices.Values(r.result.PausedRules)))
	if r.result.PausedRules = paused; len(paused) == 0 {
		return
	}
	prefix := paused[0]
	if !strings.HasPrefix(paused[len(paused)-1], prefix) { // No rule encloses all others, so all are in the scope.
		prefix = r.getScope()
	}
	r.OnWarning(fmt.Errorf("the retention rules of %q are paused; after the restore, check them with --dry-run and run: "+
		"dedupvol retention resume %s", paused, formatPrefixArguments(prefix)))
}

// listSelectedPolicies returns the backup's policies of kind that the restore should set.
func (r *restorer) listSelectedPolicies(kind policyKind) []policy {
	if r.mode.SkipsPolicies {
		return nil
	}
	return kind.selectPolicies(removeState(r.summary.Policies[kind.name]), r.getScope())
}

// restorePolicies reports each policy of kind that it leaves out, and continues.
func (r *restorer) restorePolicies(ctx context.Context, kind policyKind) error {
	selected := r.listSelectedPolicies(kind)
	if len(selected) == 0 {
		return nil
	} else if !r.isAdmin {
		r.OnWarning(fmt.Errorf("%d %s are left out, because the token lacks the admin grant", len(selected), kind.name))
		return nil
	}
	current, err := kind.fetchPolicies(ctx, r.remote)
	if err != nil {
		return err
	}
	for _, p := range selected {
		switch err := r.restorePolicy(ctx, kind, p, current); {
		case err == nil:
			r.result.PolicyCount++
		case errors.Is(err, errDiffers), errors.Is(err, errPolicyChanged), IsRefusal(err):
			r.reportFailure(p.getPrefix(), fmt.Errorf("%s: %w%s", kind.name, err, kind.formatCommandHint(p)))
		default:
			return err
		}
	}
	return nil
}

// restorePolicy sets p. current has the cluster's policies of kind.
func (r *restorer) restorePolicy(ctx context.Context, kind policyKind, p policy, current []policy) error {
	switch existing := findSamePrefix(current, p); {
	case existing != nil && existing.isEqual(p):
	case slices.ContainsFunc(kind.selectPolicies(current, r.getScope()), p.isEqual): // inherited from a shorter prefix
		return nil
	case existing.formatQuery() != findSamePrefix(r.initialPolicies[kind], p).formatQuery():
		return errPolicyChanged
	case !r.mode.Overwrites && (existing != nil || kind == protectionKind && r.overridesProtection(p, current)):
		return errDiffers
	}
	query := p.formatQuery()
	switch {
	case kind == ruleKind:
		query += "&paused=true"
	case kind == protectionKind && p["trash_age"] == nil:
		query += "&trash_age=0" // The PUT changes only the parts that it names.
	}
	err := r.remote.CallJSON(ctx, http.MethodPut, kind.route+"?"+query, nil, nil)
	if err == nil && kind == ruleKind {
		r.result.PausedRules = append(r.result.PausedRules, p.getPrefix())
	}
	return err
}

// overridesProtection reports whether p, whose prefix has no protection, would replace one of a shorter prefix in current.
func (r *restorer) overridesProtection(p policy, current []policy) bool {
	// A protection that the scope inherits is restored under another prefix, but it is compared with that of its own.
	isInheritedDifference := func(original policy) bool {
		existing := findSamePrefix(current, original)
		return strings.HasPrefix(r.getScope(), original.getPrefix()) && existing != nil && !existing.isEqual(original)
	}
	if p.getPrefix() == r.getScope() && slices.ContainsFunc(r.summary.Policies[protectionKind.name], isInheritedDifference) {
		return true
	}
	var inheritedTrashAge model.Duration
	for _, other := range current { // in the order of their prefixes
		if strings.HasPrefix(p.getPrefix(), other.getPrefix()) && other["trash_age"] != nil {
			inheritedTrashAge = other.getDuration("trash_age")
		}
	}
	return p["trash_age"] != nil && p.getDuration("trash_age") < inheritedTrashAge
}

// findSamePrefix returns nil if no policy has the prefix of p.
func findSamePrefix(policies []policy, p policy) policy {
	if index := slices.IndexFunc(policies, p.hasSamePrefix); index >= 0 {
		return policies[index]
	}
	return nil
}
