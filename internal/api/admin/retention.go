package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/api/oci"
	"github.com/wutong-build/dedupvol/internal/background/retention"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

const maxPreviewExamples = 20

func parseRule(r *http.Request) (core.Policy, error) {
	if err := checkParameters(r, "prefix", "max_age", "since_read", "keep_last", "untagged", "files_only"); err != nil {
		return core.Policy{}, err
	}
	prefix, prefixErr := parsePolicyPrefix(r)
	maxAge, ageErr := parseDuration("max_age", r.URL.Query().Get("max_age"))
	isSinceRead, sinceReadErr := parseFlag(r, "since_read")
	isUntaggedOnly, untaggedErr := parseFlag(r, "untagged")
	isFilesOnly, filesOnlyErr := parseFlag(r, "files_only")
	if isUntaggedOnly && isFilesOnly {
		return core.Policy{}, fmt.Errorf("%w: untagged and files_only exclude each other", core.ErrInvalid)
	}
	countText := r.URL.Query().Get("keep_last")
	keepLastCount, err := strconv.Atoi(countText)
	if err != nil && r.URL.Query().Has("keep_last") || keepLastCount < 0 || keepLastCount > core.MaxKeepLastCount {
		return core.Policy{}, fmt.Errorf("%w: keep_last %.40q is not from 0 to %d",
			core.ErrInvalid, countText, core.MaxKeepLastCount)
	}
	return core.Policy{
		Prefix: prefix, MaxAge: maxAge, IsSinceRead: isSinceRead, KeepLastCount: keepLastCount,
		IsUntaggedOnly: isUntaggedOnly, CoversImages: !isFilesOnly,
	}, cmp.Or(prefixErr, ageErr, sinceReadErr, untaggedErr, filesOnlyErr)
}

func (h *Handler) setRule(r *http.Request) (any, error) {
	rule, err := parseRule(r)
	if err != nil {
		return nil, err
	}
	return nil, h.updatePolicy(r.Context(), control.RetentionPart, rule)
}

func (h *Handler) listRules(r *http.Request) (any, error) {
	rules, err := h.listPolicies(r.Context(), (*core.Policy).HasRetention)
	list := schema.RuleList{Rules: []schema.Rule{}}
	for _, rule := range rules {
		list.Rules = append(list.Rules, schema.Rule{
			Prefix: string(rule.Prefix), MaxAge: model.Duration(rule.MaxAge).String(), SinceRead: rule.IsSinceRead,
			KeepLast: rule.KeepLastCount, Untagged: rule.IsUntaggedOnly, FilesOnly: !rule.CoversImages,
		})
	}
	return list, err
}

func (h *Handler) checkRuleRemoval(r *http.Request) (any, error) {
	prefix, err := parsePolicyPrefix(r)
	if err == nil {
		err = h.config.Mirror.Refresh(r.Context())
	}
	return schema.RuleRemoval{Removed: h.config.Mirror.IsRuleRemoved(prefix)}, err
}

func (h *Handler) previewRule(r *http.Request) (any, error) {
	rule, err := parseRule(r)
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
	scan := retention.Scan{
		Namespace: h.namespace, Policies: h.config.Mirror.ListPolicies(), Rule: rule, Now: now, IsPreview: true,
	}
	for files, err := range scan.FindExpired(r.Context(), "", "") {
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			if !core.IsDirectoryMarker(file.Path, file.Size) {
				preview.FileCount++
			}
			preview.LogicalBytes += file.Size
			if len(preview.Examples) < maxPreviewExamples {
				preview.Examples = append(preview.Examples, string(file.Path))
			}
		}
	}
	for reference, err := range oci.PreviewRetention(r.Context(), h.config.Volume,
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
