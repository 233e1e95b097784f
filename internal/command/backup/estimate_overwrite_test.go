package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (c testCluster) pushSpacedImage(config, tag string) {
	c.pushImage(config, tag)
	time.Sleep(time.Second)
}

// listKeptTags sets a rule with keepLastCount, and returns the tags that it leaves.
func (c testCluster) listKeptTags(keepLastCount string) []string {
	c.setPolicies("retention?prefix=team/&max_age=2s&keep_last=" + keepLastCount)
	time.Sleep(15 * time.Second)
	names, _ := c.listImageTimes()
	return names
}

func TestEarlierVersionOfATagDoesNotDateTheTagsOfAnOldBackup(t *testing.T) {
	for _, stableConfig := range []string{"v4", "stable"} {
		synctest.Test(t, func(t *testing.T) {
			primary, standby := startSimulatedCluster(t), startSimulatedCluster(t)
			for _, tag := range []string{"stable", "v1", "v2"} {
				standby.pushSpacedImage(tag, tag)
			}
			primary.pushSpacedImage("v3", "v3")
			primary.pushSpacedImage("v4", "v4")
			primary.pushSpacedImage(stableConfig, "stable")
			options, _ := newOptions(directoryStore{t.TempDir()})
			summary := removeImageTimes(t, options, primary.createBackup(options))
			_, err := Restore(t.Context(), standby.remote, summary, options, RestoreMode{Overwrites: true})
			require.NoError(t, err)
			require.Contains(t, standby.listKeptTags("2"), "v4")
		})
	}
}

func TestOverwrittenTagKeepsItsTimeAsAnEstimate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t)
		cluster.setPolicies("protections?prefix=team/&trash_age=1d")
		options, _ := newOptions(directoryStore{t.TempDir()})
		cluster.pushSpacedImage("first", "stable")
		earlier := removeImageTimes(t, options, cluster.createBackup(options))
		cluster.pushSpacedImage("second", "stable")
		cluster.pushSpacedImage("v1", "v1")
		cluster.deleteResources("/v2/team/app/manifests/v1")
		later := removeImageTimes(t, options, cluster.createBackup(options))
		cluster.deleteResources("/v2/team/app/manifests/stable")
		for _, summary := range []*Summary{later, earlier} {
			_, err := Restore(t.Context(), cluster.remote, summary, options, RestoreMode{Overwrites: true})
			require.NoError(t, err)
		}
		cluster.restoreTrashed("team/app:v1")
		require.Contains(t, cluster.listKeptTags("1"), "v1")
	})
}
