package summary

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// listZoneFigures returns nothing for a cluster in one zone.
func listZoneFigures(redundancy *schema.Redundancy) []schema.Figure {
	if redundancy.ZoneCount < 2 {
		return nil
	}
	figure := schema.Figure{
		Name: "zone_tolerance", Label: "Zone tolerance", Note: fmt.Sprintf("of %d zones", redundancy.ZoneCount),
		Value: english.Plural(redundancy.ToleratedZoneFailures, "zone failure", ""),
	}
	if redundancy.ToleratedZoneFailures == 0 {
		figure.Note, figure.IsWarning = redundancy.ZoneAction, true
	}
	return []schema.Figure{figure}
}
