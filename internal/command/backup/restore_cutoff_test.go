package backup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithEachKindOfRestore is runWithStandby for both modes, with current backups and with those that lack times.
// restore copies all of source to destination.
func runWithEachKindOfRestore(
	t *testing.T, test func(t *testing.T, primary, standby testCluster, restore func(source, destination testCluster)),
) {
	for index := range 4 {
		overwrites, isOld := index%2 == 1, index >= 2
		t.Run(fmt.Sprintf("overwrites=%t,old=%t", overwrites, isOld), func(t *testing.T) {
			runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
				test(t, primary, standby, func(source, destination testCluster) {
					summary := source.createBackup(options)
					if isOld {
						summary = removeImageTimes(t, options, summary)
					}
					destination.restoreSummary(summary, options, RestoreMode{Overwrites: overwrites})
					time.Sleep(time.Second)
				})
			})
		})
	}
}

// keptItems is what a rule has left: the paths below "team/", the sorted tags, and the digests of the manifests.
type keptItems struct{ files, tags, digests []string }

// applyRule runs a rule with an age of 2 s and options until it deletes nothing more, and removes it.
func (c testCluster) applyRule(options string) (kept keptItems) {
	c.setPolicies("retention?prefix=team/&max_age=2s&" + options)
	time.Sleep(15 * time.Second)
	c.deleteResources("/v1/retention?prefix=team/")
	state := c.readState()
	for _, file := range state.files {
		kept.files = append(kept.files, file.Path[len("team/"):])
	}
	for digest, tags := range state.tagsByDigest {
		kept.tags, kept.digests = append(kept.tags, tags...), append(kept.digests, digest)
	}
	slices.Sort(kept.tags)
	return kept
}

// saveSpacedItems saves a file and a tag for each of names.
func (c testCluster) saveSpacedItems(names ...string) {
	for _, name := range names {
		c.saveFile("team/"+name, name)
		c.pushSpacedImage(name, name)
	}
}

func (c testCluster) requireKeptItems(keepLastCount int, expected ...string) {
	c.t.Helper()
	kept := c.applyRule(fmt.Sprint("keep_last=", keepLastCount))
	require.Equal(c.t, expected, kept.files)
	require.Equal(c.t, expected, kept.tags)
}

func TestRestoreKeepsTheBackupsNewestFile(t *testing.T) {
	runWithEachKindOfRestore(t, func(_ *testing.T, primary, standby testCluster, restore func(_, _ testCluster)) {
		standby.saveSpacedItems("stable", "own")
		primary.saveSpacedItems("v1", "stable")
		restore(primary, standby)
		standby.requireKeptItems(1, "own", "stable", "v1")
		standby.saveSpacedItems("next")
		standby.requireKeptItems(2, "next", "own", "stable", "v1")
		standby.saveSpacedItems("last")
		standby.requireKeptItems(2, "last", "next")
	})
}

func TestRestoreKeepsTheNewestUntaggedImageOfBothClusters(t *testing.T) {
	runWithEachKindOfRestore(t, func(t *testing.T, primary, standby testCluster, restore func(_, _ testCluster)) {
		expected := []string{standby.pushSpacedImage("stable"), standby.pushSpacedImage("own"), primary.pushSpacedImage("v1")}
		primary.pushSpacedImage("stable")
		restore(primary, standby)
		require.ElementsMatch(t, expected, standby.applyRule("keep_last=1&untagged=true").digests)
		next := standby.pushSpacedImage("next")
		require.Equal(t, []string{next}, standby.applyRule("keep_last=1&untagged=true").digests)
	})
}

func TestLaterCopiesInABackupDisplaceNothing(t *testing.T) {
	runWithEachKindOfRestore(t, func(_ *testing.T, primary, standby testCluster, restore func(_, _ testCluster)) {
		primary.saveSpacedItems("v0", "v1", "v2")
		standby.saveSpacedItems("v1", "copy")
		restore(standby, primary)
		primary.requireKeptItems(1, "copy", "v1", "v2")
	})
}

func TestSecondOldBackupDisplacesNoLaterPush(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		mirror := startSimulatedCluster(t)
		mirror.pushSpacedImages("v1", "v2")
		restoreMirror := func() {
			standby.restoreSummary(removeImageTimes(t, options, mirror.createBackup(options)), options, RestoreMode{})
			time.Sleep(time.Second)
		}
		restoreMirror()
		primary.pushSpacedImages("v1")
		standby.restoreSummary(primary.createBackup(options), options, RestoreMode{Overwrites: true})
		restoreMirror()
		require.Equal(t, []string{"v1", "v2"}, standby.applyRule("keep_last=1").tags)
	})
}

func TestReportInARestoredDirectoryDisplacesNoBuild(t *testing.T) {
	runWithEachKindOfRestore(t, func(t *testing.T, primary, standby testCluster, restore func(_, _ testCluster)) {
		primary.saveSpacedFiles("1/app")
		standby.saveSpacedFiles("0/app", "2/app")
		restore(primary, standby)
		standby.saveSpacedFiles("1/report", "1/app")
		require.Equal(t, []string{"1/app", "1/report", "2/app"}, standby.applyRule("keep_last=1").files)
	})
}

func TestImageThatLosesItsTagToARestoreDisplacesNoImage(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		expected := []string{
			standby.pushSpacedImage("untagged"), standby.pushSpacedImage("replaced", "stable"),
			primary.pushSpacedImage("restored", "stable"),
		}
		standby.restoreSummary(primary.createBackup(options), options, RestoreMode{Overwrites: true})
		require.ElementsMatch(t, expected, standby.applyRule("keep_last=1&untagged=true").digests)
	})
}

func TestItemsFromTheTrashStayAndDisplaceNothing(t *testing.T) {
	runWithStandby(t, func(_ *testing.T, cluster, _ testCluster, _ Options) {
		cluster.setPolicies("protections?prefix=team/&trash_age=1h")
		cluster.saveSpacedItems("old", "trashed", "newest")
		cluster.deleteResources("/v1/files/team/trashed", "/v2/team/app/manifests/trashed")
		cluster.restoreTrashed("team/trashed")
		cluster.restoreTrashed("team/app:trashed")
		cluster.requireKeptItems(1, "newest", "trashed")
		cluster.saveSpacedItems("next")
		cluster.requireKeptItems(1, "next")
	})
}
