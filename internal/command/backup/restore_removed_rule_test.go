package backup

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

func (c testCluster) saveAgedFile(path string, age time.Duration) {
	_, err := c.remote.Put(c.t.Context(), path, strings.NewReader("1"),
		&client.WriteOptions{Modified: time.Now().Add(-age)})
	require.NoError(c.t, err)
}

func TestRemovedRuleIsRestoredIfItLimitsTheEnclosingRule(t *testing.T) {
	cluster := startCluster(t)
	cluster.saveAgedFile("team/releases/1/app", 10*time.Hour)
	for _, testCase := range []struct {
		enclosing, nested string
		expectedRuleCount int
	}{
		{"2h&keep_last=2", "6h&keep_last=5", 2},
		{"2h&since_read=true", "6h&keep_last=5", 2},
		{"8h", "6h&keep_last=5", 2},
		{"1y", "6h&keep_last=5", 1},
		{"8h&keep_last=2", "6h", 1},
		{"2h&untagged=true", "6h", 1},
	} {
		cluster.setPolicies("retention?prefix=team/releases/&max_age="+testCase.nested,
			"retention?prefix=team/&max_age="+testCase.enclosing)
		options, _ := newOptions(directoryStore{t.TempDir()})
		cluster.createBackup(options)
		cluster.deleteResources("/v1/retention?prefix=team/releases/", "/v1/files/team/releases/1/app")
		require.NoError(t, cluster.restoreLatest(options, RestoreMode{}), testCase)
		require.Len(t, cluster.readState().policies[2], testCase.expectedRuleCount, testCase)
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
// editSummary leaves it. It returns an error if the restore sets the rule again.
func (c testCluster) restoreAfterRuleRemoval(editSummary func(*Summary)) error {
	expectedRuleCount := len(c.readState().policies[2])
	c.saveAgedFile("team/releases/app", 10*time.Hour)
	c.setPolicies("retention?prefix=team/releases/&max_age=6h")
	options, _ := newOptions(directoryStore{c.t.TempDir()})
	summary := c.createBackup(options)
	editSummary(summary)
	c.deleteResources("/v1/files/team/releases/app", "/v1/retention?prefix=team/releases/")
	_, err := Restore(c.t.Context(), c.remote, summary, options, RestoreMode{})
	require.NoError(c.t, err)
	if len(c.readState().policies[2]) > expectedRuleCount {
		return errors.New("the restore has set the removed rule, which deletes the restored file one age later")
	}
	return nil
}

func TestRemovedRuleStaysRemovedIfTheEnclosingRuleExemptsItsData(t *testing.T) {
	cluster := startCluster(t)
	cluster.setPolicies("retention?prefix=team/&max_age=2h&keep_last=10")
	knownbug.Expect(t, cluster.restoreAfterRuleRemoval(func(*Summary) {}))
}

func TestRemovedRuleStaysRemovedIfAnOldBackupPredatesAllTokens(t *testing.T) {
	knownbug.Expect(t, startCluster(t).restoreAfterRuleRemoval(func(summary *Summary) {
		summary.Cluster, summary.Started = schema.ClusterIdentity{}, summary.Started.Add(-time.Hour)
	}))
}
