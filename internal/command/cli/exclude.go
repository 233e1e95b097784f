package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/urfave/cli/v3"
)

func newExcludeFlag() cli.Flag {
	return &cli.StringSliceFlag{
		Name: "exclude",
		Usage: "skip the files and directories that match `PATTERN`, such as '*.o', " +
			"'cache/' or 'docs/**/*.png'",
	}
}

// exclusions holds the patterns of --exclude, which mean what they do in a .gitignore file.
type exclusions []exclusion

type exclusion struct {
	// glob matches a whole relative path with matchedSeparator.
	glob            *regexp.Regexp
	isDirectoryOnly bool
}

func parseExclusions(command *cli.Command) (parsed exclusions, _ error) {
	for _, pattern := range command.StringSlice("exclude") {
		if !isDirectoryCommand(command) {
			return nil, errors.New("--exclude needs -r")
		}
		alternatives, err := parsePattern(pattern)
		if err != nil {
			return nil, fmt.Errorf("--exclude %q is not a valid pattern: %w", pattern, err)
		}
		parsed = append(parsed, alternatives...)
	}
	return parsed, nil
}

// trimPattern removes what Git ignores in a line of .gitignore: a byte order mark, one line ending, and trailing
// spaces without a backslash.
func trimPattern(pattern string) string {
	line := strings.TrimSuffix(strings.TrimSuffix(strings.TrimPrefix(pattern, "\ufeff"), "\n"), "\r")
	trimmed := strings.TrimRight(line, " ")
	if backslashCount := len(trimmed) - len(strings.TrimRight(trimmed, `\`)); backslashCount%2 == 1 && trimmed != line {
		return trimmed + " "
	}
	return trimmed
}

// parsePattern expands the braces first, because each alternative is anchored by its own slashes.
func parsePattern(pattern string) (parsed exclusions, _ error) {
	alternatives, err := expandBraces(trimPattern(pattern))
	if err != nil {
		return nil, err
	}
	for _, alternative := range alternatives {
		glob, isDirectoryOnly := strings.CutSuffix(alternative, "/")
		isAnchored := strings.Contains(glob, "/")
		switch glob = strings.TrimPrefix(strings.TrimPrefix(glob, "./"), "/"); {
		case glob == "":
			return nil, errors.New("it has an empty name")
		case alternative[0] == '!':
			return nil, errors.New(`negation is not supported; write \! for a literal "!"`)
		case !isAnchored:
			glob = "**/" + glob
		}
		compiled, err := compileGlob(glob)
		if err != nil {
			return nil, err
		}
		parsed = append(parsed, exclusion{compiled, isDirectoryOnly})
	}
	return parsed, nil
}

// matchEntry reports whether a pattern names the entry at relativePath, which has no trailing slash.
func (e exclusions) matchEntry(relativePath string, isDirectory bool) bool {
	for _, pattern := range e {
		relativePath = strings.ReplaceAll(relativePath, "/", matchedSeparator)
		if (isDirectory || !pattern.isDirectoryOnly) && pattern.glob.MatchString(relativePath) {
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
