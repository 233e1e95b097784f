package backup

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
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

func TestOverwritingRestoreKeepsTheTrashMarkOfAnIdenticalTag(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t)
		cluster.setPolicies("protections?prefix=team/&trash_age=1d")
		cluster.pushSpacedImage("good", "stable")
		expected := cluster.readManifest("stable")
		options, _ := newOptions(directoryStore{t.TempDir()})
		cluster.createBackup(options)
		cluster.pushSpacedImage("bad", "stable")
		rollBack := func() error {
			route := "/v1/trash/restore?path=team/app:stable&unless_restored=true"
			return cluster.remote.CallJSON(t.Context(), http.MethodPost, route, nil, nil)
		}
		require.NoError(t, rollBack())
		require.ErrorIs(t, rollBack(), client.ErrPrecondition)
		require.NoError(t, cluster.restoreLatest(options, RestoreMode{Overwrites: true}))
		require.Equal(t, expected, cluster.readManifest("stable"))
		if err := rollBack(); err == nil {
			violation = errors.New("the repeated restore from the trash has moved the tag again")
		} else {
			require.ErrorIs(t, err, client.ErrPrecondition)
		}
	})
	knownbug.Expect(t, violation)
}
