package main

import (
	"embed"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/overlay"
)

const packageDirectory = "internal/testsupport/simulation/simulate"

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
	//go:embed patches/stall.patch
	stallPatch string
	//go:embed patches/retention.patch
	retentionPatch string
	//go:embed patches/subtrees.patch
	subtreePatch string
	//go:embed patches/overload.patch
	overloadPatch string
	//go:embed patches/backlog.patch
	backlogPatch string
	//go:embed patches/offers.patch
	offerPatch string
	// Each section of these files breaks the product in one way, which some seed must catch.
	// MUTATED is true only in the runs of that section.
	//go:embed patches/mutations/*.patch
	mutationFiles embed.FS
)

type mutation struct {
	name  string
	hunks []overlay.Hunk
}

// listMutations makes each mutation conditional, so that one build serves them all.
func listMutations() (parsed []mutation) {
	var patches strings.Builder
	paths, _ := fs.Glob(mutationFiles, "patches/mutations/*") // embedded files cannot fail to be read
	for _, path := range paths {
		patch, _ := mutationFiles.ReadFile(path)
		patches.Write(patch)
	}
	for _, section := range strings.Split(patches.String(), "\n=== ")[1:] {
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

func listHunks(withMutations bool) []overlay.Hunk {
	hunks := overlay.ParsePatch(runtimePatch + stallPatch + retentionPatch + subtreePatch + overloadPatch + backlogPatch +
		offerPatch)
	if withMutations {
		for _, mutation := range listMutations() {
			hunks = append(hunks, mutation.hunks...)
		}
	}
	return hunks
}

func buildPatchedProgram(outputPath string, withMutations bool) error {
	marks, err := embedDeclaredMarks()
	if err != nil {
		return err
	}
	return overlay.BuildProgram("./"+packageDirectory, append(listHunks(withMutations), marks), outputPath)
}
