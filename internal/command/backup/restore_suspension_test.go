package backup

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listRules returns the prefix and the age of each rule under "team/".
func (c testCluster) listRules() (rules []string) {
	for _, rule := range c.readState().policies[2] {
		rules = append(rules, rule.getPrefix()+" "+rule.getField("max_age"))
	}
	return rules
}

func TestEnclosingRuleDeletesNothingThatAnOmittedRuleWouldKeep(t *testing.T) {
	for _, enclosing := range []string{"2s&keep_last=1", "2s&untagged=true"} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startSimulatedCluster(t)
			cluster.saveAgedFile("team/a/1/file", time.Hour)
			cluster.pushImage("config")
			cluster.saveFile("team/newest/file", "1")
			cluster.setPolicies("retention?prefix=team/a&max_age=6s&keep_last=5&files_only=true",
				"retention?prefix=team/&max_age="+enclosing)
			options, _ := newOptions(directoryStore{t.TempDir()})
			cluster.createBackup(options)
			expected := cluster.readState()
			cluster.deleteResources("/v1/retention?prefix=team/a")
			time.Sleep(15 * time.Second)
			require.Empty(t, cluster.readState().tagsByDigest)

			err := cluster.restoreLatest(options, RestoreMode{})
			time.Sleep(15 * time.Second)
			require.Equal(t, expected.files, cluster.readState().files)
			require.Equal(t, expected.tagsByDigest, cluster.readState().tagsByDigest)
			require.NoError(t, err)
		})
	}
}

func TestRetentionIsSuspendedUntilANewNestedRuleIsSet(t *testing.T) {
	source := startCluster(t)
	source.saveFile("team/a/file", "1")
	source.setPolicies("retention?prefix=team/a/&max_age=6h")
	options, warnings := newOptions(directoryStore{t.TempDir()})
	source.createBackup(options)
	rulesByExistingPath := map[string]string{"team/a/file": "team/a/ 6h", "team/a/new": "team/a/ 100y"}
	for existingPath, expectedRule := range rulesByExistingPath {
		destination := startCluster(t)
		destination.setPolicies("retention?prefix=team/&max_age=2h&keep_last=2")
		destination.saveFile(existingPath, "1")
		proxied := destination.useProxy(destination.RootToken, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/v1/batch/write" && len(destination.listRules()) < 2 {
				t.Error("the enclosing rule applies to the restored files")
			}
			return false
		})
		err := proxied.restoreLatest(options, RestoreMode{})
		require.Equal(t, []string{"team/ 2h", expectedRule}, destination.listRules())
		require.Equal(t, strings.HasSuffix(expectedRule, "100y"), err != nil, err)
	}
	require.Equal(t, 1, strings.Count(warnings.String(), "retention is suspended"), warnings)
}

func TestRemovedRuleIsComparedWithTheEnclosingRuleOfTheBackup(t *testing.T) {
	for _, testCase := range []struct{ restoredPrefix, restoredAge, currentAge string }{
		{"team/", "2h", "1y"}, {"team/", "1y", "2h"}, {"team/a/", "1y", "2h"},
	} {
		cluster := startCluster(t)
		cluster.saveAgedFile("team/a/b/file", 10*time.Hour)
		cluster.setPolicies("retention?prefix=team/a/b/&max_age=6h",
			"retention?prefix="+testCase.restoredPrefix+"&max_age="+testCase.restoredAge)
		options, _ := newOptions(directoryStore{t.TempDir()})
		cluster.createBackup(options)
		cluster.deleteResources("/v1/files/team/a/b/file", "/v1/retention?prefix=team/a/b/",
			"/v1/retention?prefix="+testCase.restoredPrefix)
		cluster.setPolicies("retention?prefix=team/&max_age=" + testCase.currentAge)
		mode := RestoreMode{Overwrites: testCase.restoredPrefix == "team/"}
		for range 2 {
			require.NoError(t, cluster.restoreLatest(options, mode))
			expected := []string{testCase.restoredPrefix + " " + testCase.restoredAge, "team/a/b/ 100y"}
			assert.Subset(t, cluster.listRules(), expected, testCase)
		}
	}
}

func TestRestoreWritesNoDataIfItCannotSuspendRetention(t *testing.T) {
	cluster := startCluster(t)
	cluster.saveFile("team/a/file", "1")
	cluster.setPolicies("retention?prefix=team/a/&max_age=6h", "retention?prefix=team/&max_age=2h&keep_last=2")
	options, _ := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	cluster.deleteResources("/v1/files/team/a/file", "/v1/retention?prefix=team/a/")
	proxied := cluster.useProxy(cluster.RootToken, func(w http.ResponseWriter, r *http.Request) bool {
		isRefused := r.Method == http.MethodPut && r.URL.Path == ruleKind.route
		if isRefused {
			w.WriteHeader(http.StatusInsufficientStorage)
		}
		return isRefused
	})
	require.Error(t, proxied.restoreLatest(options, RestoreMode{}))
	require.Empty(t, cluster.readState().files)
}

func TestPrefixBelowAnAbsentRuleIsSuspended(t *testing.T) {
	cluster := startCluster(t)
	cluster.saveFile("team/a/1/file", "1")
	cluster.setPolicies("retention?prefix=team/a/&max_age=1y", "retention?prefix=team/&max_age=2h")
	options, warnings := newOptions(directoryStore{t.TempDir()})
	cluster.createBackup(options)
	options.Prefix = "team/a/1/"
	requireRules := func(mode RestoreMode, expected ...string) {
		require.NoError(t, cluster.restoreLatest(options, mode))
		require.Equal(t, expected, cluster.listRules())
	}
	cluster.setPolicies("retention?prefix=team/a/&max_age=1d")
	requireRules(RestoreMode{}, "team/ 2h", "team/a/ 1d")
	cluster.deleteResources("/v1/retention?prefix=team/a/")
	requireRules(RestoreMode{SkipsPolicies: true}, "team/ 2h")
	requireRules(RestoreMode{}, "team/ 2h", "team/a/1/ 100y")
	require.Regexp(t, `"team/a/1/".*retention is suspended.*'team/a/' 1y && dedupvol retention rm 'team/a/1/'\n`,
		warnings.String())
}
