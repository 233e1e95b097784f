package backup

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// listRuleStates maps the prefix of each rule to its age and its state.
func (c testCluster) listRuleStates() map[string]string {
	var list schema.RuleList
	require.NoError(c.t, c.remote.CallJSON(c.t.Context(), http.MethodGet, "/v1/retention", nil, &list))
	states := map[string]string{}
	for _, rule := range list.Rules {
		states[rule.Prefix] = rule.MaxAge + " " + rule.FormatState()
	}
	return states
}

func (c testCluster) resumeRules(prefix string) {
	require.NoError(c.t, c.remote.CallJSON(c.t.Context(), http.MethodPost, "/v1/retention/resume?prefix="+prefix, nil, nil))
}

func TestRestorePausesOverlappingRulesAndAddsItsOwnPaused(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		primary.saveFile("team/app/file", "1")
		primary.pushImage("config", "v1")
		primary.setPolicies("retention?prefix=team/app/logs/&max_age=1h", "retention?prefix=unselected/&max_age=1h")
		standby.saveFile("team/app/logs/own", "2")
		standby.setPolicies("retention?prefix=team/&max_age=20s", "retention?prefix=team/app/tmp/&max_age=5s",
			"retention?prefix=team/other/&max_age=5s")
		summary := primary.createBackup(options)
		options, warnings := newOptions(options.Store)
		options.Prefix = "team/app/"
		result, err := Restore(t.Context(), standby.remote, summary, options, RestoreMode{})
		require.NoError(t, err)
		require.Equal(t, []string{"team/", "team/app/logs/", "team/app/tmp/"}, result.PausedRules)
		require.Contains(t, warnings.String(), "dedupvol retention resume 'team/'")
		require.Equal(t, map[string]string{
			"team/": "20s paused", "team/app/logs/": "1h paused", "team/app/tmp/": "5s paused", "team/other/": "5s active",
		}, standby.listRuleStates())

		expected := standby.readState()
		time.Sleep(time.Minute)
		require.Equal(t, expected, standby.readState())
		standby.resumeRules("team/")
		time.Sleep(15 * time.Second)
		require.Equal(t, []string{"team/app/logs/own"}, listFilePaths(standby.readState().files))
		require.Empty(t, standby.readState().tagsByDigest)
	})
}

func TestRestoreReplacesARuleOnlyIfItOverwrites(t *testing.T) {
	runWithStandby(t, func(t *testing.T, cluster, _ testCluster, options Options) {
		cluster.setPolicies("retention?prefix=team/a/&max_age=1s", "retention?prefix=team/b/&max_age=1s")
		cluster.createBackup(options)
		cluster.deleteResources("/v1/retention?prefix=team/a/")
		cluster.setPolicies("retention?prefix=team/b/&max_age=1y")
		cluster.saveSpacedFiles("a/new", "b/new")

		require.NoError(t, cluster.restoreLatest(options, RestoreMode{SkipsPolicies: true}))
		require.Equal(t, map[string]string{"team/b/": "1y paused"}, cluster.listRuleStates())
		options, warnings := newOptions(options.Store)
		require.ErrorContains(t, cluster.restoreLatest(options, RestoreMode{}), "left out 1 items")
		require.Contains(t, warnings.String(), "dedupvol retention set 'team/b/' 1s")
		require.Contains(t, warnings.String(), "dedupvol retention resume 'team/'")
		require.Equal(t, map[string]string{"team/a/": "1s paused", "team/b/": "1y paused"}, cluster.listRuleStates())
		require.NoError(t, cluster.restoreLatest(options, RestoreMode{Overwrites: true}))
		require.Equal(t, map[string]string{"team/a/": "1s paused", "team/b/": "1s paused"}, cluster.listRuleStates())

		time.Sleep(time.Minute)
		require.Len(t, cluster.readState().files, 2)
		cluster.createBackup(options)
		require.NoError(t, cluster.restoreLatest(options, RestoreMode{}), "a pause is no difference between rules")
	})
}

func TestRestoreWithoutAdminPausesNothingAndSaysSo(t *testing.T) {
	runWithStandby(t, func(t *testing.T, cluster, _ testCluster, options Options) {
		cluster.setPolicies("retention?prefix=team/&max_age=1h")
		cluster.createBackup(options)
		options, warnings := newOptions(options.Store)
		writer := cluster.connectInMemory(cluster.CreateToken(auth.Read|auth.Write, "team/"))
		require.NoError(t, writer.restoreLatest(options, RestoreMode{}))
		require.Contains(t, warnings.String(), "retention is not paused")
		require.Equal(t, map[string]string{"team/": "1h active"}, cluster.listRuleStates())
	})
}

func TestRestoreAtVersion4WritesNoDataUnderARule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary, standby := startSimulatedCluster(t), startSimulatedCluster(t, nodetest.WithVersion(core.Version4))
		primary.saveSpacedItems("v1")
		primary.setPolicies("retention?prefix=team/logs/&max_age=1h")
		options, warnings := newOptions(directoryStore{t.TempDir()})
		primary.createBackup(options)
		standby.setPolicies("retention?prefix=team/&max_age=1h")
		require.ErrorContains(t, standby.restoreLatest(options, RestoreMode{}), "dedupvol upgrade finalize")
		require.Empty(t, standby.readState().files)

		standby.deleteResources("/v1/retention?prefix=team/")
		for range 2 {
			require.ErrorContains(t, standby.restoreLatest(options, RestoreMode{}), "left out 1 items")
			require.Equal(t, primary.readState().files, standby.readState().files)
		}
		require.Contains(t, warnings.String(), "dedupvol upgrade finalize")
		require.Empty(t, standby.listRuleStates())

		standby.saveSpacedItems("v2", "v3")
		standby.RaiseVersion()
		standby.requireKeptItems(3, "v1", "v2", "v3")
		standby.requireKeptItems(2, "v2", "v3")
	})
}
