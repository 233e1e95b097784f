package admin

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// maxKeepReportedAge is low because a later rule cannot shorten the time for which a file is kept.
	maxKeepReportedAge = 30 * 24 * time.Hour
	// maxMeasuredRuleCount is the number of rules that a listing measures at a time.
	maxMeasuredRuleCount = 16
)

// parseRuleLimits sets the age and the size of rule, which has its other options.
func parseRuleLimits(query url.Values, rule *core.Policy) (err error) {
	if text := query.Get("max_bytes"); query.Has("max_bytes") {
		if rule.MaxBytes, err = strconv.ParseInt(text, 10, 64); err != nil || rule.MaxBytes < 1 {
			return fmt.Errorf("%w: max_bytes %.40q is not a positive 64-bit integer", core.ErrInvalid, text)
		}
		if rule.KeepLastCount > 0 || rule.IsUntaggedOnly {
			return fmt.Errorf("%w: max_bytes excludes keep_last and untagged", core.ErrInvalid)
		}
	}
	if text := query.Get("keep_reported"); query.Has("keep_reported") {
		if rule.KeepReportedAge, err = parseDuration("keep_reported", text); err != nil {
			return err
		}
		if rule.KeepReportedAge > maxKeepReportedAge {
			return fmt.Errorf("%w: keep_reported %.40q exceeds %s", core.ErrInvalid, text, formatRuleAge(maxKeepReportedAge))
		}
	}
	if rule.MaxBytes > 0 && !query.Has("max_age") {
		rule.IsSinceRead, rule.CoversImages = false, false // Both describe the age.
		return nil
	}
	rule.MaxAge, err = parseDuration("max_age", query.Get("max_age"))
	return err
}

// formatRuleAge returns "" for zero.
func formatRuleAge(age time.Duration) string {
	if age == 0 {
		return ""
	}
	return model.Duration(age).String()
}

// checkCacheVersion refuses the options that the nodes of core.Version4 would drop.
func (h *Handler) checkCacheVersion(rule *core.Policy) error {
	if rule.MaxBytes == 0 && rule.KeepReportedAge == 0 {
		return nil
	}
	return h.getVersion().Require(core.Version5, "a retention rule with --max-size or --keep-reported")
}

// addRuleUsage sets the LogicalBytes of each of described, which describes rules, that has a size and can be measured.
func (h *Handler) addRuleUsage(ctx context.Context, rules core.Policies, described []schema.Rule) {
	var group errgroup.Group
	group.SetLimit(maxMeasuredRuleCount)
	for index := range rules {
		if rules[index].MaxBytes == 0 {
			continue
		}
		group.Go(func() error {
			if byteCount, err := h.config.Evictor.MeasureRule(ctx, h.config.Mirror.ListPolicies(), &rules[index]); err == nil {
				described[index].LogicalBytes = &byteCount
			}
			return nil
		})
	}
	_ = group.Wait() // Every goroutine returns nil.
}
