package admin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
)

func TestSizeRuleIsPreviewedListedAndApplied(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		f.saveFile("ci/expired", "123")
		time.Sleep(2 * time.Minute)
		for _, path := range []string{"ci/old", "ci/keep/old", "other", "ci/new"} {
			f.saveFile(path, "123")
			time.Sleep(time.Second)
		}
		f.requireCode(http.StatusNoContent, "PUT /v1/retention?prefix=ci/keep/&max_age=30d")
		for _, query := range []string{"max_bytes=5", "max_bytes=5&max_age=1m"} {
			require.Equal(t, schema.RulePreview{FileCount: 2, LogicalBytes: 6, Examples: []string{"ci/expired", "ci/old"}},
				fetchJSON[schema.RulePreview](f, "GET /v1/retention/preview?prefix=ci/&"+query), query)
		}
		require.Zero(t, fetchJSON[schema.RulePreview](f, "GET /v1/retention/preview?prefix=ci/&max_bytes=9").FileCount)

		f.requireCode(http.StatusNoContent, "PUT /v1/retention?prefix=ci/&max_bytes=5&keep_reported=90m&since_read=true")
		expected := schema.Rule{Prefix: "ci/", MaxBytes: 5, KeepReported: "1h30m"}
		require.Equal(t, expected, fetchJSON[schema.RuleList](f, "GET /v1/retention").Rules[0])
		require.Equal(t, []string{"--max-size", "5B", "--keep-reported", "1h30m"}, expected.ListOptions())
		time.Sleep(20 * time.Second)
		expected.LogicalBytes = new(int64(3))
		require.Equal(t, expected, fetchJSON[schema.RuleList](f, "GET /v1/retention?usage=true").Rules[0])
		require.EqualValues(t, 3, fetchJSON[schema.Status](f, "GET /v1/status").FileCount)
	})
}

func TestInvalidSizeRulesAreRefused(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		for query, message := range map[string]string{
			"max_bytes=0":                   "max_bytes",
			"max_bytes=&max_age=1h":         "max_bytes",
			"max_bytes=1GiB":                "max_bytes",
			"max_bytes=1&max_age=":          "max_age",
			"max_bytes=1&keep_last=1":       "excludes",
			"max_bytes=1&untagged=true":     "excludes",
			"max_bytes=1&keep_reported=0":   "keep_reported",
			"max_bytes=1&keep_reported=31d": "exceeds 30d",
			"keep_reported=1h":              "max_age",
		} {
			require.Contains(t, f.requireCode(http.StatusBadRequest, "PUT /v1/retention?prefix=a&"+query), message, query)
		}
		require.Empty(t, fetchJSON[schema.RuleList](f, "GET /v1/retention").Rules)
	})
}

func TestStatusShowsARuleThatKeptFilesHoldAboveItsSize(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		f.saveFile("ci/blob", "123")
		require.NoError(t, f.Nodes[0].Volume.KeepAll(t.Context(), []core.Path{"ci/blob"})[0].Err)
		f.requireCode(http.StatusNoContent, "PUT /v1/retention?prefix=ci/&max_bytes=2")
		time.Sleep(50 * time.Second)
		require.NotContains(t, f.requireCode(http.StatusOK, "GET /v1/status"), "oversized_rule")
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, fetchJSON[schema.Status](f, "GET /v1/status").OversizedRuleCount)
		require.Contains(t, f.requireCode(http.StatusOK, "GET /v1/status"), "1 rule OVER --max-size")
		f.requireCode(http.StatusNoContent, "PUT /v1/retention?prefix=ci/&max_bytes=3")
		time.Sleep(20 * time.Second)
		require.NotContains(t, f.requireCode(http.StatusOK, "GET /v1/status"), "oversized_rule")
	})
}
