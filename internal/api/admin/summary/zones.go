package summary

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// listDomainFigures omits the zones or the sites of a cluster that has only one.
func listDomainFigures(redundancy *schema.Redundancy) (figures []schema.Figure) {
	addFigure := func(noun, label string, count, toleratedCount int, action string) {
		figure := schema.Figure{
			Name: noun + "_tolerance", Label: label, Note: fmt.Sprintf("of %d %ss", count, noun),
			Value: english.Plural(toleratedCount, noun+" failure", ""),
		}
		if toleratedCount == 0 {
			figure.Note, figure.IsWarning = action, true
		}
		if count > 1 {
			figures = append(figures, figure)
		}
	}
	addFigure("zone", "Zone tolerance", redundancy.ZoneCount, redundancy.ToleratedZoneFailures, redundancy.ZoneAction)
	addFigure("site", "Site tolerance", redundancy.SiteCount, redundancy.ToleratedSiteFailures, redundancy.SiteAction)
	return figures
}
