package core

import (
	"os"
	"slices"
	"strings"
)

var experiments = strings.Split(os.Getenv("DEDUPVOL_EXPERIMENTS"), ",")

// HasExperiment reports whether $DEDUPVOL_EXPERIMENTS lists name. The experiments are for measurements only.
func HasExperiment(name string) bool { return slices.Contains(experiments, name) }
