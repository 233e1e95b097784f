package main

import (
	_ "embed"
	"fmt"
	"path"
	"regexp"
	"strings"

	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/overlay"
)

// mutationVariable is the environment variable that names a worker's mutation.
const mutationVariable = "DEDUPVOL_MUTATION"

// mutationSupport is added to every package that a mutation patches.
const mutationSupport = `package %s
import "os"
var activeMutation = os.Getenv(%q)
func skipIf(isSkipped bool, function func() error) error { if isSkipped { return nil }; return function() }`

var (
	//go:embed patches/runtime.patch
	runtimePatch string
	//go:embed patches/marks.patch
	marksPatch string
	//go:embed patches/mutations.patch
	mutationsPatch string

	markPattern = regexp.MustCompile(`mark: ([^"\n]+)`)
)

type mutation struct {
	name  string
	hunks []overlay.Hunk
}

// listMutations makes each mutation conditional, so that one build serves them all.
func listMutations() (parsed []mutation) {
	for _, section := range strings.Split(mutationsPatch, "\n=== ")[1:] {
		name, patch, _ := strings.Cut(section, "\n")
		hunks := overlay.ParsePatch(strings.ReplaceAll(patch, "MUTATED", fmt.Sprintf("(activeMutation == %q)", name)))
		for _, hunk := range hunks {
			directory := path.Dir(hunk.Path)
			source := fmt.Sprintf(mutationSupport, path.Base(directory), mutationVariable)
			hunks = append(hunks, overlay.Hunk{Path: directory + "/mutation.go", New: source})
		}
		parsed = append(parsed, mutation{name, hunks})
	}
	return parsed
}

// listMarks returns the names of the marks in a patch or in a worker's output.
func listMarks(text string) (names []string) {
	for _, match := range markPattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	return names
}

func listHunks(withMutations bool) []overlay.Hunk {
	hunks := overlay.ParsePatch(runtimePatch + marksPatch)
	if withMutations {
		for _, mutation := range listMutations() {
			hunks = append(hunks, mutation.hunks...)
		}
	}
	return hunks
}

func buildPatchedProgram(outputPath string, withMutations bool) error {
	return overlay.BuildProgram("github.com/wutong-build/dedupvol/internal/testsupport/simulation/simulate", listHunks(withMutations), outputPath)
}
