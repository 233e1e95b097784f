//go:build linux

package server

import (
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestAlertRulesUseExportedMetricsAndLabels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A single node leads control, and has a problem to export.
		cluster := nodetest.StartEmpty(t, 1, func(c *node.Config) { c.Blob.Disks.Directories = []string{"/disk"} })
		require.NoError(t, cluster.Nodes[0].Init(t.Context(), cluster.RootToken))
		time.Sleep(time.Second) // for the disk
		c := newCaller(t, cluster.Nodes[0], cluster.RootToken, slog.DiscardHandler)
		c.requireSuccess("GET /v1/status", "")
		c.requireSuccess("PUT /v1/retention?prefix=active/&max_age=1d", "")
		c.requireSuccess("PUT /v1/retention?prefix=paused/&max_age=1d&paused=true", "")
		exported := c.requireSuccess("GET /-/metrics", "")
		require.Contains(t, exported, "\ndedupvol_cluster_inactive_retention_rules 1\n")

		rules, err := os.ReadFile("../../deploy/alerts.yaml")
		require.NoError(t, err)
		selectors := regexp.MustCompile(`(dedupvol_\w+[a-z])\b(\{.*?\})?`).FindAllStringSubmatch(string(rules), -1)
		require.NotEmpty(t, selectors)
		for _, selector := range selectors {
			require.Contains(t, exported, fmt.Sprintf("# TYPE %s ", selector[1]))
			for _, label := range regexp.MustCompile(`(\w+)!?=`).FindAllStringSubmatch(selector[2], -1) {
				require.Regexp(t, fmt.Sprintf(`\n%s\{.*\b%s="`, selector[1], label[1]), exported)
			}
		}
	})
}
