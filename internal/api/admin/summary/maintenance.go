package summary

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// listMaintenanceFigures returns nothing unless a maintenance is announced.
func listMaintenanceFigures(nodes []schema.Node) []schema.Figure {
	var ends []time.Time
	for _, node := range nodes {
		if !node.MaintenanceUntil.IsZero() {
			ends = append(ends, node.MaintenanceUntil)
		}
	}
	if len(ends) == 0 {
		return nil
	}
	return []schema.Figure{{
		Name: "maintenance", Label: "Maintenance", Value: english.Plural(len(ends), "node", ""), IsWarning: true,
		Note: "the last ends at " + slices.MaxFunc(ends, time.Time.Compare).Format(time.RFC3339),
	}}
}

func formatDeferredCount(count int64) string {
	if count == 0 {
		return ""
	}
	return "; " + humanize.Comma(count) + " deferred for absent hosts"
}
