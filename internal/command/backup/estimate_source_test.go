package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTagsOfAnOldBackupDisplaceNoTagOfAnother(t *testing.T) {
	for _, isBackedUpAgain := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startSimulatedCluster(t)
			for _, tag := range []string{"v0", "v1", "v2", "v3"} {
				cluster.pushImage(tag, tag)
				time.Sleep(time.Second)
			}
			options, _ := newOptions(directoryStore{t.TempDir()})
			restoreBackups := func(deletedTags []string, summaries ...*Summary) {
				for _, tag := range deletedTags {
					cluster.deleteResources("/v2/team/app/manifests/" + tag)
				}
				for _, summary := range summaries {
					_, err := Restore(t.Context(), cluster.remote, summary, options, RestoreMode{})
					require.NoError(t, err)
				}
			}
			earlier := removeImageTimes(t, options, cluster.createBackup(options))
			cluster.deleteResources("/v2/team/app/manifests/v3")
			time.Sleep(time.Second)
			later := removeImageTimes(t, options, cluster.createBackup(options))
			restoreBackups([]string{"v0", "v1", "v2"}, later, earlier)
			if isBackedUpAgain {
				restoreBackups([]string{"v0", "v1", "v2", "v3"}, cluster.createBackup(options))
			}
			cluster.setPolicies("retention?prefix=team/&max_age=2s&keep_last=2")
			time.Sleep(15 * time.Second)
			names, _ := cluster.listImageTimes()
			require.ElementsMatch(t, []string{"v1", "v2", "v3"}, names)
		})
	}
}
