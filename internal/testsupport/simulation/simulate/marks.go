package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/overlay"
)

var (
	declaredMarkPattern = regexp.MustCompile(`coverage\.Mark\("([^"]+)"\)`)
	reachedMarkPattern  = regexp.MustCompile(`mark: ([^"\n]+)`)

	// declaredMarks lists the names that the source passes to coverage.Mark. Only the patched
	// program has them.
	declaredMarks []string
)

// listMarks returns the distinct submatches of pattern in text.
func listMarks(pattern *regexp.Regexp, text string) (names []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// embedDeclaredMarks returns a file that sets declaredMarks.
func embedDeclaredMarks() (overlay.Hunk, error) {
	var names []string
	err := filepath.WalkDir("internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		source, err := os.ReadFile(path)
		names = append(names, listMarks(declaredMarkPattern, string(source))...)
		return err
	})
	source := fmt.Sprintf("package main\nfunc init() { declaredMarks = %#v }", names)
	return overlay.Hunk{Path: packageDirectory + "/declared_marks.go", New: source}, err
}
