package backup

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// createNestedBackup backs up "team/a/1/", which inherits a rule of 1y that is nested in one of 2h.
func createNestedBackup(t *testing.T) (_ testCluster, _ Options, _ *Summary, getWarnings func() string) {
	cluster := startCluster(t)
	cluster.saveFile("team/a/1/file", "1")
	cluster.setPolicies("retention?prefix=team/a/&max_age=1y", "retention?prefix=team/&max_age=2h")
	options, warnings := newOptions(directoryStore{t.TempDir()})
	options.Prefix = "team/a/1/"
	return cluster, options, cluster.createBackup(options), warnings.String
}

func TestBackupOfAPrefixBelowARemovedRuleIsSuspended(t *testing.T) {
	for _, isFormat3 := range []bool{false, true} {
		cluster, options, summary, getWarnings := createNestedBackup(t)
		if isFormat3 {
			delete(summary.Policies, "inherited_rules")
		}
		restoreRules := func() []string {
			_, err := Restore(t.Context(), cluster.remote, summary, options, RestoreMode{})
			require.NoError(t, err)
			return cluster.listRules()
		}
		require.Equal(t, []string{"team/ 2h", "team/a/ 1y"}, restoreRules())
		require.Empty(t, getWarnings())
		cluster.deleteResources("/v1/retention?prefix=team/a/")
		assert.Equal(t, []string{"team/ 2h", "team/a/1/ 100y"}, restoreRules())
		assert.Regexp(t, `"team/a/1/".*"team/a/".*retention is suspended`, getWarnings())
	}
}

func TestBackupOfAPrefixIsNotSuspendedForARuleThatWasRemovedBeforeIt(t *testing.T) {
	cluster, options, _, getWarnings := createNestedBackup(t)
	cluster.deleteResources("/v1/retention?prefix=team/a/")
	_, err := Restore(t.Context(), cluster.remote, cluster.createBackup(options), options, RestoreMode{})
	require.NoError(t, err)
	require.Equal(t, []string{"team/ 2h"}, cluster.listRules())
	require.Empty(t, getWarnings())
}

func TestEachRestoreReportsTheCommandsThatEndAnInheritedSuspension(t *testing.T) {
	cluster, options, _, _ := createNestedBackup(t)
	cluster.deleteResources("/v1/retention?prefix=team/a/")
	for range 2 {
		repeated, warnings := newOptions(options.Store)
		repeated.Prefix = options.Prefix
		require.NoError(t, cluster.restoreLatest(repeated, RestoreMode{}))
		assert.Contains(t, warnings.String(),
			"run: dedupvol retention set 'team/a/' 1y && dedupvol retention rm 'team/a/1/'\n")
	}
}

func TestRestoreReportsThatAnInheritedRuleWasShortened(t *testing.T) {
	cluster, options, _, getWarnings := createNestedBackup(t)
	cluster.setPolicies("retention?prefix=team/a/&max_age=2y")
	require.NoError(t, cluster.restoreLatest(options, RestoreMode{}))
	require.Empty(t, getWarnings())
	cluster.setPolicies("retention?prefix=team/a/&max_age=1d")
	require.NoError(t, cluster.restoreLatest(options, RestoreMode{}))
	require.Regexp(t, `"team/a/1/".*may delete.*run: dedupvol retention set 'team/a/' 1y\n`, getWarnings())
}

func TestSuspensionIsReportedBeforeItIsSet(t *testing.T) {
	cluster := startCluster(t)
	cluster.saveFile("team/a/file", "1")
	cluster.setPolicies("retention?prefix=team/a/&max_age=6h", "retention?prefix=team/&max_age=2h&keep_last=2")
	options, warnings := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	cluster.deleteResources("/v1/retention?prefix=team/a/")
	proxied := cluster.useProxy(cluster.RootToken, func(w http.ResponseWriter, r *http.Request) bool {
		isRefused := r.Method == http.MethodPut && r.URL.Path == ruleKind.route
		if isRefused {
			w.WriteHeader(http.StatusInsufficientStorage)
		}
		return isRefused
	})
	require.Error(t, proxied.restoreLatest(options, RestoreMode{}))
	require.Contains(t, warnings.String(), `"team/a/": suspending retention`)
}
