package backup

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func TestSizeRuleIsRestoredPaused(t *testing.T) {
	source, target := startCluster(t), startCluster(t)
	source.saveFile("team/a", "content")
	const route = "/v1/retention?prefix=team/&max_bytes=9007199254740993&keep_reported=1h"
	require.NoError(t, source.remote.CallJSON(t.Context(), http.MethodPut, route, nil, nil))
	options, _ := newOptions(directoryStore{root: t.TempDir()})
	source.createBackup(options)
	require.NoError(t, target.restoreLatest(options, RestoreMode{}))
	var list schema.RuleList
	require.NoError(t, target.remote.CallJSON(t.Context(), http.MethodGet, "/v1/retention", nil, &list))
	require.Equal(t, []schema.Rule{{Prefix: "team/", MaxBytes: 1<<53 + 1, KeepReported: "1h", Paused: true}}, list.Rules)
}
