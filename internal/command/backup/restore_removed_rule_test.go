package backup

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func (c testCluster) saveAgedFile(path string, age time.Duration) {
	_, err := c.remote.Put(c.t.Context(), path, strings.NewReader("1"),
		&client.WriteOptions{Modified: time.Now().Add(-age)})
	require.NoError(c.t, err)
}

func TestRemovedNestedRuleIsRestoredOnlyIfItDeletesNothingMore(t *testing.T) {
	cluster := startCluster(t)
	cluster.saveAgedFile("team/releases/1/app", 10*time.Hour)
	for _, testCase := range []struct {
		enclosing, nested string
		expectedRules     []string
	}{
		{"2h", "6h&keep_last=5", []string{"team/releases/ 6h"}},
		{"2h&keep_last=2", "6h&keep_last=5", []string{"team/releases/ 100y"}},
		{"2h&since_read=true", "6h&keep_last=5", []string{"team/releases/ 100y"}},
		{"8h", "6h&keep_last=5", []string{"team/releases/ 100y"}},
		{"2h&untagged=true", "6h", []string{"team/releases/ 100y"}},
		{"8h&keep_last=2", "6h", []string{}},
	} {
		cluster.setPolicies("retention?prefix=team/releases/&max_age="+testCase.nested,
			"retention?prefix=team/&max_age="+testCase.enclosing)
		options, warnings := newOptions(directoryStore{t.TempDir()})
		cluster.createBackup(options)
		cluster.deleteResources("/v1/retention?prefix=team/releases/", "/v1/files/team/releases/1/app")
		require.NoError(t, cluster.restoreLatest(options, RestoreMode{}), testCase)
		require.Equal(t, testCase.expectedRules, cluster.listRules()[1:], testCase)
		if !slices.Contains(testCase.expectedRules, "team/releases/ 6h") {
			require.Regexp(t, `run: dedupvol retention set (--keep-last 5 )?'team/releases/' 6h\n`, warnings.String())
		}
	}
}

func TestRemovedRuleStaysRemovedIfTheBackupNamesNoCluster(t *testing.T) {
	source := startCluster(t)
	source.saveAgedFile("team/old", 2*time.Hour)
	source.setPolicies("retention?prefix=team/&max_age=1h")
	options, _ := newOptions(directoryStore{t.TempDir()})
	summary := source.createBackup(options)
	summary.Cluster = schema.ClusterIdentity{}
	source.deleteResources("/v1/files/team/old", "/v1/retention?prefix=team/")
	for expectedRuleCount, cluster := range []testCluster{source, startCluster(t)} {
		_, err := Restore(t.Context(), cluster.remote, summary, options, RestoreMode{})
		require.NoError(t, err)
		require.Len(t, cluster.readState().policies[2], expectedRuleCount)
	}
}

// restoreAfterRuleRemoval backs up a file beyond the age of its rule, deletes both, and restores the summary as
// editSummary leaves it. It requires that the file returns, and that the only new policies are addedPolicies.
func (c testCluster) restoreAfterRuleRemoval(editSummary func(*Summary), addedPolicies ...string) {
	c.saveAgedFile("team/releases/app", 10*time.Hour)
	c.setPolicies(addedPolicies...)
	expected := c.readState()
	c.setPolicies("retention?prefix=team/releases/&max_age=6h")
	options, _ := newOptions(directoryStore{c.t.TempDir()})
	summary := c.createBackup(options)
	editSummary(summary)
	c.deleteResources("/v1/files/team/releases/app", "/v1/retention?prefix=team/releases/")
	for _, mode := range []RestoreMode{{Overwrites: true}, {}, {Overwrites: true}} {
		_, err := Restore(c.t.Context(), c.remote, summary, options, mode)
		require.NoError(c.t, err, mode)
		require.Equal(c.t, expected, c.readState(), mode)
	}
}

func TestRemovedRuleStaysRemovedIfTheEnclosingRuleExemptsItsData(t *testing.T) {
	cluster := startCluster(t)
	cluster.setPolicies("retention?prefix=team/&max_age=2h&keep_last=10")
	cluster.restoreAfterRuleRemoval(func(*Summary) {}, "retention?prefix=team/releases/&max_age=100y&files_only=true")
}

func TestRemovedRuleStaysRemovedIfAnOldBackupPredatesAllTokens(t *testing.T) {
	startCluster(t).restoreAfterRuleRemoval(func(summary *Summary) {
		summary.Cluster, summary.Started = schema.ClusterIdentity{}, summary.Started.Add(-time.Hour)
	})
}

func TestRuleThatWasRemovedAfterARestoreStaysRemoved(t *testing.T) {
	source, destination := startCluster(t), startCluster(t)
	source.saveFile("team/file", "1")
	source.setPolicies("retention?prefix=team/&max_age=1h", "quotas?prefix=team/&quota_bytes=100")
	options, _ := newOptions(directoryStore{t.TempDir()})
	source.createBackup(options)
	requireRuleCount := func(cluster testCluster, mode RestoreMode, expected int, message string) {
		require.NoError(t, cluster.restoreLatest(options, mode), message)
		require.Len(t, cluster.readState().policies[2], expected, message)
	}
	oldRelease := destination.useProxy(destination.RootToken, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/retention/removed" {
			http.NotFound(w, r)
		}
		return r.URL.Path == "/v1/retention/removed"
	})
	requireRuleCount(oldRelease, RestoreMode{}, 0, "the cluster cannot tell whether the rule was removed")
	requireRuleCount(destination, RestoreMode{}, 1, "the prefix has had only a quota")
	destination.deleteResources("/v1/retention?prefix=team/")
	destination.setPolicies("quotas?prefix=team/&quota_bytes=100")
	requireRuleCount(destination, RestoreMode{}, 0, "the rule was removed")
	requireRuleCount(destination, RestoreMode{Overwrites: true}, 1, "no file has reached the age")
}
