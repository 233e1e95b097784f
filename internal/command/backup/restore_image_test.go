package backup

import (
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func TestOldBackupRestoresNoUntaggedImageAsOlderThanItWas(t *testing.T) {
	cluster := startCluster(t)
	var digests []string
	for _, config := range []string{"oldest", "middle", "newest"} {
		digests = append(digests, cluster.pushImage(config).Digest.String())
		time.Sleep(3 * time.Millisecond) // times are in milliseconds
	}
	options, _ := newOptions(directoryStore{t.TempDir()})
	summary := removeImageTimes(t, options, cluster.createBackup(options))
	cluster.deleteResources("/v2/team/app/manifests/" + digests[2])
	_, err := Restore(t.Context(), cluster.remote, summary, options, RestoreMode{})
	require.NoError(t, err)

	time.Sleep(time.Second) // the shortest age of a rule
	var preview schema.RulePreview
	const route = "/v1/retention/preview?prefix=team/&max_age=1s&untagged=true&keep_last=1"
	require.NoError(t, cluster.remote.CallJSON(t.Context(), http.MethodGet, route, nil, &preview))
	require.Equal(t, []string{testRepository + "@" + digests[0]}, preview.ImageExamples)
}

func TestOldBackupRestoresNoTagAboveASuccessorThatWasRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t)
		cluster.setPolicies("protections?prefix=team/&trash_age=1h")
		for index, tag := range []string{"older", "newer", "newer"} {
			cluster.pushImage(strconv.Itoa(index), tag)
			time.Sleep(time.Second)
		}
		options, _ := newOptions(directoryStore{t.TempDir()})
		summary := removeImageTimes(t, options, cluster.createBackup(options))
		cluster.deleteResources("/v2/team/app/manifests/older")
		cluster.restoreTrashed("team/app:newer")
		_, err := Restore(t.Context(), cluster.remote, summary, options, RestoreMode{})
		require.ErrorContains(t, err, "left out 1 items")
		require.ElementsMatch(t, []string{"older", "newer"}, cluster.listKeptTags("2"))
		require.Contains(t, cluster.listKeptTags("1"), "newer")
	})
}
