package backup

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

// restoreRepushedTag returns an error unless keep_last keeps the backup's newest tag, which the cluster had before.
func restoreRepushedTag(t *testing.T, mode RestoreMode) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		primary, standby := startSimulatedCluster(t), startSimulatedCluster(t)
		standby.pushSpacedImage("stable", "stable")
		primary.pushSpacedImage("v1", "v1")
		primary.pushSpacedImage("stable", "stable")
		options, _ := newOptions(directoryStore{t.TempDir()})
		primary.createBackup(options)
		require.NoError(t, standby.restoreLatest(options, mode))
		if names := standby.listKeptTags("1"); !slices.Contains(names, "stable") {
			violation = fmt.Errorf("keep_last=1 has kept %v, expected the backup's newest tag, stable", names)
		}
	})
	return violation
}

func TestOverwritingRestoreRaisesTheRankOfAnIdenticalTag(t *testing.T) {
	require.NoError(t, restoreRepushedTag(t, RestoreMode{Overwrites: true}))
}

func TestRestoreRaisesTheRankOfAnIdenticalTag(t *testing.T) {
	knownbug.Expect(t, restoreRepushedTag(t, RestoreMode{}))
}
