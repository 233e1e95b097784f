// Package docs checks the links of the project's Markdown files.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\w\- ]`)
)

func readProse(t *testing.T, root fs.FS, name string) string {
	content, err := fs.ReadFile(root, name)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

// listAnchors returns the fragment identifiers that GitHub derives from the headings of prose.
func listAnchors(prose string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksNameExistingFilesAndHeadings(t *testing.T) {
	root := os.DirFS("../..")
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md"} {
		pages, err := fs.Glob(root, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, pages, pattern)
		for _, page := range pages {
			for _, match := range linkPattern.FindAllStringSubmatch(readProse(t, root, page), -1) {
				relativePath, anchor, hasAnchor := strings.Cut(match[1], "#")
				target := page
				if relativePath != "" {
					target = path.Join(path.Dir(page), relativePath)
				}
				_, err := fs.Stat(root, target)
				if assert.NoError(t, err, "%s links to %s", page, match[1]) && hasAnchor {
					assert.Contains(t, listAnchors(readProse(t, root, target)), anchor, "%s links to %s", page, match[1])
				}
			}
		}
	}
}
