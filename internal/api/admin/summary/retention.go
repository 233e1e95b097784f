package summary

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// maxNamedRules bounds the prefixes in a figure.
const maxNamedRules = 3

// listRetentionFigures returns one figure for the paused rules and one for those that await an upgrade, if there are any.
func listRetentionFigures(rules []schema.Rule) (figures []schema.Figure) {
	for _, isPaused := range []bool{true, false} {
		selected := slices.DeleteFunc(slices.Clone(rules), func(rule schema.Rule) bool { return rule.Paused != isPaused })
		if len(selected) == 0 {
			continue
		}
		figure := schema.Figure{Name: "paused_retention", Label: "Retention", IsWarning: true}
		if figure.Value = english.Plural(len(selected), "rule", ""); isPaused {
			figure.Value += " PAUSED"
		} else {
			figure.Name, figure.Value = "retention_upgrade", figure.Value+" with --keep-last STOPPED"
		}
		for _, rule := range selected[:min(len(selected), maxNamedRules)] {
			appendNote(&figure, fmt.Sprintf("%q", rule.Prefix))
		}
		if len(selected) > maxNamedRules {
			figure.Note += fmt.Sprintf(" and %d more", len(selected)-maxNamedRules)
		}
		figure.Note += "; run `dedupvol " + selected[0].GetActivatingCommand() + "`"
		figures = append(figures, figure)
	}
	return figures
}

// listEvictionFigures returns a figure only if some rules are above their size.
func listEvictionFigures(oversizedCount int64) []schema.Figure {
	if oversizedCount == 0 {
		return nil
	}
	return []schema.Figure{{
		Name: "oversized_rules", Label: "Eviction", IsWarning: true,
		Value: english.Plural(int(oversizedCount), "rule", "") + " OVER --max-size",
		Note:  "eviction lags, or builds still rely on the files; see `dedupvol retention ls`",
	}}
}
