package backup

import (
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (c testCluster) restoreTrashed(name string) {
	route := "/v1/trash/restore?path=" + url.QueryEscape(name)
	require.NoError(c.t, c.remote.CallJSON(c.t.Context(), http.MethodPost, route, nil, nil))
}

func TestItemsFromTheTrashKeepTheirRanksInABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t)
		cluster.setPolicies("protections?prefix=team/&trash_age=1h")
		for _, path := range []string{"team/written-last", "team/trashed", "team/created-last", "team/written-last"} {
			cluster.saveFile(path, path)
			cluster.pushImage(path, path[len("team/"):])
			time.Sleep(time.Second)
		}
		cluster.deleteResources("/v1/files/team/trashed", "/v2/team/app/manifests/trashed")
		cluster.restoreTrashed("team/trashed")
		cluster.restoreTrashed("team/app:trashed")
		names, _ := cluster.listImageTimes()
		require.Equal(t, []string{"trashed", "created-last", "written-last"}, names)

		options, _ := newOptions(directoryStore{t.TempDir()})
		cluster.createBackup(options)
		expected := cluster.readState()
		cluster.deleteResources("/v1/files/team/trashed")
		require.NoError(t, cluster.restoreLatest(options, RestoreMode{}))
		require.Equal(t, expected, cluster.readState())
		cluster.setPolicies("retention?prefix=team/&max_age=1s&keep_last=1")
		time.Sleep(15 * time.Second)
		require.Equal(t, []string{"team/created-last", "team/written-last"}, listFilePaths(cluster.readState().files))
	})
}
