package backup

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

func TestRestoreRaisesTheRankOfAnIdenticalTag(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		primary, standby := startSimulatedCluster(t), startSimulatedCluster(t)
		standby.pushSpacedImage("stable", "stable")
		primary.pushSpacedImage("v1", "v1")
		primary.pushSpacedImage("stable", "stable")
		options, _ := newOptions(directoryStore{t.TempDir()})
		primary.createBackup(options)
		require.NoError(t, standby.restoreLatest(options, RestoreMode{Overwrites: true}))
		if names := standby.listKeptTags("1"); !slices.Contains(names, "stable") {
			violation = fmt.Errorf("keep_last=1 has kept %v, expected the backup's newest tag, stable", names)
		}
	})
	knownbug.Expect(t, violation)
}
