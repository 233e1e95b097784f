// Package experiment selects the variants that journal/save-cost.md compares. Some are unsafe.
package experiment

import (
	"os"
	"slices"
	"strings"
)

var names = strings.Split(os.Getenv("DEDUPVOL_EXPERIMENT"), "+")

// IsOn reports whether the variant is selected.
func IsOn(name string) bool { return slices.Contains(names, name) }
