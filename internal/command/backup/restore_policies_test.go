package backup

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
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

func TestRestoreSetsNoPolicyThatDeletesExistingData(t *testing.T) {
	cluster := startCluster(t)
	image := cluster.pushImage("config", "v1")
	cluster.pushManifest(imagespec.MediaTypeImageIndex, map[string]any{"manifests": []any{image}, "subject": image})
	cluster.saveFile("team/a/old", "1")
	cluster.setPolicies("retention?prefix=team/a&max_age=1h", "retention?prefix=team/b/&max_age=1s",
		"retention?prefix=team/c/&max_age=1h", "protections?prefix=team/c/&trash_age=1s")
	options, warnings := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	startWithData := func() testCluster {
		destination := startCluster(t)
		require.NoError(t, destination.restoreLatest(options, RestoreMode{SkipsPolicies: true}))
		return destination
	}
	require.NoError(t, startWithData().restoreLatest(options, RestoreMode{}), "the backup has all that the rule covers")

	cluster = startWithData()
	cluster.setPolicies("retention?prefix=team/c/&max_age=1h", "protections?prefix=team/c/&trash_age=1s&immutable=true")
	for _, path := range []string{"team/a/new", "team/b/new", "team/c/new"} {
		cluster.saveFile(path, "in no backup")
	}
	expected := cluster.readState()
	require.ErrorContains(t, cluster.restoreLatest(options, RestoreMode{}), "left out 3 items")
	require.Equal(t, expected, cluster.readState())

	time.Sleep(time.Second) // the shortest age of a rule
	warnings.Reset()
	require.ErrorContains(t, cluster.restoreLatest(options, RestoreMode{Overwrites: true}), "left out 2 items")
	require.Regexp(t, `(?s)"team/c/": protections.*"team/b/": rules`, warnings.String())
}

func TestRestoreKeepsPolicyThatChangesDuringIt(t *testing.T) {
	cluster := startCluster(t)
	cluster.saveFile("team/file", "1")
	cluster.setPolicies("retention?prefix=team/&max_age=1h")
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	proxied := cluster.useProxy(cluster.RootToken, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/batch/write" {
			cluster.setPolicies("retention?prefix=team/&max_age=1y")
		}
		return false
	})
	require.ErrorContains(t, proxied.restoreLatest(options, RestoreMode{}), "left out 1 items")
	require.Equal(t, "1y", cluster.readState().policies[2][0].getField("max_age"))
}

func TestRemovedRuleStaysRemovedIfItWouldDeleteRestoredFiles(t *testing.T) {
	source, destination := startCluster(t), startCluster(t)
	_, err := source.remote.Put(t.Context(), "team/old", strings.NewReader("1"),
		&client.WriteOptions{Modified: time.Now().Add(-2 * time.Hour)})
	require.NoError(t, err)
	source.setPolicies("retention?prefix=team/&max_age=1h")
	options, warnings := newOptions(directoryStore{t.TempDir()})
	source.createBackup(options)
	require.NoError(t, destination.restoreLatest(options, RestoreMode{}))
	require.Equal(t, source.readState(), destination.readState())

	source.deleteResources("/v1/files/team/old", "/v1/retention?prefix=team/")
	require.NoError(t, source.restoreLatest(options, RestoreMode{}))
	require.Empty(t, source.readState().policies[2])
	require.Contains(t, warnings.String(), "stays removed")
}
