package backup

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func TestTimesThatAWriterRestoresWeakenNoPolicy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t)
		writer := cluster.connectInMemory(cluster.CreateToken(auth.Write, "team/"))
		saveDated := func(path, text string, years int) error {
			date := time.Now().AddDate(years, 0, 0)
			_, err := writer.remote.Put(t.Context(), path, strings.NewReader(text),
				&client.WriteOptions{Modified: date})
			return err
		}
		cluster.setPolicies("retention?prefix=team/&max_age=30s", "protections?prefix=team/&trash_age=1h",
			"protections?prefix=team/immutable&immutable=true", "retention?prefix=team/builds/&max_age=1s&keep_last=1")
		for _, path := range []string{"team/immutable", "team/overwritten", "team/same"} {
			cluster.saveFile(path, "original")
		}
		require.NoError(t, saveDated("team/builds/future/app", "1", 10))
		time.Sleep(time.Second)
		cluster.saveFile("team/builds/latest/app", "1")
		require.NoError(t, saveDated("team/builds/latest/report", "1", -10))
		immutable := cluster.readState().files[3]
		require.ErrorIs(t, saveDated("team/immutable", "other", -10), client.ErrImmutable)
		require.NoError(t, saveDated("team/immutable", "original", -10))
		require.NoError(t, saveDated("team/overwritten", "other", -10))
		require.NoError(t, saveDated("team/same", "original", -10))

		time.Sleep(29 * time.Second)
		files := cluster.readState().files
		require.Subset(t, listFilePaths(files), []string{"team/builds/latest/app", "team/overwritten", "team/same"})
		require.Contains(t, files, immutable)
		var trash schema.TrashList
		require.NoError(t, cluster.remote.CallJSON(t.Context(), http.MethodGet, "/v1/trash?prefix=team/o", nil, &trash))
		require.Len(t, trash.Entries, 1)
		require.WithinDuration(t, time.Now().Add(time.Hour), trash.Entries[0].Expires, time.Minute)
	})
}

func listFilePaths(files []client.File) (paths []string) {
	for _, file := range files {
		paths = append(paths, file.Path)
	}
	return paths
}
