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

// mutationSupport is added to every package that a mutation patches. isMutated prints the name of each
// mutation at its first evaluation. It uses no map, which would draw from the random numbers of the seed.
const mutationSupport = `package %s
import "os"
var activeMutation = os.Getenv(%q)
var isMutationEvaluated [%d]bool
func isMutated(index int, name string) bool {
	if !isMutationEvaluated[index] { isMutationEvaluated[index] = true; println("evaluated:", name) }
	return name == activeMutation
}
func skipIf(isSkipped bool, function func() error) error { if isSkipped { return nil }; return function() }`

var (
	// These files apply in every run.
	//go:embed patches/*.patch
	patchFiles embed.FS
	// Each section of these files breaks the product in one way, which some seed must catch.
	// MUTATED is true only in the runs of that section.
	//go:embed patches/mutations/*.patch
	mutationFiles embed.FS
)

type mutation struct {
	name  string
	hunks []overlay.Hunk
}

// concatenateFiles returns the contents of the files that match pattern, in the order of their names.
func concatenateFiles(files embed.FS, pattern string) string {
	var patches strings.Builder
	paths, _ := fs.Glob(files, pattern) // embedded files cannot fail to be read
	for _, path := range paths {
		patch, _ := files.ReadFile(path)
		patches.Write(patch)
	}
	return patches.String()
}

// listMutations makes each mutation conditional, so that one build serves them all.
func listMutations() (parsed []mutation) {
	sections := strings.Split(concatenateFiles(mutationFiles, "patches/mutations/*"), "\n=== ")[1:]
	for index, section := range sections {
		name, patch, _ := strings.Cut(section, "\n")
		hunks := overlay.ParsePatch(strings.ReplaceAll(patch, "MUTATED", fmt.Sprintf("isMutated(%d, %q)", index, name)))
		for _, hunk := range hunks {
			directory := path.Dir(hunk.Path)
			source := fmt.Sprintf(mutationSupport, path.Base(directory), mutationVariable, len(sections))
			hunks = append(hunks, overlay.Hunk{Path: directory + "/mutation.go", New: source})
		}
		parsed = append(parsed, mutation{name, hunks})
	}
	return parsed
}

func listHunks(withMutations bool) []overlay.Hunk {
	hunks := overlay.ParsePatch(concatenateFiles(patchFiles, "patches/*.patch"))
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
