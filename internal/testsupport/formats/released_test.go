package formats

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

var callableOperation = regexp.MustCompile(`^operation .* \w+\.(Method|StreamMethod|OneWay|Command|Query)\[`)

// ungatedOperation is called only on a node that has reported support for it.
const ungatedOperation = `operation "upgrade.prepare" `

// compareReleased requires that lines have everything of the released version, and gate each new operation.
func compareReleased(t *testing.T, released string, lines []string) {
	isReleased, isCurrent := map[string]bool{}, map[string]bool{}
	for _, line := range lines {
		isCurrent[normalizeLine(line)] = true
	}
	var missing []string
	for line := range strings.Lines(released) {
		if isReleased[normalizeLine(line)] = true; !isCurrent[normalizeLine(line)] {
			missing = append(missing, strings.TrimSpace(line))
		}
	}
	assert.Empty(t, strings.Join(missing, "\n"), "nodes of version %d still use these: restore them, or after a pure "+
		"rename of a Go identifier, edit it in testdata/*-%[1]d.golden", releasedVersion)

	ungated := slices.DeleteFunc(slices.Clone(lines), func(line string) bool {
		return !callableOperation.MatchString(line) || isReleased[normalizeLine(line)] ||
			strings.Contains(line, requiredVersionLabel) || strings.HasPrefix(line, ungatedOperation)
	})
	assert.Empty(t, strings.Join(ungated, "\n"), "declare each new operation with .RequireVersion(core.Version%d)",
		core.MaxVersion)
}

func TestCheckReleasedFindsNewFieldsAndErrorClasses(t *testing.T) {
	state := &fsm.State{Floor: 1}
	require.NoError(t, CheckReleased(state))
	state.Version = core.Version5
	require.ErrorContains(t, CheckReleased(state), "lacks field Version of fsm.State")

	last := core.NewFailure(core.ErrFailedDependency)
	require.NoError(t, CheckReleased(&last))
	require.ErrorContains(t, CheckReleased(&core.Failure{Code: last.Code + 1}), "lacks error class")
}
