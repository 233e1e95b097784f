package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/model"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/background/retention"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

const maxPreviewExamples = 20

// parseDuration accepts days, weeks and years too, unlike time.ParseDuration.
func parseDuration(name, text string) (time.Duration, error) {
	duration, err := model.ParseDuration(text)
	if err != nil || time.Duration(duration) < time.Second {
		return 0, fmt.Errorf("%w: %s %.40q is not a duration of at least 1s, such as 90m, 12h or 30d", core.ErrInvalid, name, text)
	}
	return time.Duration(duration), nil
}

// parseRulePrefix requires the parameter, so that a misspelled one cannot select all paths.
func parseRulePrefix(r *http.Request) (core.Path, error) {
	if !r.URL.Query().Has("prefix") {
		return "", fmt.Errorf("%w: the parameter prefix is missing", core.ErrInvalid)
	}
	return core.ParsePrefix(r.URL.Query().Get("prefix"))
}

func parseRule(r *http.Request) (control.RetentionRule, error) {
	prefix, prefixErr := parseRulePrefix(r)
	maxAge, ageErr := parseDuration("max_age", r.URL.Query().Get("max_age"))
	return control.RetentionRule{Prefix: prefix, MaxAge: maxAge}, cmp.Or(prefixErr, ageErr)
}

func (h *Handler) setRule(r *http.Request) (any, error) {
	rule, err := parseRule(r)
	if err != nil {
		return nil, err
	}
	return nil, h.config.Control.SetRule(r.Context(), rule)
}

func (h *Handler) deleteRule(r *http.Request) (any, error) {
	prefix, err := parseRulePrefix(r)
	if err != nil {
		return nil, err
	}
	return nil, h.config.Control.DeleteRule(r.Context(), prefix)
}

func (h *Handler) listRules(r *http.Request) (any, error) {
	err := h.config.Mirror.Refresh(r.Context())
	list := schema.RuleList{Rules: []schema.Rule{}}
	for _, rule := range h.config.Mirror.ListRules() {
		list.Rules = append(list.Rules, schema.Rule{Prefix: string(rule.Prefix), MaxAge: model.Duration(rule.MaxAge).String()})
	}
	return list, err
}

func (h *Handler) previewRule(r *http.Request) (any, error) {
	rule, err := parseRule(r)
	if err == nil {
		err = h.config.Mirror.Refresh(r.Context())
	}
	if err != nil {
		return nil, err
	}
	preview, now := schema.RulePreview{Examples: []string{}}, core.NewTimestamp(time.Now())
	for files, err := range retention.Rules(h.config.Mirror.ListRules()).ScanFiles(r.Context(), h.config.Volume, rule, "", "") {
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			if retention.ComputeExpiry(rule, &file) > now {
				continue
			}
			preview.FileCount++
			preview.LogicalBytes += file.Size
			if len(preview.Examples) < maxPreviewExamples {
				preview.Examples = append(preview.Examples, string(file.Path))
			}
		}
	}
	return preview, nil
}
