package backup

import (
	"cmp"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// A node of core.Version4 may read these rows, and keeps the files with the latest first writes.
func TestRestoreAtVersion4KeepsTheFirstWriteOfAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path = "team/file"
		cluster := startSimulatedCluster(t, nodetest.WithVersion(core.Version4))
		statFile := func() core.File {
			file, err := cluster.Nodes[0].Volume.Stat(t.Context(), path)
			require.NoError(t, err)
			return file
		}
		cluster.setPolicies("protections?prefix=team/&trash_age=1h")
		cluster.saveSpacedFiles("file", "file")
		options, _ := newOptions(directoryStore{t.TempDir()})
		summary, original := cluster.createBackup(options), statFile()
		require.Less(t, original.GetCreated(), original.Modified)
		requireFirstWrite := func(source string) {
			restored := statFile()
			require.Equal(t, original.GetCreated(), cmp.Or(restored.Created, restored.RankTime, restored.Modified), source)
			require.Zero(t, restored.GetCreated(), "a restore from %s must not count at version 5", source)
		}

		cluster.restoreSummary(summary, options, RestoreMode{})
		requireFirstWrite("a backup")

		cluster.deleteResources("/v1/files/" + path)
		cluster.restoreSummary(summary, options, RestoreMode{})
		requireFirstWrite("a backup, into an absent path")

		cluster.deleteResources("/v1/files/" + path)
		cluster.restoreTrashed(path)
		requireFirstWrite("the trash")

		cluster.deleteResources("/v1/files/" + path)
		request, response := httptest.NewRequest(http.MethodPut, "/v1/files/"+path, nil), httptest.NewRecorder()
		request.SetBasicAuth(cluster.RootToken.GetKeyID(), cluster.RootToken.Secret)
		request.Header.Set(wire.ModifiedHeader,
			original.GetCreated().Time().Format(time.RFC3339Nano)+"/"+original.Modified.Time().Format(time.RFC3339Nano))
		cluster.handler.ServeHTTP(response, request)
		require.Equal(t, http.StatusCreated, response.Code, response.Body)
		requireFirstWrite("a client of version 4")
	})
}
