package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalOfASuspensionExposesNoNestedPrefix(t *testing.T) {
	cluster := startCluster(t)
	cluster.saveFile("team/a/b/file", "1")
	cluster.setPolicies("retention?prefix=team/a/b/&max_age=1y", "retention?prefix=team/&max_age=2h")
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	cluster.setPolicies("retention?prefix=team/a/&max_age=100y&files_only=true") // as the restore of another backup does
	cluster.deleteResources("/v1/retention?prefix=team/a/b/")
	require.NoError(t, cluster.restoreLatest(options, RestoreMode{}))
	cluster.deleteResources("/v1/retention?prefix=team/a/")
	require.Equal(t, []string{"team/ 2h", "team/a/b/ 100y"}, cluster.listRules())
}

func TestReportedCommandRemovesNoSuspensionOfOtherPaths(t *testing.T) {
	cluster, options, _, getWarnings := createNestedBackup(t)
	cluster.setPolicies("retention?prefix=team/a/1&max_age=100y&files_only=true") // covers team/a/10/ too
	cluster.deleteResources("/v1/retention?prefix=team/a/")
	require.NoError(t, cluster.restoreLatest(options, RestoreMode{}))
	require.Regexp(t, `suspension of "team/a/1".*run: dedupvol retention set 'team/a/' 1y\n`, getWarnings())
}

func TestEachRestoreOfAnOldBackupReportsItsSuspension(t *testing.T) {
	cluster, options, summary, _ := createNestedBackup(t)
	delete(summary.Policies, inheritedRulesKey)
	cluster.deleteResources("/v1/retention?prefix=team/a/")
	for range 2 {
		repeated, warnings := newOptions(options.Store)
		repeated.Prefix = options.Prefix
		cluster.restoreSummary(summary, repeated, RestoreMode{})
		require.Regexp(t, `"team/a/1/".*"team/a/".*retention is suspended`, warnings.String())
	}
}

func TestRuleBelowASuspensionIsComparedWithARestoredRuleAboveIt(t *testing.T) {
	source, cluster := startCluster(t), startCluster(t)
	source.saveFile("team/a/b/c/file", "1")
	source.setPolicies("retention?prefix=team/a/b/c/&max_age=6h", "retention?prefix=team/a/&max_age=2h")
	options, _ := newOptions(directoryStore{t.TempDir()})
	summary := source.createBackup(options)
	cluster.setPolicies("retention?prefix=team/&max_age=20h", "retention?prefix=team/a/b/&max_age=100y&files_only=true",
		"retention?prefix=team/a/b/c/&max_age=6h")
	cluster.deleteResources("/v1/retention?prefix=team/a/b/c/")
	cluster.restoreSummary(summary, options, RestoreMode{})
	require.Contains(t, cluster.listRules(), "team/a/b/c/ 100y")
}

func TestNestedRuleIsSuspendedIfTheOnlyEnclosingRuleIsASuspension(t *testing.T) {
	source, cluster := startCluster(t), startCluster(t)
	source.saveFile("team/a/b/file", "1")
	source.setPolicies("retention?prefix=team/a/b/&max_age=6h", "retention?prefix=team/a/&max_age=2h")
	options, _ := newOptions(directoryStore{t.TempDir()})
	summary := source.createBackup(options)
	cluster.setPolicies("retention?prefix=team/&max_age=100y&files_only=true", "retention?prefix=team/a/b/&max_age=6h")
	cluster.deleteResources("/v1/retention?prefix=team/a/b/")
	cluster.restoreSummary(summary, options, RestoreMode{})
	require.Contains(t, cluster.listRules(), "team/a/b/ 100y")
}
