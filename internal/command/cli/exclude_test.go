package cli

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/urfave/cli/v3"
)

func TestExclusionsFollowGitignore(t *testing.T) {
	const invalid = "invalid pattern"
	paths := strings.Fields(".env app/.env secrets/key app/secrets log1 logs a/b a-b a]b a/x/y/b a,b {a} é")
	for pattern, expected := range map[string]string{
		"{.env,secrets/}": ".env app/.env secrets/key",
		"{/.env,log{1,}}": ".env log1",
		"log[[:digit:]]":  "log1",
		"a[!x]b":          "a-b a]b a,b",
		"a[+-9]b":         "a-b a,b",
		"a[]-]b":          "a-b a]b",
		"a{[,],x}b":       "a,b",
		`\{a\}`:           "{a}",
		"a**b":            "a-b a]b a,b",
		"a/**/b":          "a/b a/x/y/b",
		"**/y":            "a/x/y/b",
		"app/**":          "app/.env app/secrets",
		"logs/**":         "",
		"/[!a]":           "é",
		"logs  ":          "logs",
		`logs\ `:          "",
		"secrets/ \r":     "secrets/key",
		"\ufefflog1\r\n":  "log1",
		"logs\r\r":        "",
		"logs\r\r\n":      "",
		"[[:none:]]":      invalid,
		"{a,b":            invalid,
		`a\`:              invalid,
		"!keep":           invalid,
	} {
		actual := invalid
		command := &cli.Command{
			Flags: []cli.Flag{newRecursiveFlag(""), newExcludeFlag()}, DisableSliceFlagSeparator: true,
			Action: func(_ context.Context, command *cli.Command) error {
				if excluded, err := parseExclusions(command); err == nil {
					actual = strings.Join(slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
						_, isExcluded := excluded.matchPath(path)
						return !isExcluded
					}), " ")
				}
				return nil
			},
		}
		assert.NoError(t, command.Run(t.Context(), []string{"put", "-r", "--exclude", pattern}))
		assert.Equal(t, expected, actual, pattern)
	}
}
