package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTagsOfAnOldBackupDisplaceNoTagThatItLacks(t *testing.T) {
	for _, isBackedUpAgain := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startSimulatedCluster(t)
			pushImages := func(tags ...string) {
				for _, tag := range tags {
					cluster.pushImage(tag, tag)
					time.Sleep(time.Second)
				}
			}
			requireKeptTags := func(expected ...string) {
				time.Sleep(15 * time.Second)
				names, _ := cluster.listImageTimes()
				require.ElementsMatch(t, expected, names)
			}
			cluster.setPolicies("protections?prefix=team/&trash_age=1d")
			pushImages("v1", "v2", "v3")
			cluster.deleteResources("/v2/team/app/manifests/v3")
			options, _ := newOptions(directoryStore{t.TempDir()})
			summary := removeImageTimes(t, options, cluster.createBackup(options))
			for range 2 {
				cluster.deleteResources("/v2/team/app/manifests/v1", "/v2/team/app/manifests/v2")
				_, err := Restore(t.Context(), cluster.remote, summary, options, RestoreMode{})
				require.NoError(t, err)
				if isBackedUpAgain {
					summary = cluster.createBackup(options)
				}
			}
			cluster.restoreTrashed("team/app:v3")
			cluster.setPolicies("retention?prefix=team/&max_age=2s&keep_last=1")
			requireKeptTags("v2", "v3")

			cluster.setPolicies("protections?prefix=team/&immutable=true")
			pushImages("v2") // An identical push is permitted, and dates the tag.
			cluster.setPolicies("protections?prefix=team/&immutable=false")
			requireKeptTags("v2")
		})
	}
}
