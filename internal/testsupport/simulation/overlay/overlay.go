// Package overlay builds a Go program from patched source, without changing any file.
//
// A patch is a list of hunks. Each starts with "@@ PATH", relative to the module or to $GOROOT, and
// has the lines of a unified diff, which may start or end in the middle of a source line. Its old
// text must occur exactly once, or at least once after "@@ PATH all". A hunk without old text
// creates the file. Empty lines and lines that start with "#" are ignored.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// Hunk replaces some text in one file.
type Hunk struct {
	Path        string
	Old, New    string
	ReplacesAll bool
}

// ParsePatch returns the hunks of patch.
func ParsePatch(patch string) (hunks []Hunk) {
	for _, section := range strings.Split("\n"+patch, "\n@@ ")[1:] {
		lines := strings.Split(section, "\n")
		var oldLines, newLines []string
		for _, line := range lines[1:] {
			if strings.HasPrefix(line, " ") || strings.HasPrefix(line, "-") {
				oldLines = append(oldLines, line[1:])
			}
			if strings.HasPrefix(line, " ") || strings.HasPrefix(line, "+") {
				newLines = append(newLines, line[1:])
			}
		}
		path, replacesAll := strings.CutSuffix(lines[0], " all")
		hunks = append(hunks, Hunk{path, strings.Join(oldLines, "\n"), strings.Join(newLines, "\n"), replacesAll})
	}
	return hunks
}

// ApplyHunks returns the patched files by absolute path. The working directory is in the module.
func ApplyHunks(hunks []Hunk) (map[string]string, error) {
	output, err := exec.Command("go", "env", "GOROOT", "GOMOD").Output()
	if err != nil {
		return nil, fmt.Errorf("run go env: %w", err)
	}
	goRoot, moduleFile, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	files := map[string]string{}
	for _, hunk := range hunks {
		path := filepath.Join(filepath.Dir(moduleFile), hunk.Path)
		if suffix, ok := strings.CutPrefix(hunk.Path, "$GOROOT"); ok {
			path = filepath.Join(goRoot, suffix)
		}
		if hunk.Old == "" {
			files[path] = hunk.New
			continue
		}
		if files[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(source)
		}
		if count := strings.Count(files[path], hunk.Old); count == 0 || count > 1 && !hunk.ReplacesAll {
			return nil, fmt.Errorf("the patch for %s is out of date: %q occurs %d times", hunk.Path, hunk.Old, count)
		}
		files[path] = strings.ReplaceAll(files[path], hunk.Old, hunk.New)
	}
	return files, nil
}

// BuildProgram compiles the main package at importPath with hunks applied.
func BuildProgram(importPath string, hunks []Hunk, outputPath string) error {
	files, err := ApplyHunks(hunks)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "overlay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	replacements := map[string]string{}
	for path, source := range files {
		replacements[path] = filepath.Join(directory, strconv.Itoa(len(replacements)))
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	if err := os.WriteFile(overlayPath, encoded, 0o600); err != nil {
		return err
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-tags=simulation", "-overlay", overlayPath,
		"-o", outputPath, importPath)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", importPath, err, output)
	}
	return nil
}
