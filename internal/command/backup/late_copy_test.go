package backup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

func runInBothModes(t *testing.T, test func(*testing.T, RestoreMode)) {
	for _, overwrites := range []bool{false, true} {
		t.Run(fmt.Sprint("overwrites=", overwrites), func(t *testing.T) { test(t, RestoreMode{Overwrites: overwrites}) })
	}
}

func TestLaterCopiesOfIdenticalFilesAndImagesDisplaceNothing(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode RestoreMode) {
		runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
			primary.pushImage("copied")
			primary.saveSpacedFiles("latest", "copied", "created-last")
			newest := primary.pushImage("newest").Digest.String()
			primary.saveSpacedFiles("latest")
			standby.pushImage("copied")
			standby.saveSpacedFiles("copied")
			primary.restoreSummary(standby.createBackup(options), options, mode)
			primary.listKeptTags("1&untagged=true")
			assert.Contains(t, primary.readState().tagsByDigest, newest)
			primary.listKeptTags("1")
			assert.Contains(t, listFilePaths(primary.readState().files), "team/latest")
		})
	})
}

func TestRestoreKeepsTheBackupsNewestFile(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode RestoreMode) {
		var violation error
		runWithStandby(t, func(_ *testing.T, primary, standby testCluster, options Options) {
			standby.saveFile("team/stable", "stable")
			time.Sleep(time.Second)
			primary.saveSpacedFiles("v1", "stable")
			standby.restoreSummary(primary.createBackup(options), options, mode)
			standby.listKeptTags("1")
			if paths := listFilePaths(standby.readState().files); !slices.Contains(paths, "team/stable") {
				violation = fmt.Errorf("keep_last=1 has kept %v, expected the backup's newest file, team/stable", paths)
			}
		})
		knownbug.Expect(t, violation)
	})
}

func TestEstimateOfASecondOldBackupDisplacesNoLaterPush(t *testing.T) {
	var violation error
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
		if names := standby.listKeptTags("1"); !slices.Contains(names, "v1") {
			violation = fmt.Errorf("keep_last=1 has kept %v, expected the tag that was pushed last, v1", names)
		}
	})
	knownbug.Expect(t, violation)
}
