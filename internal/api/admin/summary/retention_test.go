package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func TestInactiveRulesAreShownWithTheirCommands(t *testing.T) {
	require.Empty(t, listRetentionFigures(nil))
	rules := []schema.Rule{{Prefix: "old/", AwaitsUpgrade: true}}
	for _, prefix := range []string{"", "a\n", "b/", "c/"} {
		rules = append(rules, schema.Rule{Prefix: prefix, Paused: true})
	}
	figures := listRetentionFigures(rules)
	require.Len(t, figures, 2)
	require.Equal(t, "4 rules PAUSED", figures[0].Value)
	require.Equal(t, `"", "a\n", "b/" and 1 more; run `+"`dedupvol retention resume PREFIX`", figures[0].Note)
	require.Equal(t, `"old/"; run `+"`dedupvol upgrade finalize`", figures[1].Note)
}
