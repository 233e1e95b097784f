package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/api/registry"
	"github.com/wutong-build/dedupvol/internal/background/retention"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

const maxPreviewExamples = 20

func parseRule(r *http.Request) (core.Policy, error) {
	err := checkParameters(r, "prefix", "max_age", "max_bytes", "keep_reported", "since_read", "keep_last", "untagged",
		"files_only", "paused")
	if err != nil {
		return core.Policy{}, err
	}
	prefix, prefixErr := parsePolicyPrefix(r)
	isSinceRead, sinceReadErr := parseFlag(r, "since_read")
	isUntaggedOnly, untaggedErr := parseFlag(r, "untagged")
	isFilesOnly, filesOnlyErr := parseFlag(r, "files_only")
	isPaused, pausedErr := parseFlag(r, "paused")
	if isUntaggedOnly && isFilesOnly {
		return core.Policy{}, fmt.Errorf("%w: untagged and files_only exclude each other", core.ErrInvalid)
	}
	countText := r.URL.Query().Get("keep_last")
	keepLastCount, err := strconv.Atoi(countText)
	if err != nil && r.URL.Query().Has("keep_last") || keepLastCount < 0 || keepLastCount > core.MaxKeepLastCount {
		return core.Policy{}, fmt.Errorf("%w: keep_last %.40q is not from 0 to %d",
			core.ErrInvalid, countText, core.MaxKeepLastCount)
	}
	rule := core.Policy{
		Prefix: prefix, IsSinceRead: isSinceRead, KeepLastCount: keepLastCount,
		IsUntaggedOnly: isUntaggedOnly, CoversImages: !isFilesOnly, IsPaused: isPaused,
	}
	limitErr := parseRuleLimits(r.URL.Query(), &rule)
	return rule, cmp.Or(prefixErr, limitErr, sinceReadErr, untaggedErr, filesOnlyErr, pausedErr)
}

// pauseFeature names the pause in core.ErrVersionInactive. The nodes of core.Version4 would ignore it.
const pauseFeature = "a paused retention rule"

func (h *Handler) getVersion() core.ClusterVersion {
	return h.config.Router.Endpoint().Versions().GetActive()
}

func (h *Handler) setRule(r *http.Request) (any, error) {
	rule, err := parseRule(r)
	if err == nil && rule.IsPaused {
		err = h.getVersion().Require(core.Version5, pauseFeature)
	}
	if err == nil {
		err = h.checkCacheVersion(&rule)
	}
	if err != nil {
		return nil, err
	}
	return nil, h.updatePolicy(r.Context(), control.RetentionPart, rule)
}

func (h *Handler) listRules(r *http.Request) (any, error) {
	hasUsage, err := parseFlag(r, "usage")
	if err != nil {
		return nil, err
	}
	rules, err := h.listPolicies(r.Context(), (*core.Policy).HasRetention)
	list := h.describeRules(rules)
	if hasUsage {
		h.addRuleUsage(r.Context(), rules, list.Rules)
	}
	return list, err
}

func (h *Handler) describeRules(rules core.Policies) schema.RuleList {
	list := schema.RuleList{Rules: []schema.Rule{}}
	for _, rule := range rules {
		list.Rules = append(list.Rules, schema.Rule{
			Prefix: string(rule.Prefix), MaxAge: formatRuleAge(rule.MaxAge), SinceRead: rule.IsSinceRead,
			MaxBytes: rule.MaxBytes, KeepReported: formatRuleAge(rule.KeepReportedAge),
			KeepLast: rule.KeepLastCount, Untagged: rule.IsUntaggedOnly, FilesOnly: !rule.CoversImages && rule.MaxAge > 0,
			Paused: rule.IsPaused, AwaitsUpgrade: rule.CheckVersion(h.getVersion()) != nil,
		})
	}
	return list
}

// listInactiveRules returns the rules that delete nothing, by the node's copy of the policies.
func (h *Handler) listInactiveRules() []schema.Rule {
	return h.describeRules(h.config.Mirror.ListPolicies().Select(func(policy *core.Policy) bool {
		return policy.HasRetention() && !policy.IsRuleActive(h.getVersion())
	})).Rules
}

func (h *Handler) pauseRules(r *http.Request) (any, error)  { return h.setRulePause(r, true) }
func (h *Handler) resumeRules(r *http.Request) (any, error) { return h.setRulePause(r, false) }

// setRulePause returns the rules that it applies to, including those that had the state already.
func (h *Handler) setRulePause(r *http.Request, isPaused bool) (any, error) {
	prefix, prefixErr := parsePolicyPrefix(r)
	if err := cmp.Or(prefixErr, checkParameters(r, "prefix")); err != nil {
		return nil, err
	}
	isTarget := func(policy *core.Policy) bool { return control.IsPauseTarget(policy, prefix, isPaused) }
	rules, err := h.listPolicies(r.Context(), isTarget)
	if err != nil || !slices.ContainsFunc(rules, func(rule core.Policy) bool { return rule.IsPaused != isPaused }) {
		return h.describeRules(rules), err
	}
	if err := h.getVersion().Require(core.Version5, pauseFeature); err != nil {
		return nil, err
	}
	if err := h.config.Control.SetRulePause(r.Context(), prefix, isPaused); err != nil {
		return nil, err
	}
	rules, err = h.listPolicies(r.Context(), isTarget)
	return h.describeRules(rules), err
}

func (h *Handler) previewRule(r *http.Request) (any, error) {
	rule, err := parseRule(r)
	if err == nil {
		err = cmp.Or(rule.CheckVersion(h.getVersion()), h.checkCacheVersion(&rule))
	}
	if err == nil {
		err = h.config.Mirror.Refresh(r.Context())
	}
	if err != nil {
		return nil, err
	}
	now, err := h.namespace.ReadTime(r.Context(), rule.Prefix)
	if err != nil {
		return nil, err
	}
	preview := schema.RulePreview{Examples: []string{}}
	rule = h.config.Mirror.PreviewPolicy(control.RetentionPart, rule, now)
	scan := retention.Scan{Namespace: h.namespace, Policies: h.config.Mirror.ListPolicies(), Rule: rule, Now: now}
	addFile := func(file *core.File) {
		if !core.IsDirectoryMarker(file.Path, file.Size) {
			preview.FileCount++
		}
		preview.LogicalBytes += file.GetTotalSize()
		if len(preview.Examples) < maxPreviewExamples {
			preview.Examples = append(preview.Examples, string(file.Path))
		}
	}
	for files, err := range scan.FindExpired(r.Context(), "", "") {
		if err != nil {
			return nil, err
		}
		for index := range files {
			addFile(&files[index])
		}
	}
	if err := h.config.Evictor.PreviewRule(r.Context(), scan.Policies, &rule, now, addFile); err != nil {
		return nil, err
	}
	for reference, err := range registry.PreviewRetention(r.Context(), h.config.Volume,
		h.config.Mirror.ListPolicies(), &rule, now) {
		if err != nil {
			return nil, err
		}
		if strings.Contains(reference, "@") {
			preview.ImageCount++
		} else {
			preview.TagCount++
		}
		if len(preview.ImageExamples) < maxPreviewExamples {
			preview.ImageExamples = append(preview.ImageExamples, reference)
		}
	}
	return preview, nil
}
