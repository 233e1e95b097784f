package backup

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// exemptionFlags holds the flags with which a rule deletes less.
var exemptionFlags = []string{"since_read", "untagged", "files_only"}

// findEnclosing returns the last of policies, which are sorted, that covers the prefix of p and has field, or nil.
func findEnclosing(policies []policy, p policy, field string) (longest policy) {
	for _, other := range policies {
		if strings.HasPrefix(p.getPrefix(), other.getPrefix()) && other[field] != nil {
			longest = other
		}
	}
	return longest
}

// shortensTrash reports whether p gives its paths a shorter trash than they have, or none.
func (plan *policyPlan) shortensTrash(p plannedPolicy) bool {
	getAge := func(policies []policy) model.Duration {
		return findEnclosing(policies, p.policy, "trash_age").getDuration("trash_age")
	}
	existing := plan.existing[protectionKind]
	return p.kind == protectionKind &&
		getAge(append(slices.DeleteFunc(slices.Clone(existing), p.hasSamePrefix), p.policy)) < getAge(existing)
}

// mayDelete reports whether retention may delete something with p that the cluster's policies keep.
func (plan *policyPlan) mayDelete(p plannedPolicy) bool {
	rules := plan.existing[ruleKind]
	if p.kind != ruleKind {
		return findSamePrefix(plan.existing[p.kind], p.policy).hasFlag("immutable") && !p.hasFlag("immutable") &&
			slices.ContainsFunc(rules, p.overlaps)
	}
	return p.deletesMoreThan(findEnclosing(rules, p.policy, "max_age"))
}

// deletesMoreThanRestoredRule reports whether p may delete something that an enclosing rule of the backup keeps, if the
// restore may set that one.
func (r *restorer) deletesMoreThanRestoredRule(plan *policyPlan, p plannedPolicy) bool {
	return p.kind == ruleKind && slices.ContainsFunc(plan.selected[ruleKind], func(outer policy) bool {
		current := findSamePrefix(plan.existing[ruleKind], outer)
		maySet := current == nil || r.mode.Overwrites
		return maySet && plan.mayEnclose(outer, p.policy) && p.deletesMoreThan(outer)
	})
}

// deletesMoreThan reports whether the rule p may delete something that current keeps. current encloses p, or is nil.
func (p policy) deletesMoreThan(current policy) bool {
	isDropped := func(flag string) bool { return current.hasFlag(flag) && !p.hasFlag(flag) }
	currentCount, _ := strconv.Atoi(current.getField("keep_last"))
	keptCount, _ := strconv.Atoi(p.getField("keep_last"))
	return current == nil || p.getDuration("max_age") < current.getDuration("max_age") ||
		slices.ContainsFunc(exemptionFlags, isDropped) ||
		keptCount < currentCount || currentCount > 0 && !p.hasSamePrefix(current)
}

// keepsMoreThan reports whether the rule p may keep something that enclosing deletes.
func (p policy) keepsMoreThan(enclosing policy) bool {
	isAdded := func(flag string) bool { return p.hasFlag(flag) && !enclosing.hasFlag(flag) }
	keptCount, _ := strconv.Atoi(p.getField("keep_last"))
	isLonger := p.getDuration("max_age") > enclosing.getDuration("max_age")
	return !enclosing.isSuspension() && (keptCount > 0 || isLonger || slices.ContainsFunc(exemptionFlags, isAdded))
}

// previewDeletes reports whether p is a rule that would delete something now.
func (r *restorer) previewDeletes(ctx context.Context, p plannedPolicy) (bool, error) {
	if p.kind != ruleKind {
		return false, nil
	}
	var preview schema.RulePreview
	err := r.remote.CallJSON(ctx, http.MethodGet, ruleKind.route+"/preview?"+p.formatQuery(), nil, &preview)
	return len(preview.Examples)+len(preview.ImageExamples) > 0, err
}

// restoredUsage measures the restored records under a prefix.
type restoredUsage struct {
	schema.Usage
	// maxAge is the longest time since a record's modification, and hasUndated means that some time is unknown.
	maxAge     time.Duration
	hasUndated bool
}

// mayHaveReached reports whether some record may have the age of rule, counted from its modification.
func (u *restoredUsage) mayHaveReached(rule plannedPolicy) bool {
	return u.hasUndated || u.maxAge >= time.Duration(rule.getDuration("max_age"))
}

// addRestoredUsage counts item as the cluster's usage does, which includes directory markers. It requires job.mu.
func (r *restorer) addRestoredUsage(item record) {
	for prefix, usage := range r.restoredUsage {
		if !strings.HasPrefix(item.getPath(), prefix) {
			continue
		}
		usage.maxAge = max(usage.maxAge, time.Since(item.getModified()))
		usage.hasUndated = usage.hasUndated || item.Image != nil && item.Image.isUndated
		if item.File != nil {
			usage.FileCount++
		}
		for _, part := range item.listContents() {
			usage.LogicalBytes += part.Size
		}
	}
}

func (r *restorer) fetchUsage(ctx context.Context, prefix string) (usage schema.Usage, err error) {
	err = r.remote.CallJSON(ctx, http.MethodGet, "/v1/usage?prefix="+url.QueryEscape(prefix), nil, &usage)
	return usage, err
}

// checkDeletes returns errPolicyOmitted if p would at once delete data that the cluster had before the restore, or
// later data that the backup lacks. RestoreMode.Overwrites accepts the latter for a rule.
func (r *restorer) checkDeletes(ctx context.Context, p plannedPolicy) error {
	if p.coversExistingData {
		if deletes, err := r.previewDeletes(ctx, p); err != nil {
			return err
		} else if deletes {
			return fmt.Errorf("%w, because it would delete existing data now", errPolicyOmitted)
		}
	}
	if !p.mayDelete || p.kind == ruleKind && r.mode.Overwrites {
		return nil
	}
	usage, err := r.fetchUsage(ctx, p.getPrefix())
	restored := r.restoredUsage[p.getPrefix()]
	if err == nil && (usage.FileCount > restored.FileCount || usage.LogicalBytes > restored.LogicalBytes) {
		return fmt.Errorf("%w, because retention could then delete data that the backup lacks", errPolicyOmitted)
	}
	return err
}
