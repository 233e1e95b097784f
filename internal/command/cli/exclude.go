package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/urfave/cli/v3"
)

func newExcludeFlag() cli.Flag {
	return &cli.StringSliceFlag{
		Name: "exclude",
		Usage: "with -r, skip the files and directories that match `PATTERN`, such as '*.o', " +
			"'cache/' or 'docs/**/*.png'",
	}
}

// exclusions holds the patterns of --exclude, which mean what they do in a .gitignore file.
type exclusions []exclusion

type exclusion struct {
	// glob matches a whole relative path.
	glob            string
	isDirectoryOnly bool
}

func parseExclusions(command *cli.Command) (parsed exclusions, _ error) {
	for _, pattern := range command.StringSlice("exclude") {
		if !command.Bool("recursive") {
			return nil, errors.New("--exclude needs -r")
		}
		glob, isDirectoryOnly := strings.CutSuffix(pattern, "/")
		isAnchored := strings.Contains(glob, "/")
		glob = strings.TrimPrefix(strings.TrimPrefix(glob, "./"), "/")
		if glob == "" || !doublestar.ValidatePattern(glob) {
			return nil, fmt.Errorf("--exclude %q is not a valid pattern", pattern)
		}
		if !isAnchored {
			glob = "**/" + glob
		}
		if strings.HasSuffix(glob, "/**") { // It would otherwise also match a file with the directory's name.
			glob += "/*"
		}
		parsed = append(parsed, exclusion{glob, isDirectoryOnly})
	}
	return parsed, nil
}

// matchEntry reports whether a pattern names the entry at relativePath, which has no trailing slash.
func (e exclusions) matchEntry(relativePath string, isDirectory bool) bool {
	for _, pattern := range e {
		if (isDirectory || !pattern.isDirectoryOnly) && doublestar.MatchUnvalidated(pattern.glob, relativePath) {
			return true
		}
	}
	return false
}

// matchPath reports whether a pattern names a stored path or one of its directories. parent is then the directory that
// contains the excluded entry, with a trailing slash unless it is the root.
func (e exclusions) matchPath(relativePath string) (parent string, isExcluded bool) {
	for start := 0; len(e) > 0 && start < len(relativePath); {
		name, _, isDirectory := strings.Cut(relativePath[start:], "/")
		if e.matchEntry(relativePath[:start+len(name)], isDirectory) {
			return relativePath[:start], true
		}
		start += len(name) + 1
	}
	return "", false
}
