package backup

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreShortensNoTrash(t *testing.T) {
	cluster := startCluster(t)
	cluster.setPolicies("protections?prefix=team/&trash_age=1d", "protections?prefix=team/a/b/&trash_age=1h")
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	cluster.deleteResources("/v1/protections?prefix=team/a/b/")
	for prefix, age := range map[string]string{"team/": "1d", "team/app/": "30d", "team/other/": "2h"} {
		cluster.setPolicies("protections?prefix=team/&trash_age=" + age)
		expected := cluster.readState()
		options.Prefix = prefix
		require.ErrorContains(t, cluster.restoreLatest(options, RestoreMode{}), "left out 1 items", prefix)
		require.Equal(t, expected, cluster.readState())
	}
}

func TestOverwriteRemovesTrashThatTheBackupLacks(t *testing.T) {
	cluster := startCluster(t)
	cluster.setPolicies("protections?prefix=team/&immutable=true")
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	expected := cluster.readState()
	cluster.setPolicies("protections?prefix=team/&trash_age=1d")
	require.NoError(t, cluster.restoreLatest(options, RestoreMode{Overwrites: true}))
	require.Equal(t, expected, cluster.readState())
}

func TestUsageInAnOldBackupIsNoPartOfItsQuota(t *testing.T) {
	cluster := startCluster(t)
	cluster.setPolicies("quotas?prefix=team/&quota_bytes=100")
	options, _ := newOptions(directoryStore{t.TempDir()})
	summary := cluster.createBackup(options)
	summary.Policies["quotas"][0]["trash_bytes"] = json.RawMessage("5")
	_, err := Restore(t.Context(), cluster.remote, summary, options, RestoreMode{})
	require.NoError(t, err)
}

func TestRestoreKeepsPolicyThatChangesDuringIt(t *testing.T) {
	cluster := startCluster(t)
	cluster.saveFile("team/file", "1")
	cluster.setPolicies("retention?prefix=team/&max_age=1h", "protections?prefix=team/&trash_age=1h")
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	proxied := cluster.useProxy(cluster.RootToken, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/batch/write" {
			cluster.setPolicies("retention?prefix=team/&max_age=1y", "protections?prefix=team/&trash_age=1y")
		}
		return false
	})
	require.ErrorContains(t, proxied.restoreLatest(options, RestoreMode{Overwrites: true}), "left out 1 items")
	require.Equal(t, map[string]string{"team/": "1y paused"}, cluster.listRuleStates())
	require.Equal(t, "1y", cluster.readState().policies[0][0].getField("trash_age"))
}
