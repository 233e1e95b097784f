package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// inheritedQuotaTimeout bounds the delay that an unavailable shard outside the requested prefix adds to a report.
const inheritedQuotaTimeout = 2 * time.Second

// authorizeListing returns the parameter prefix, if the request's token may read everything under it.
func authorizeListing(r *http.Request) (core.Path, error) {
	prefix, err := core.ParsePrefix(r.URL.Query().Get("prefix"))
	return prefix, cmp.Or(err, getToken(r).Authorize(auth.Read, prefix))
}

func (h *Handler) getUsage(r *http.Request) (any, error) {
	report, err := h.buildUsageReport(r)
	if err != nil {
		return nil, err
	}
	usages := []*schema.Usage{&report.Usage}
	for index := range report.Children {
		usages = append(usages, &report.Children[index])
	}
	h.addInheritedQuotas(r.Context(), getToken(r), usages)
	return report, nil
}

// addInheritedQuotas sets InheritedQuotas in each of usages. It measures only prefixes that token can read.
func (h *Handler) addInheritedQuotas(ctx context.Context, token *auth.Token, usages []*schema.Usage) {
	quotas := h.config.Mirror.ListPolicies().Select((*core.Policy).HasQuota)
	entriesByPrefix := map[core.Path][]*schema.InheritedQuota{}
	for _, usage := range usages {
		for policy := range quotas.Match(core.Path(usage.Prefix)) {
			if string(policy.Prefix) != usage.Prefix {
				inherited := schema.InheritedQuota{Prefix: string(policy.Prefix), QuotaBytes: policy.QuotaBytes}
				usage.InheritedQuotas = append(usage.InheritedQuotas, inherited)
			}
		}
		for index, inherited := range usage.InheritedQuotas {
			prefix := core.Path(inherited.Prefix)
			entriesByPrefix[prefix] = append(entriesByPrefix[prefix], &usage.InheritedQuotas[index])
		}
	}
	ctx, cancel := context.WithTimeout(ctx, inheritedQuotaTimeout)
	defer cancel()
	// After an error, totals lacks the affected prefixes, and the rest of the report is still correct.
	totals, _ := h.namespace.PollUsage(ctx, quotas.Select(func(policy *core.Policy) bool {
		return entriesByPrefix[policy.Prefix] != nil && token.HasGrantOn(auth.Read, policy.Prefix)
	}))
	for prefix, total := range totals {
		for _, inherited := range entriesByPrefix[prefix] {
			inherited.LogicalBytes = &total.LogicalBytes
		}
	}
}

func (h *Handler) buildUsageReport(r *http.Request) (*schema.UsageReport, error) {
	prefix, prefixErr := authorizeListing(r)
	after, afterErr := core.ParsePrefix(r.URL.Query().Get("after"))
	if err := cmp.Or(prefixErr, afterErr); err != nil {
		return nil, err
	}
	total, err := h.namespace.MeasureUsage(r.Context(), prefix)
	if err != nil {
		return nil, err
	}
	children, next, err := h.namespace.MeasureDirectories(r.Context(), prefix, after)
	report := &schema.UsageReport{Usage: h.describeUsage(prefix, total), Children: []schema.Usage{}, Next: string(next)}
	for _, child := range children {
		report.Children = append(report.Children, h.describeUsage(child.Path, child.Usage))
	}
	return report, err
}

// measureTrash returns the logical size of all trashed versions, or zero if a shard is silent.
func (h *Handler) measureTrash(ctx context.Context) int64 {
	// Trashed versions outlast their policy, so only a cluster that has never had a policy has none.
	if _, version := h.config.Mirror.GetVersionedPolicies(); version.Sequence == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, inheritedQuotaTimeout)
	defer cancel()
	totals, _ := h.namespace.PollUsage(ctx, core.Policies{{Prefix: ""}}) // After an error, totals is empty.
	return totals[""].TrashBytes
}

// measurePolicies returns the usage of the prefixes of policies. With an error, it returns those that answered.
func (h *Handler) measurePolicies(ctx context.Context, policies core.Policies) ([]schema.Usage, error) {
	totals, err := h.namespace.PollUsage(ctx, policies)
	usages := []schema.Usage{}
	for _, policy := range policies {
		if total, isMeasured := totals[policy.Prefix]; isMeasured {
			usages = append(usages, h.describeUsage(policy.Prefix, total))
		}
	}
	return usages, err
}

func (h *Handler) describeUsage(prefix core.Path, usage namespace.Usage) schema.Usage {
	described := schema.Usage{
		Prefix: string(prefix), FileCount: usage.FileCount, LogicalBytes: usage.LogicalBytes,
		TrashBytes: usage.TrashBytes, UploadBytes: usage.UploadBytes,
	}
	for policy := range h.config.Mirror.ListPolicies().Match(prefix) {
		if policy.Prefix == prefix {
			described.QuotaBytes = policy.QuotaBytes
		}
	}
	return described
}

func (h *Handler) serveUsageMetrics(w http.ResponseWriter, r *http.Request) {
	usages, err := h.listMonitoredUsages(r)
	if err != nil {
		api.WriteError(w, err)
		return
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		writeUsageMetrics(metrics, usages)
	}))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

// listMonitoredUsages covers the request's prefix, its directories, and the prefixes under it that have a policy.
func (h *Handler) listMonitoredUsages(r *http.Request) ([]schema.Usage, error) {
	report, err := h.buildUsageReport(r)
	if err != nil {
		return nil, err
	}
	usages := append([]schema.Usage{report.Usage}, report.Children...)
	policies := h.config.Mirror.ListPolicies().Select(func(policy *core.Policy) bool {
		isSame := func(usage schema.Usage) bool { return usage.Prefix == string(policy.Prefix) }
		return policy.Prefix.HasPrefix(core.Path(report.Prefix)) && !slices.ContainsFunc(usages, isSame)
	})
	deeper, err := h.measurePolicies(r.Context(), policies)
	return append(usages, deeper...), err
}

func writeUsageMetrics(metrics chan<- prometheus.Metric, usages []schema.Usage) {
	for _, usage := range usages {
		writeGauge := func(name, help string, value int64) {
			description := prometheus.NewDesc("dedupvol_prefix_"+name, help, []string{"prefix"}, nil)
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), usage.Prefix)
		}
		writeGauge("files", "Paths under the prefix.", usage.FileCount)
		writeGauge("logical_bytes", "Sum of the sizes of the files and images under the prefix.", usage.LogicalBytes)
		writeGauge("trash_bytes", "Sum of the sizes of the trashed versions under the prefix.", usage.TrashBytes)
		if usage.QuotaBytes > 0 {
			writeGauge("quota_bytes", "Limit of the logical bytes under the prefix.", usage.QuotaBytes)
		}
	}
}
